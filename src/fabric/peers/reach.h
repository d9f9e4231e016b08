// A node that sees too little of the fabric must not act for it. Reach tells how much of the fabric is in
// sight: whether this node may be cut off or outvoted, how far a quorum is, and the way round each cut link.
#pragma once

#include "fabric/peers/health.h"

namespace ff {

class Reach {
 public:
  Reach(const Settings& settings, const NodeInfo& self, const Clocks& clocks, const Addresses& addresses,
        const PeerHealth& health)
      : settings_(settings), self_(self), clocks_(clocks), addresses_(addresses), health_(health) {}

  // A forwarder in a third site, while the link to this one is cut.
  NodeId relay_to(SiteId site) const { return relays_[site]; }
  // Forwarders that our monitor hears, in the sites that bypass a cut link.
  std::span<const NodeId> heard_relays() const { return heard_relays_; }
  // It suspects a majority of the sites.
  bool isolated() const {
    return settings_.roll().size() - health_.sites_alive() >= settings_.roll().majority();
  }
  // A majority of the sites are silent, or say that they do not hear this one. A node that hears nothing
  // has no view to tell it so. A site that is off the roll is never in touch.
  bool out_of_touch() const {
    const auto misses_us = [&](SiteId site) {
      return !health_.site_alive(site) || !health_.site(site).view.hears_us;
    };
    if (!settings_.roll().has(self_.site)) return true;
    const bool is_deaf = !health_.hears_anybody() && addresses_.count() > 1;
    return health_.has_view() && (is_deaf || settings_.count_sites(misses_us) >= settings_.roll().majority());
  }
  // Every link out of this site is lossy, and most other sites are better off.
  bool has_only_lossy_links() const { return clocks_.awake() < lossy_until_; }
  // The two are in different sites, and every link into the host's is lossy.
  bool is_hard_to_reach(NodeId host, NodeId from) const {
    if (hard_to_reach_.empty()) return false;
    const Peer* to = addresses_.find(host);
    const Peer* sender = addresses_.find(from);
    return to != nullptr && hard_to_reach_.has(to->info.site) &&
           (sender == nullptr || sender->info.site != to->info.site);
  }
  // Since it last had no quorum.
  Duration since_quorum() const { return clocks_.awake() - lacked_quorum_at_; }
  Duration since_quorum_lost() const { return clocks_.awake() - had_quorum_at_; }
  // It hears no other node of its own site, nor a quorum of sites, so the others may take it for dead.
  bool alone() const;
  // This forwarder hears no host; or it does not belong, and hears under half of the hosts in sight. The
  // fault is then likelier its own, such as another key or a firewall.
  bool is_outsider() const;
  // This forwarder or its predecessor has seats, or it hears a forwarder that has.
  bool belongs() const;
  // A majority of the sites may be in sight without a shard's quorum, and the reverse.
  size_t voters_in_sight(Panel panel) const;
  // How long the nearest majority of its live voters takes to answer.
  Duration round_trip_to(Panel panel) const;
  // A quorum is in sight, but its seats may have moved unknown to us: the voters that are silent, and those
  // in which a seated forwarder is, are a quorum too. Those may only be cut off from us, and reach etcd. Or a
  // site is silent, and a host has read further in etcd than any forwarder in sight.
  bool may_be_outvoted(Panel panel) const;
  void note_read_by_host(Revision revision) { read_by_hosts_ = std::max(read_by_hosts_, revision); }
  // A quorum of sites has read this node's registration, so the etcd that it follows is the fabric's.
  bool is_known_to_a_quorum() const { return is_known_to_a_quorum_; }
  // It counts as forgotten, but may only be missing from an etcd that was restored.
  bool may_be_missing(NodeId host) const {
    return addresses_.forgotten(host) && (!addresses_.is_known_dead(host) || !is_known_to_a_quorum_);
  }
  Health proven_health(NodeId host) const {
    return may_be_missing(host) ? Health::kSuspect : health_.health(host);
  }
  // No host can have a connection without being in the membership.
  bool knows_every_host() const;
  Duration round_trip(const Peer& peer) const { return health_.site(peer.info.site).round_trip; }
  // Our own comes first.
  absl::InlinedVector<SiteId, kMaxSites> sites_nearest_first() const;
  // How long the nearest quorum takes to answer, and the farthest live site.
  Duration roll_round_trip() const { return roll_round_trip_; }
  Duration longest_round_trip() const { return longest_round_trip_; }

 protected:
  // Before and after the verdicts follow a view.
  void note_quorum();
  void on_view(const msg::View& view);
  // For a host with no view of its own: it answers `site` the way that site's monitor says its messages come.
  void adopt_bypass(SiteId site, const msg::View& theirs);
  void serialize_reach(Archive& archive);

 private:
  size_t sites_that_know_us() const;
  void rank_round_trips();
  void note_relays(const msg::View& view);
  NodeId heard_relay(SiteId site) const;
  NodeId choose_relay(SiteId site) const;
  NodeId listed_relay(SiteId site) const;

  const Settings& settings_;
  NodeInfo self_;
  const Clocks& clocks_;
  const Addresses& addresses_;
  const PeerHealth& health_;
  std::array<NodeId, kMaxSites> relays_{};
  std::vector<NodeId> heard_relays_;
  bool is_known_to_a_quorum_ = false;  // A successor finds that out anew.
  Duration roll_round_trip_ = kUnmeasuredRoundTrip;
  Duration longest_round_trip_ = kUnmeasuredRoundTrip;
  Time lacked_quorum_at_{};
  Time had_quorum_at_{};
  Time lossy_until_{};
  SiteSet hard_to_reach_;
  Revision read_by_hosts_ = Revision::kNone;
  mutable uint64_t outsider_version_ = 0;
  mutable bool is_outsider_ = false;
  mutable uint64_t outvoted_version_ = 0;
  mutable SiteSet may_be_apart_;
};

}  // namespace ff
