// The rule for resets, applied to what the simulator recorded.
#pragma once

#include "lab/sim/history.h"
#include "lab/sim/outages.h"

namespace ff::lab::sim {

// By what is known `now`.
std::optional<Ground> ground_for_reset(const Plan& plan, const Outages& outages, const Connection& connection,
                                       Time reset_at, Time now);

// For how long in all the site that last got one of its packets had no way to its server.
Duration time_without_path(const Plan& plan, const Outages& outages, const Connection& connection, Time now);

}  // namespace ff::lab::sim
