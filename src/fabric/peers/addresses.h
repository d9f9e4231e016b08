// A node learns of others from the membership in etcd, and sooner from their own datagrams. Addresses merges
// the two, and tells a node that has been retired from one that is only too new to be known.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fabric/base/settings.h"
#include "fabric/peers/missing_hosts.h"
#include "fabric/peers/peer.h"

namespace ff {

class Addresses {
 public:
  Addresses(const Settings& settings, const NodeInfo& self);

  Peer* find(NodeId id) const {
    const Found& found = found_[static_cast<size_t>(id) % found_.size()];
    return found.id == id ? found.peer : search(id);
  }
  size_t count() const { return peers_.size(); }
  template <typename Visit>
  void each(Visit visit) const {
    for (const auto& [id, peer] : peers_) visit(*peer);
  }
  // Null until the first snapshot.
  const Membership* membership() const { return membership_.get(); }
  // The highest that any view has shown, though the monitors that knew of it may have failed since.
  Revision newest_revision() const { return newest_revision_; }
  void note_revision(Revision revision) { newest_revision_ = std::max(newest_revision_, revision); }
  // The membership is recent enough to have listed the node.
  bool passed(NodeId id) const { return membership_ && registered_at(id) <= membership_->revision; }
  // The nodes that are newer than the membership, in the order in which we learnt of them.
  std::span<const NodeId> unlisted() const { return unlisted_; }
  bool retired(NodeId id) const { return passed(id) && find(id) == nullptr; }
  // As we or its site's monitors have read.
  bool has_departed(NodeId id) const {
    const Peer* peer = find(id);
    return peer != nullptr ? peer->departed : passed(id);
  }
  // The latest hosts of our own site that have left the membership, oldest first, and by when they had.
  const std::deque<std::pair<NodeId, Revision>>& departures() const { return departures_; }
  // Retired, and sure to serve nobody behind a cut.
  bool stopped(NodeId id) const;
  // Stopped for so long that its votes may go, but for those of UDP flows with no `udp_timeout`.
  bool lapsed(NodeId id) const;
  // Those flows have ended too.
  bool forgotten(NodeId id) const;
  MissingHosts& missing_hosts() { return missing_; }
  // Its tombstone was seen to go, or no other home hears it.
  bool is_known_dead(NodeId host) const { return missing_.is_dead(host); }

 protected:
  bool is_site(SiteId site) const { return site < settings_.sites; }
  Peer& insert(const NodeInfo& info, bool introduced);
  Peer& insert_unlisted(const NodeInfo& info, bool introduced);
  // Returns how many nodes have gone.
  size_t adopt(std::shared_ptr<const Membership> membership);
  void serialize_addresses(Archive& archive) { archive(newest_revision_, departures_); }

 private:
  struct Found {
    NodeId id = NodeId::kNone;
    Peer* peer = nullptr;
  };

  Peer* search(NodeId id) const;
  void note_departures(const Membership& before);

  const Settings& settings_;
  NodeInfo self_;
  absl::flat_hash_map<NodeId, std::unique_ptr<Peer>> peers_;
  // Nearly every message names a node. Ids are given out in sequence, so those in use seldom share a place.
  mutable std::array<Found, 1024> found_;
  std::shared_ptr<const Membership> membership_;
  std::vector<NodeId> unlisted_;  // Learnt from other nodes, ahead of the membership.
  absl::flat_hash_map<NodeId, const Retirement*> tombstones_;  // In the membership.
  std::deque<std::pair<NodeId, Revision>> departures_;
  mutable MissingHosts missing_;
  Revision newest_revision_ = Revision::kNone;
};

// What a process that first reads this tombstone may count as waited already.
constexpr Duration stopped_for_at_least(const Retirement& retirement) {
  return retirement.has_lapsed ? kRetirementWait : Duration{};
}

// Calls `visit(const NodeInfo&)` for the site's forwarders, seated or registered, and for its hosts.
template <typename Visit>
void each_node(const SiteMembers& site, Visit&& visit) {
  for (const ForwarderRecord& forwarder : site.seating->forwarders) visit(forwarder.node);
  for (const ForwarderRecord& forwarder : *site.forwarders) visit(forwarder.node);
  for (const HostRecord& host : *site.hosts) visit(host.node);
}

}  // namespace ff
