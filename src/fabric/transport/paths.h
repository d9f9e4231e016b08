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

  Paths(const Settings& settings, const NodeInfo& self, const Clocks& clocks, const Peers& peers,
        const Lanes& lanes)
      : settings_(settings), self_(self), clocks_(clocks), peers_(peers), lanes_(lanes) {}

  // The forwarder in a third site that takes our messages to `to`, if the link between the sites is cut.
  Peer* bypass(const Peer& to) const;
  Peer& next_hop(Peer& to, const Journey& journey) const;
  // As next_hop() would say, but nothing is about to be sent.
  bool is_direct(const Peer& to) const { return bypass(to) == nullptr && way_round(to, {}) == nullptr; }
  // A live one that is neither this node nor `other`, whatever its path.
  Peer* any_forwarder(SiteId site, const Peer& other, size_t turn) const;
  // The peer lives, and our datagrams do not seem to reach it directly.
  bool broken(const Peer& to) const { return !answers(to) && peers_.alive(to); }
  // Those that have been broken for too long to be only slow, or that are lossy or narrow.
  std::vector<NodeId> broken_paths() const;
  // As in msg::Way. A candidate's is that of both of its hops.
  uint8_t loss(const Peer& to) const;
  uint8_t loss(const Detours::Candidate& candidate) const;

 private:
  bool answers(const Peer& to) const {
    return !to.path.broken(clocks_.awake(), peers_.round_trip(to)) || to.path.is_reached(clocks_.awake()) ||
           is_silent_by_chance(to);
  }
  // A lossy path loses a few pings in a row now and then, and any relay would be a blind guess.
  bool is_silent_by_chance(const Peer& to) const {
    return (to.losses.loses_a_minority() || clocks_.awake() < to.spared_until) &&
           !to.path.broken(clocks_.awake() - kSuspectAfter, peers_.round_trip(to));
  }
  bool can_relay(const Peer& peer) const;
  Peer* way_round(const Peer& to, const Journey& journey) const;
  void note_wanted(Peer& to) const;
  Peer* better_way(const Peer& to, const Journey& journey) const;
  Peer* detour(const Peer& to, const Journey& journey) const;

  const Settings& settings_;
  NodeInfo self_;
  const Clocks& clocks_;
  const Peers& peers_;
  const Lanes& lanes_;
};

}  // namespace ff
