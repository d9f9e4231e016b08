#include "control/port_rests.h"

#include <ranges>

#include "fabric/base/timing.h"

namespace ff {
namespace {

constexpr Duration kUntilFlowsEnd = kUdpIdle + kLinger + kMargin;

bool has_rested(const HeldClaim& held, Duration rest, HeldClaim::Clock::time_point now) {
  return held.rests_since && *held.rests_since + rest < now && !held.has_intent;
}

}  // namespace

void end_rests(HeldClaims& claims, const std::vector<Service>& services, HeldClaim::Clock::time_point now) {
  std::erase_if(claims, [&](const auto& claim) {
    const ServiceId service = claim.first.service;
    const bool has_udp =
        service < services.size() && std::ranges::count(services[service].protocols, Protocol::kUdp) > 0;
    return has_rested(claim.second, has_udp ? kUntilFlowsEnd : kLeastPortRest, now);
  });
}

std::vector<ServicePort> rested_ports(const HeldClaims& claims, ServiceId service,
                                      HeldClaim::Clock::time_point now) {
  std::vector<ServicePort> ports;
  for (const auto& [port, held] : claims) {
    if (port.service == service && has_rested(held, kLeastPortRest, now)) ports.push_back(port);
  }
  std::ranges::sort(ports, {}, [&](ServicePort port) { return claims.at(port).rests_since; });
  return ports;
}

void cut_rests_short(HeldClaims& claims, ServiceId service, size_t most, HeldClaim::Clock::time_point now) {
  const std::vector<ServicePort> ports = rested_ports(claims, service, now);
  for (const ServicePort port : ports | std::views::take(most)) claims.erase(port);
}

}  // namespace ff
