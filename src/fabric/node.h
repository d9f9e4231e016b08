// All that the state machines of a forwarder or an agent share: what the node knows, and its ways to act.
#pragma once

#include "fabric/base/notifier.h"
#include "fabric/knowledge.h"
#include "fabric/transport/transport.h"
#include "wire/kernel_echo.h"

namespace ff {

struct Node : Knowledge {
  Node(Settings given, const NodeInfo& info, uint32_t life, Ports& outside, Time start)
      : Knowledge(std::move(given), info, life, start),
        ports(outside),
        transport(settings, self, life, clocks, peers, lanes, ports, counters) {}

  // Asks whoever named a node that we do not know for its address.
  void ask_about(NodeId named, Peer& namer) {
    constexpr Duration kAskAgainAfter = 5ms;
    if (peers.find(named) != nullptr || peers.retired(named)) return;
    if (named == last_asked_about_ && now() - last_asked_at_ < kAskAgainAfter) return;
    last_asked_about_ = named;
    last_asked_at_ = now();
    transport.send(namer, msg::Who{named});
  }

  // A damaged packet, or one from a service's own address, must neither open a tuple nor draw an answer.
  bool is_genuine(const Packet& packet) const {
    return checksums_hold(packet) && !services.has_address(packet.flow.client.address);
  }

  DatagramName name_datagram() {
    return {uint64_t{static_cast<uint32_t>(self.id)} << 32 | (datagrams_named_++ << 1 | 1),
            static_cast<uint64_t>(clocks.ballot())};
  }
  // `name` may be empty.
  void tunnel(Route route, Bytes packet, DatagramName name, bool urgent = false) {
    Peer* host = peers.find(route.host);
    if (host == nullptr) return;
    name ? transport.send(*host, msg::NamedData{route.hold, packet, name}, urgent)
         : transport.send(*host, msg::Data{route.hold, packet}, urgent);
  }

  // What is queued is sent first. The addresses of the peers are carried, but not the membership.
  void serialize(Archive& archive) {
    transport.flush_all();
    archive.by_name(Named{"clocks", clocks}, Named{"counters", counters}, Named{"peers", peers},
                    Named{"transport", transport}, Named{"notifier", notifier},
                    Named{"datagrams_named", datagrams_named_});
  }

  Ports& ports;
  Transport transport;
  Notifier notifier{settings.services, ports, counters, clocks.now()};

 private:
  uint32_t datagrams_named_ = 0;
  NodeId last_asked_about_ = NodeId::kNone;
  Time last_asked_at_{};
};

}  // namespace ff
