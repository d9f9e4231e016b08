#include "control/services/local_backends.h"

namespace ff {

NamedTargets add_servers(std::vector<LocalBackend>& backends, const Config& config,
                         const ClaimedPorts& claimed) {
  NamedTargets named{{}, claimed.targets, claimed.ended_targets};
  std::array<LocalBackend*, kMaxServices> by_service{};
  for (size_t position = 0; position < backends.size(); ++position) {
    const BackendConfig& own = config.backends[position];
    LocalBackend& backend = backends[position];
    const auto ports = claimed.all.find(static_cast<uint16_t>(position));
    if (own.has_service && ports != claimed.all.end()) backend.claimed_ports = ports->second;
    backend.is_former = !has_own_server(config, own);
    if (backend.is_former) continue;
    by_service[own.service] = &backend;
    backend.targets.assign(own.targets.begin(), own.targets.end());
    if (!own.targets.empty()) named.of_backends[own.service] = own.targets;
  }
  for (const auto& [port, targets] : claimed.targets) {
    if (LocalBackend* backend = by_service[port.service]) backend->targeted_ports.push_back(port.port);
  }
  return named;
}

}  // namespace ff
