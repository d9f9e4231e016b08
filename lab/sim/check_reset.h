// Whether the faults allowed the reset of a connection whose game server lives.
#pragma once

#include "lab/sim/history.h"
#include "lab/sim/outages.h"

namespace ff::lab::sim {

enum class Ground : uint8_t {
  kPathOut,       // Wherever the router took it, it had no way to its server for a second on end.
  kMetLongCut,    // It was at one site early and late in such an outage. That site cannot see the rest.
  kHostLost,      // It came to a site without a way, while most sites had none for a second.
  kOutageWentOn,  // One of those came true only after the reset.
  kNoRoute,       // Its server's keepalives went unanswered for minutes, because no site was announced.
};
inline constexpr std::array<std::string_view, 5> kGroundNames{"path out", "met a long cut", "host lost",
                                                              "outage went on", "no route"};

// By what is known `now`. Only the first three grounds are returned.
std::optional<Ground> ground_for_reset(const Plan& plan, const Outages& outages, const Connection& connection,
                                       Time reset_at, Time now);

// For how long in all the site that last got one of its packets had no way to its server.
Duration time_without_path(const Outages& outages, const Connection& connection, Time now);

}  // namespace ff::lab::sim
