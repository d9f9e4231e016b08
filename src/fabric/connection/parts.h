// What an ingress's openings and lookups share.
#pragma once

#include "fabric/cluster/own_route.h"
#include "fabric/cluster/seats.h"
#include "fabric/offload/route_cache.h"
#include "fabric/tables/backlog.h"

namespace ff {

struct IngressParts {
  Node& node;
  Seats& seats;
  RouteCache& cache;
  BacklogBudget& budget;
  const OwnRoute& own_route;
};

}  // namespace ff
