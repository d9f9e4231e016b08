// What an ingress's openings and lookups share.
#pragma once

#include "fabric/cluster/seats.h"
#include "fabric/offload/route_cache.h"
#include "fabric/tables/backlog.h"

namespace ff {

struct IngressParts {
  Node& node;
  Seats& seats;
  RouteCache& cache;
  BacklogBudget& budget;
};

}  // namespace ff
