// Chooses the next hop toward a peer: the peer itself, or a forwarder that relays.
#pragma once

#include "fabric/transport/lanes.h"

namespace ff {

// After so many, messages go straight to their receiver, whatever the path.
constexpr uint8_t kMostRelays = 3;

class Paths {
 public:
  struct Journey {
    bool by_lanes = false;
    NodeId origin = NodeId::kNone;  // A message never goes back to these two.
    NodeId last_hop = NodeId::kNone;
    bool is_detour = false;  // A node before us has found its own path broken.
  };

  Paths(const NodeInfo& self, const Clocks& clocks, const Peers& peers, const Lanes& lanes)
      : self_(self), clocks_(clocks), peers_(peers), lanes_(lanes) {}

  // The forwarder in a third site that takes our messages to `to`, if the link between the sites is cut.
  Peer* bypass(const Peer& to) const;
  Peer& next_hop(Peer& to, const Journey& journey) const;
  // A live one that is neither this node nor `other`, whatever its path.
  Peer* any_forwarder(SiteId site, const Peer& other, size_t turn) const;
  // The peer lives, and our datagrams do not seem to reach it directly.
  bool broken(const Peer& to) const { return !answers(to) && peers_.alive(to); }
  // Those that have been broken for too long to be only slow, or that lose large datagrams.
  std::vector<NodeId> broken_paths() const;

 private:
  bool answers(const Peer& to) const {
    return !to.path.broken(clocks_.awake(), peers_.round_trip(to)) || to.path.is_reached(clocks_.awake());
  }
  bool can_relay(const Peer& peer) const;
  Peer* wider_way(const Peer& to, const Journey& journey) const;
  Peer* detour(const Peer& to, const Journey& journey) const;

  NodeInfo self_;
  const Clocks& clocks_;
  const Peers& peers_;
  const Lanes& lanes_;
};

}  // namespace ff
