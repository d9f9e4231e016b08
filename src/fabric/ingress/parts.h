// What an ingress's openings and lookups share.
#pragma once

#include "fabric/home/seats.h"
#include "fabric/ingress/backlog.h"
#include "fabric/ingress/route_cache.h"

namespace ff {

struct IngressParts {
  Node& node;
  Seats& seats;
  RouteCache& cache;
  BacklogBudget& budget;
};

}  // namespace ff
