// The promises with a deadline, judged after a run that had a single loss, stall or cut.
#pragma once

#include "lab/sim/nemesis.h"

namespace ff::lab::sim {

// Judges the connections that began before `until`.
void check_timing(World& world, const Incident& incident, Time until);

}  // namespace ff::lab::sim
