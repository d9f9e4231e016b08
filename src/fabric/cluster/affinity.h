// Address affinity. A gate tells the homes of a client's address that it has the client, and goes on doing
// so. A round for the address's next flow asks the one in its own site. It is only a hint.
#pragma once

#include "fabric/knowledge.h"

namespace ff {

constexpr uint32_t kSweepsBetweenResidentNotices = 32;
constexpr Duration kResidentLasts = 150s;      // A sweep of a full table takes 4 s.
constexpr Duration kNewHomeLearnsWithin = 5s;  // The gates tell it in their next sweep.

inline bool has_affinity(const Settings& settings) {
  return std::ranges::count(settings.services, Affinity::kAddress, &Service::affinity) > 0;
}

// Stands for all of the client address's flows to the service, if that has address affinity.
inline std::optional<Key> address_key(const Knowledge& node, const Flow& flow) {
  const std::vector<Service>& services = node.settings.services;
  if (!has_affinity(node.settings)) return std::nullopt;
  const std::optional<ServiceId> service = node.services.find(flow);
  if (!service || services[*service].affinity != Affinity::kAddress) return std::nullopt;
  return node.hasher.key({{flow.client.address, 0}, {flow.client.address, *service}, Protocol::kUdp});
}

inline ServiceId service_of(const Key& address) { return static_cast<ServiceId>(address.flow.service.port); }

}  // namespace ff
