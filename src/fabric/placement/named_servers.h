// Rule 13 at both ends of an opening: an ingress proposes the host that a datagram names, and a gate gives
// the datagram to no other server than that one. See fabric/base/server_ids.h.
#pragma once

#include "fabric/base/server_ids.h"
#include "fabric/knowledge.h"
#include "fabric/placement/backends.h"

namespace ff {

// A datagram that names another server than its flow's waits so long. A client that plays sends more often.
constexpr Duration kStrangerWaits = 300ms;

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

enum class Names : uint8_t { kNobody, kItsServer, kAnother };

// Of a packet that has come to a hold of that backend's.
inline Names whom_it_names(const Knowledge& node, const Backends& backends, uint16_t backend,
                           const Packet& packet) {
  if (backend >= backends.count()) return Names::kNobody;
  const std::optional<ServiceId> service = node.services.find(packet.flow);
  const IdPlace place = service ? node.settings.services[*service].id_place : IdPlace{};
  const std::optional<NamedServer> server = seemingly_named(place, packet);
  if (server == NamedServer{node.self.id, static_cast<uint8_t>(backends.rank_of(backend))})
    return Names::kItsServer;
  return server && named_server(node.settings, place, packet) ? Names::kAnother : Names::kNobody;
}

}  // namespace ff
