// The map that a drill's fabric is founded with.
#pragma once

#include "lab/scenario/scenario.h"
#include "membership/network_map.h"

namespace ff::lab {

// Every network of the players, in both families, from the first on. Empty without `network_map`.
std::vector<MappedNetwork> networks_of(const Scenario& scenario);

}  // namespace ff::lab
