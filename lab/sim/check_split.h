// An active TCP connection across an even split is reset in time, and a UDP flow goes on once the split ends.
// A path is judged by where the router would send it if no site lowered its route.
#pragma once

#include "lab/sim/nemesis.h"

namespace ff::lab::sim {

// Throws a Violation. Returns whether the connection's path was whole throughout.
bool check_split(const Plan& plan, const Connection& connection, const Incident& incident, Time now);

}  // namespace ff::lab::sim
