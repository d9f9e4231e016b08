// The deadlines and the calm refusals of a run that aims its faults at a crowd of connections.
#pragma once

#include "lab/sim/nemesis.h"

namespace ff::lab::sim {

// Judges the connections that began before `until`. No deadline begins before the incident's last fault.
void check_crowd(World& world, const Incident& incident, Time until);

}  // namespace ff::lab::sim
