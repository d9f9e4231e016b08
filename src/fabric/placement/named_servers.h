// Rule 13 at both ends of an opening: an ingress proposes the host that a datagram names, and a gate gives
// the datagram to no other server than that one. See fabric/base/server_ids.h.
#pragma once

#include "fabric/base/server_ids.h"
#include "fabric/knowledge.h"
#include "fabric/placement/backends.h"

namespace ff {

inline std::optional<NamedServer> named_server(const Knowledge& node, const Packet& packet) {
  const std::optional<ServiceId> service =
      node.services.have_ids() ? node.services.admitting(packet.flow) : std::nullopt;
  return service ? named_server(node.settings, node.settings.services[*service].id_place, packet)
                 : std::nullopt;
}

// kNone if the packet names none.
inline NodeId named_host(const Knowledge& node, Bytes packet) {
  if (!node.services.have_ids()) return NodeId::kNone;
  return named_server(node, parse_packet(packet, Direction::kToServer)).value_or(NamedServer{}).host;
}

// A NAT may give a phone a tuple that another client has just left.
inline bool names_another_server(const Knowledge& node, const Backends& backends, uint16_t backend,
                                 const Packet& packet) {
  if (!node.services.have_ids() || backend >= backends.count()) return false;
  const std::optional<ServiceId> service = node.services.find(packet.flow);
  const IdPlace place = service ? node.settings.services[*service].id_place : IdPlace{};
  const std::optional<NamedServer> server = seemingly_named(place, packet);
  if (!server) return false;
  const size_t rank = backends.rank_meant(*service, server->rank);
  if (server->host == node.self.id && rank == backends.rank_of(backend)) return false;
  return named_server(node.settings, place, packet).has_value();
}

}  // namespace ff
