// A leased port rests when its match has ended, since that match's players may try it again. A console that
// keeps its own port is refused there until its last flow has ended, so a UDP port rests that long unless
// ports are short.
#pragma once

#include "control/claim_file.h"

namespace ff {

constexpr Duration kLeastPortRest = 2min;

// Forgets the claims whose ports have had their whole rest, which makes those spare.
void end_rests(HeldClaims& claims, const std::vector<Service>& services, HeldClaim::Clock::time_point now);
// Those that have had the least rest or more, the longest first.
std::vector<ServicePort> rested_ports(const HeldClaims& claims, ServiceId service,
                                      HeldClaim::Clock::time_point now);
void cut_rests_short(HeldClaims& claims, ServiceId service, size_t most, HeldClaim::Clock::time_point now);

}  // namespace ff
