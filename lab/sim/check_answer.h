// Promise 4: a new connection is accepted or refused within 2 s.
#pragma once

#include "lab/sim/nemesis.h"

namespace ff::lab::sim {

// Throws a Violation. The 2 s begin at `owed`, or later if no forwarder was given a try in time.
void check_answer(const World& world, const Connection& connection, const Incident& incident, Time owed);

}  // namespace ff::lab::sim
