// Whether a node lives decides where connections go and whose clients are reset. The monitors' views are the
// main evidence, but monitors fail and restart too. PeerHealth weighs those views against what this node
// hears for itself, and keeps a verdict on each node and each site.
#pragma once

#include "fabric/peers/addresses.h"

namespace ff {

inline constexpr Duration kUnmeasuredRoundTrip = 100ms;

struct SiteState {
  msg::SiteView view{};
  Duration round_trip{};
  Time heard_at{};  // Any node of it.
  Time troubled_since{};
  Time reacquainted_at{};  // After trouble, when its monitors will have learnt what we do not know yet.
  // Since when views have said that some of its hosts are heard.
  std::optional<Time> hosts_heard_since;
};

class PeerHealth {
 public:
  PeerHealth(const Settings& settings, const NodeInfo& self, const Clocks& clocks, Addresses& addresses);

  // A forwarder of that site has read so.
  void note_departed(SiteId site, std::span<const NodeId> hosts);
  const std::vector<msg::Exception>& exceptions() const { return exceptions_; }
  // Something of `from` has come, directly or not. With `is_word`, it tells of the present.
  void note_heard(Peer& from, bool is_word) {
    sites_[from.info.site].heard_at = heard_at_ = clocks_.awake();
    if (is_word && !is_deaf(from)) from.heard_at = clocks_.awake();
  }
  bool hears_site(SiteId site) const { return clocks_.awake() - sites_[site].heard_at < kSuspectAfter; }
  Duration silence_of_all() const { return clocks_.awake() - heard_at_; }
  bool hears_anybody() const { return silence_of_all() < kSuspectAfter; }
  bool has_view() const { return changes_ > 0; }
  bool has_lost_views() const { return has_view() && clocks_.awake() - viewed_at_ >= kSuspectAfter; }
  // Rises whenever a node's health may have changed.
  uint64_t changes() const { return changes_; }
  // Rises with that, and with each membership. It is 0 until there is one.
  uint64_t version() const { return addresses_.membership() != nullptr ? changes_ + memberships_ : 0; }
  // Rises whenever a node or a site fails.
  uint64_t failures() const { return failures_; }
  const SiteState& site(SiteId site) const { return sites_[site]; }
  Health site_health(SiteId site) const { return health_of(sites_[site].view.contact); }
  bool site_alive(SiteId site) const { return site_health(site) == Health::kAlive; }
  // Since a site that is not alive last was.
  Duration site_trouble(SiteId site) const { return clocks_.awake() - sites_[site].troubled_since; }
  size_t sites_alive() const;  // Of the roll.
  bool has_quorum() const { return sites_alive() >= settings_.roll().majority(); }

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
  // By another node's word.
  void redate(Peer& peer, Duration trouble) {
    peer.troubled_since = clocks_.awake() - trouble;
    ++changes_;
  }
  // It has only just become suspect, and no site has. Most such silences are only stalls.
  bool may_be_hitch(NodeId host) const;
  // Its verdict is being put off, and its clients must wait for that.
  bool stalled(const Peer& host) const { return host.has_stalled && trouble(host) < kStalledIsDeadAfter; }
  // A node is alive until its site's monitors say otherwise, and they speak only of those in their own
  // membership. This is whether that is sure to have the node.
  bool is_watched(const Peer& peer) const;
  bool accepts(NodeId host, ServiceId service) const;
  // It is starved, and others should do its work: see fabric/cluster/strain.h.
  bool is_relieved(NodeId id) const {
    const Peer* peer = exceptions_.empty() ? nullptr : addresses_.find(id);
    return peer != nullptr && peer->is_relieved();
  }
  bool may_be_filtered(NodeId host, const IpAddress& anycast) const;
  bool takes_only_claims(const Peer& host) const { return host.excepted && host.weightless && alive(host); }
  // Its site has just come back, and may have retired it in a membership that has yet to reach us.
  bool may_be_retired(NodeId host) const;

 protected:
  void on_newcomer(Peer& peer);
  void on_members_changed(size_t nodes_gone);
  // A view may name nodes that are new to us. They are learnt between these two steps, of which the first
  // returns whether the view has changed anything.
  bool begin_view(const msg::View& view, const std::vector<msg::Exception>& exceptions, bool is_whole);
  void end_view(bool has_changed);
  // After the peers.
  void serialize_health(Archive& archive);

 private:
  static Health health_of(Contact contact) {
    if (contact <= Contact::kRelayed) return Health::kAlive;
    return contact == Contact::kDead ? Health::kDead : Health::kSuspect;
  }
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
    return peer.excepted
               ? peer.deaf
               : sites_[peer.info.site].view.deaf && !peer.is_host && !addresses_.find(self_.id)->is_host;
  }

  const Settings& settings_;
  NodeInfo self_;
  const Clocks& clocks_;
  Addresses& addresses_;
  std::array<SiteState, kMaxSites> sites_;
  std::vector<msg::Exception> exceptions_;
  bool list_is_whole_ = true;
  std::vector<NodeId> troubled_;  // Time alone may change their health.
  uint64_t changes_ = 0;
  uint64_t memberships_ = 0;
  uint64_t failures_ = 0;
  Time heard_at_{};
  Time viewed_at_{};
};

}  // namespace ff
