// Keeps a node's peers few in a large fabric. A forwarder talks directly to its own site's forwarders, to
// those of its number in the other sites, and to the hosts of its lane. A host talks to the forwarders whose
// lanes it is in. All else is relayed by the forwarder of the sender's site that does talk to the receiver.
//
// Nodes need not agree on any of this: it only decides what a message costs.
#pragma once

#include "fabric/peers/peers.h"

namespace ff {

class Lanes {
 public:
  Lanes(const Settings& settings, const NodeInfo& self, const Peers& peers)
      : settings_(settings), self_(self), peers_(peers) {}

  bool in_use() const {
    refresh();
    return large_;
  }
  // Where the new connections of one of the fabric's forwarders go.
  Lane lane_of(NodeId forwarder) const;
  // A forwarder of the host's site that talks to it, chosen by `spread`. Null in a small fabric.
  Peer* forwarder_beside(const Peer& host, uint32_t spread) const;
  // Null if messages go straight to the peer.
  Peer* relay_to(const Peer& peer) const;
  // The sibling in this forwarder's row and that one's column, unless it is one of the two: see grid.h.
  Peer* corner_toward(const Peer& sibling) const;

  // A peer that gets much of our traffic is talked to, wherever it is: connections outlast changes of lanes.
  void note_sent(Peer& to, size_t bytes) {
    to.place.sent_bytes += bytes;
    sent_bytes_ += bytes;
  }
  // It counts as such a peer until the next weighing.
  static void talk_directly_to(Peer& peer) { peer.place.busy = true; }
  // The peer has sent us more than a heartbeat, with no relay. A host knows of no other host, and so of no
  // lanes: it goes by this.
  void note_heard(Peer& from) {
    from.place.heard_in = weighings_;
    if (from.info.site == self_.site && !is_heard(peers_.find(beside_))) beside_ = from.info.id;
  }
  void tick(Time now);

 private:
  bool is_heard(const Peer* peer) const {
    return peer != nullptr && peer->place.heard_in + 1 >= weighings_ && peer->verdict == Health::kAlive;
  }
  void refresh() const;
  void place_nodes(const Membership& membership, SiteId site) const;
  Peer* forwarder_at(SiteId site, uint64_t point) const;
  Peer* relay_to_forwarder(const Peer& self, const Peer& forwarder) const;

  const Settings& settings_;
  NodeInfo self_;
  const Peers& peers_;
  uint64_t sent_bytes_ = 0;
  Time weigh_at_{};
  uint32_t weighings_ = 2;         // So that 0 is long ago.
  NodeId beside_ = NodeId::kNone;  // A host's relay.

  // What follows from the membership and the view, worked out when it is first needed.
  mutable uint64_t seen_version_ = 0;
  mutable bool large_ = false;
  mutable std::array<std::vector<Peer*>, kMaxSites>
      serving_;  // The forwarders that have a lane, in its order.
  mutable absl::flat_hash_map<uint16_t, Peer*> local_by_number_;
};

}  // namespace ff
