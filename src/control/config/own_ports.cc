// A game server that listens on every address cannot bind a port that its host's agent has, and a container's
// published port takes the agent's datagrams away. So a service may not list one of the agent's ports.
#include <fmt/format.h>

#include <algorithm>

#include "control/config/config.h"

namespace ff {

std::vector<PortClash> port_clashes(const Config& config) {
  std::vector<PortClash> clashes;
  if (config.role != Role::kAgent || config.agent.servers.kind != LinkKind::kTun) return clashes;
  const auto check = [&](std::string_view key, Protocol protocol, uint16_t port) {
    for (size_t id = 0; id < config.settings.services.size(); ++id) {
      const Service& service = config.settings.services[id];
      if (std::ranges::count(service.protocols, protocol) == 0 || !has_port(service, port)) continue;
      clashes.push_back(
          {{static_cast<ServiceId>(id), port},
           fmt::format("{}: port {} is also one of service \"{}\", and a game server that used it "
                       "would compete with the agent",
                       key, port, service.name),
           std::ranges::count(service.ports, PortRange{1, UINT16_MAX}) == 0});
    }
  };
  check("node.address", Protocol::kUdp, config.node.address.port);
  if (config.admin) check("node.admin", Protocol::kTcp, config.admin->port);
  return clashes;
}

void require_own_ports(const Config& config) {
  for (const PortClash& clash : port_clashes(config)) {
    if (clash.is_avoidable)
      throw InputError(
          fmt::format("{}: {}; give the agent another port", config.path.string(), clash.problem));
  }
}

}  // namespace ff
