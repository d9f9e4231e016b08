// The nodes that this one knows of, how to reach them, and whether they live.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <memory>

#include "fabric/base/clocks.h"
#include "fabric/base/settings.h"
#include "fabric/base/site_set.h"
#include "fabric/base/status.h"
#include "fabric/messages.h"
#include "fabric/peers/missing_hosts.h"
#include "fabric/peers/path_check.h"
#include "fabric/peers/size_check.h"
#include "wire/replay_window.h"

namespace ff {

struct Batch;

struct Peer {
  struct Link {
    Batch* batch = nullptr;  // The datagrams that are being filled, one for each DSCP.
    uint64_t sent = 0;
    uint64_t next = 0;  // After the highest received.
    std::unique_ptr<ReplayWindow> received;
    uint64_t* mark = nullptr;  // An agent's lasting copy of the number after the highest received.
  };

  // Kept by Lanes.
  struct Place {
    Stretch stretch;
    Lane lane;  // A forwarder's, as is the number.
    uint16_t number = 0;
    bool busy = false;
    uint32_t heard_in = 0;
    uint64_t sent_bytes = 0;
  };

  NodeInfo info;
  bool introduced = false;  // Both of its addresses are known, not only the one that we use.
  bool replaced = false;    // A forwarder that is still seated, but whose number another process has taken.
  bool is_host = false;     // As the membership says.
  bool departed = false;    // A host that is retired, though our membership does not say so yet.
  bool excepted = false;    // The view lists it, with the next five.
  Contact contact = Contact::kDirect;
  uint64_t closed = 0;
  bool deaf = false;
  bool weightless = false;
  bool echoes = false;
  Health verdict = Health::kAlive;   // By its own listing, or else its site's.
  Health reviewed = Health::kAlive;  // What health() was at the last review.
  bool fell_with_site = false;       // A quorum has watched it since, and nobody has heard it.
  bool has_stalled = false;          // In its present trouble, monitors have heard its kernel.
  // These times are on the awake clock. Trouble and doubt last through any change in who reports them.
  Time troubled_since{};
  std::optional<Time> doubted_since;
  Time heard_at{};
  Time heard_directly_at{};
  Time sounded_at{};  // Its last full-size datagram for the monitors, on the real clock.
  Time deaf_until{};  // It has told us itself.
  Time asked_at{};
  Time owes_hint_since = Time::max();  // A home of our site: it has answered nothing since it was asked then.
  Time stamped_at{};                   // When we last sent it a Stamp.
  Time stamp_heard_at{};
  uint64_t stamp = 0;
  std::array<Link, kChannels> links;
  PathCheck path;
  SizeCheck sizes;
  Place place;

  // A forwarder's. It may be about to exit, and would be missed only 200 ms later.
  bool draining() const { return excepted && (closed & msg::kTakesNoPlayers) != 0; }

  // All but what the membership says.
  void serialize(Archive& archive);
};

struct SiteState {
  msg::SiteView view{};
  Duration round_trip{};
  Time heard_at{};  // Any node of it.
  Time troubled_since{};
  Time reacquainted_at{};  // After trouble, when its monitors will have learnt what we do not know yet.
  // Since when views have said that some of its hosts are heard.
  std::optional<Time> hosts_heard_since;
  NodeId relay = NodeId::kNone;  // A forwarder in a third site, while the link to this one is cut.
};

class Peers {
 public:
  Peers(const Settings& settings, const NodeInfo& self, const Clocks& clocks);

  Peer* find(NodeId id) const {
    const auto found = peers_.find(id);
    return found == peers_.end() ? nullptr : found->second.get();
  }
  size_t count() const { return peers_.size(); }
  template <typename Visit>
  void each(Visit visit) const {
    for (const auto& [id, peer] : peers_) visit(*peer);
  }
  // Null if the node is retired. A node that we know already keeps its addresses, unless `introduced`.
  Peer* learn(const NodeInfo& info, bool introduced);
  // No batch may be open, since retired peers are erased.
  void on_membership(std::shared_ptr<const Membership> membership);
  // Null until the first snapshot.
  const Membership* membership() const { return membership_.get(); }
  // The highest that any view has shown, though the monitors that knew of it may have failed since.
  Revision newest_revision() const { return newest_revision_; }
  // The nodes that are newer than the membership, in the order in which we learnt of them.
  std::span<const NodeId> unlisted() const { return unlisted_; }
  bool retired(NodeId id) const { return passed(id) && find(id) == nullptr; }
  // As we or its site's monitors have read.
  bool has_departed(NodeId id) const {
    const Peer* peer = find(id);
    return peer != nullptr ? peer->departed : passed(id);
  }
  // A forwarder of that site has read so.
  void note_departed(SiteId site, std::span<const NodeId> hosts);
  // The latest hosts of our own site that have left the membership, oldest first, and by when they had.
  const std::deque<std::pair<NodeId, Revision>>& departures() const { return departures_; }
  // Retired, and sure to serve nobody behind a cut.
  bool stopped(NodeId id) const;
  // Stopped for so long that its votes may go, but for those of UDP clients that still send.
  bool lapsed(NodeId id) const;
  // No such client is left either.
  bool forgotten(NodeId id) const;

  void apply(const msg::View& view) { apply(view, view.exceptions); }
  // Unless `is_whole`, the view's own list has yet to arrive, and these are older.
  void apply(const msg::View& view, const std::vector<msg::Exception>& exceptions, bool is_whole = true);
  const std::vector<msg::Exception>& exceptions() const { return exceptions_; }
  // Something of `from` has come, directly or not. With `is_word`, it tells of the present.
  void note_heard(Peer& from, bool is_word) {
    sites_[from.info.site].heard_at = heard_at_ = clocks_.awake();
    if (is_word && !is_deaf(from)) from.heard_at = clocks_.awake();
  }
  bool hears_site(SiteId site) const { return clocks_.awake() - sites_[site].heard_at < kSuspectAfter; }
  bool hears_anybody() const { return clocks_.awake() - heard_at_ < kSuspectAfter; }
  // For a host with no view of its own: it answers `site` the way that site's monitor says its messages come.
  void follow_bypass(SiteId site, const msg::View& theirs);
  bool has_view() const { return changes_ > 0; }
  bool has_lost_views() const { return has_view() && clocks_.awake() - viewed_at_ >= kSuspectAfter; }
  // Rises whenever a node's health may have changed.
  uint64_t changes() const { return changes_; }
  // Rises with that, and with each membership. It is 0 until there is one.
  uint64_t version() const { return membership_ ? changes_ + memberships_ : 0; }
  // Rises whenever a node or a site fails.
  uint64_t failures() const { return failures_; }
  const SiteState& site(SiteId site) const { return sites_[site]; }
  Health site_health(SiteId site) const { return health_of(sites_[site].view.contact); }
  bool site_alive(SiteId site) const { return site_health(site) == Health::kAlive; }
  // Since a site that is not alive last was.
  Duration site_trouble(SiteId site) const { return clocks_.awake() - sites_[site].troubled_since; }
  // Forwarders that our monitor hears, in the sites that bypass a cut link.
  std::span<const NodeId> heard_relays() const { return heard_relays_; }
  size_t sites_alive() const;
  bool has_quorum() const { return sites_alive() >= settings_.roll().majority(); }
  // It suspects a majority of the sites.
  bool isolated() const { return settings_.sites - sites_alive() >= settings_.roll().majority(); }
  // A majority of the sites are silent, or say that they do not hear this one. A node that hears nothing
  // has no view to tell it so.
  bool out_of_touch() const {
    const auto misses_us = [&](SiteId site) { return !site_alive(site) || !sites_[site].view.hears_us; };
    const bool is_deaf = !hears_anybody() && count() > 1;
    return has_view() && (is_deaf || settings_.count_sites(misses_us) >= settings_.roll().majority());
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
  // A quorum is in sight, but its seats may have moved unknown to us: the sites that are silent, and those in
  // which a seated forwarder is, are a quorum too. Those may only be cut off from us, and reach etcd.
  // Or a site is silent, and a host has read further in etcd than any forwarder in sight.
  bool may_be_outvoted() const;
  void note_read_by_host(Revision revision) { read_by_hosts_ = std::max(read_by_hosts_, revision); }
  // A quorum of sites has read this node's registration, so the etcd that it follows is the fabric's.
  bool is_known_to_a_quorum() const { return is_known_to_a_quorum_; }
  // It counts as forgotten, but may only be missing from an etcd that was restored.
  bool may_be_missing(NodeId host) const {
    return forgotten(host) && (!missing_.is_dead(host) || !is_known_to_a_quorum_);
  }
  MissingHosts& missing_hosts() { return missing_; }
  Health proven_health(NodeId host) const { return may_be_missing(host) ? Health::kSuspect : health(host); }
  // No host can have a connection without being in the membership.
  bool knows_every_host() const;
  Duration round_trip(const Peer& peer) const { return sites_[peer.info.site].round_trip; }
  // Our own comes first.
  absl::InlinedVector<SiteId, kMaxSites> sites_nearest_first() const;
  // How long the nearest quorum takes to answer, and the farthest live site.
  Duration roll_round_trip() const { return roll_round_trip_; }
  Duration longest_round_trip() const { return longest_round_trip_; }

  // What we hear for ourselves overrules the monitors.
  Health health(const Peer& peer) const {
    if (peer.verdict == Health::kAlive) return Health::kAlive;
    const Duration silence = clocks_.silence_since(peer.heard_at);
    if (silence < kSuspectAfter) return Health::kAlive;
    const Duration overrules_for =
        clocks_.may_have_waited(peer.heard_at) ? kTimeToBeHeard : kOverrulesVerdictFor;
    return silence < overrules_for ? Health::kSuspect : peer.verdict;
  }
  // A node that we have not heard of yet is taken to be alive.
  Health health(NodeId id) const;
  bool alive(const Peer& peer) const { return health(peer) == Health::kAlive; }
  bool alive(NodeId id) const { return health(id) == Health::kAlive; }
  bool hears_directly(const Peer& peer) const {
    return clocks_.awake() - peer.heard_directly_at < kSuspectAfter;
  }
  // Whether the trouble is more than our own link's, so that a verdict is likely.
  bool doubted(const Peer& peer) const;
  // For how long the node has not been alive.
  Duration trouble(const Peer& peer) const;
  // Its verdict is being put off, and its clients must wait for that.
  bool stalled(const Peer& host) const { return host.has_stalled && trouble(host) < kStalledIsDeadAfter; }
  // A node is alive until its site's monitors say otherwise, and they speak only of those in their own
  // membership. This is whether that is sure to have the node.
  bool is_watched(const Peer& peer) const;
  bool accepts(NodeId host, ServiceId service) const;
  bool takes_only_claims(const Peer& host) const { return host.excepted && host.weightless && alive(host); }
  // Its site has just come back, and may have retired it in a membership that has yet to reach us.
  bool may_be_retired(NodeId host) const;

  void serialize(Archive& archive);

 private:
  static Health health_of(Contact contact) {
    if (contact <= Contact::kRelayed) return Health::kAlive;
    return contact == Contact::kDead ? Health::kDead : Health::kSuspect;
  }
  bool passed(NodeId id) const { return membership_ && registered_at(id) <= membership_->revision; }
  Peer& insert(const NodeInfo& info, bool introduced);
  void note_departures(const Membership& before);
  size_t sites_that_know_us() const;
  bool apply_sites(const msg::View& view);
  void apply_exceptions();
  void review_all();
  bool review_troubled();
  void review(Peer& peer);
  Health judge(Peer& peer) const;
  // Its word shows nothing that is of use. A site is deaf only as between forwarders.
  bool is_deaf(const Peer& peer) const {
    if (clocks_.awake() < peer.deaf_until) return true;
    if (peer.verdict == Health::kAlive) return false;
    return peer.excepted ? peer.deaf
                         : sites_[peer.info.site].view.deaf && !peer.is_host && !find(self_.id)->is_host;
  }
  void apply_round_trips(const msg::View& view);
  void apply_relays(const msg::View& view);
  void learn_relays(const msg::View& view);
  NodeId heard_relay(SiteId site) const;
  NodeId choose_relay(SiteId site) const;
  NodeId listed_relay(SiteId site) const;

  const Settings& settings_;
  NodeInfo self_;
  const Clocks& clocks_;
  absl::flat_hash_map<NodeId, std::unique_ptr<Peer>> peers_;
  std::shared_ptr<const Membership> membership_;
  std::vector<NodeId> unlisted_;  // Learnt from other nodes, ahead of the membership.
  absl::flat_hash_map<NodeId, const Retirement*> tombstones_;  // In the membership.
  std::deque<std::pair<NodeId, Revision>> departures_;
  mutable MissingHosts missing_;
  std::array<SiteState, kMaxSites> sites_;
  std::vector<NodeId> heard_relays_;
  std::vector<msg::Exception> exceptions_;
  bool list_is_whole_ = true;
  bool is_known_to_a_quorum_ = false;  // A successor finds that out anew.
  std::vector<NodeId> troubled_;       // Time alone may change their health.
  Duration roll_round_trip_{};
  Duration longest_round_trip_{};
  uint64_t changes_ = 0;
  uint64_t memberships_ = 0;
  uint64_t failures_ = 0;
  Time heard_at_{};
  Time viewed_at_{};
  Time lacked_quorum_at_{};
  Time had_quorum_at_{};
  Revision newest_revision_ = Revision::kNone;
  Revision read_by_hosts_ = Revision::kNone;
  mutable uint64_t outsider_version_ = 0;
  mutable bool is_outsider_ = false;
  mutable uint64_t outvoted_version_ = 0;
  mutable bool may_be_outvoted_ = false;
};

// Calls `visit(const NodeInfo&)` for the site's forwarders, seated or registered, and for its hosts.
template <typename Visit>
void each_node(const SiteMembers& site, Visit&& visit) {
  for (const ForwarderRecord& forwarder : site.seating->forwarders) visit(forwarder.node);
  for (const ForwarderRecord& forwarder : *site.forwarders) visit(forwarder.node);
  for (const HostRecord& host : *site.hosts) visit(host.node);
}

}  // namespace ff
