// Chooses the next hop toward a peer: the peer itself, or a forwarder that relays.
#pragma once

#include "fabric/common/peers.h"

namespace ff {

class Paths {
 public:
  Paths(const NodeInfo& self, const Clocks& clocks, const Peers& peers)
      : self_(self), clocks_(clocks), peers_(peers) {}

  // The forwarder in a third site that takes our messages to `to`, if the link between the sites is cut.
  Peer* bypass(const Peer& to) const;
  // Never the message's `origin`, nor the node that it has just come from.
  Peer& next_hop(Peer& to, NodeId origin = NodeId::kNone, NodeId last_hop = NodeId::kNone) const;
  // The peer lives, and does not answer on the direct path.
  bool broken(const Peer& to) const { return !answers(to) && peers_.alive(to); }
  // Those that have been broken for too long to be only slow.
  std::vector<NodeId> broken_paths() const;

 private:
  bool answers(const Peer& to) const { return !to.path.broken(clocks_.awake(), peers_.round_trip(to)); }
  bool can_relay(const Peer& peer) const;
  Peer* detour(const Peer& to, NodeId origin, NodeId last_hop) const;

  NodeInfo self_;
  const Clocks& clocks_;
  const Peers& peers_;
};

}  // namespace ff
