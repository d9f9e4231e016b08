#include "fabric/peers/peers.h"

#include <absl/container/flat_hash_set.h>

#include <numeric>

#include "fabric/peers/epochs.h"

namespace ff {
namespace {

constexpr Duration kUnmeasuredRoundTrip = 100ms;
constexpr size_t kMostDepartures = 4096;

bool same_members(const SiteMembers& a, const SiteMembers& b) {
  return a.forwarders == b.forwarders && a.hosts == b.hosts && a.seating == b.seating;
}

}  // namespace

Peers::Peers(const Settings& settings, const NodeInfo& self, const Clocks& clocks)
    : settings_(settings),
      self_(self),
      clocks_(clocks),
      roll_round_trip_(kUnmeasuredRoundTrip),
      longest_round_trip_(kUnmeasuredRoundTrip) {
  for (SiteId site = 0; site < settings.sites; ++site) {
    sites_[site].view.next_hop = site;
    sites_[site].round_trip = site == self.site ? Duration{} : kUnmeasuredRoundTrip;
  }
  insert(self, true);
}

Peer& Peers::insert(const NodeInfo& info, bool introduced) {
  std::unique_ptr<Peer>& peer = peers_[info.id];
  if (!peer) peer = std::make_unique<Peer>(Peer{.info = info});
  if (introduced) {
    peer->info = info;
    peer->introduced = true;
  }
  return *peer;
}

Peer* Peers::learn(const NodeInfo& info, bool introduced) {
  if (info.site >= settings_.sites) return nullptr;
  if (Peer* known = find(info.id)) return introduced && !known->introduced ? &insert(info, true) : known;
  if (passed(info.id)) return nullptr;
  unlisted_.push_back(info.id);
  newest_revision_ = std::max(newest_revision_, registered_at(info.id));
  Peer& peer = insert(info, introduced);
  apply_exceptions();
  review(peer);
  return &peer;
}

void Peers::on_membership(std::shared_ptr<const Membership> membership) {
  const std::shared_ptr<const Membership> before = std::exchange(membership_, std::move(membership));
  ++memberships_;
  tombstones_.clear();
  for (const Retirement& retirement : membership_->retired) tombstones_[retirement.host] = &retirement;
  absl::flat_hash_set<NodeId> gone;
  std::erase_if(unlisted_, [&](NodeId id) { return passed(id) && gone.insert(id).second; });
  for (size_t site = 0; site < settings_.sites; ++site) {
    if (before && same_members(before->sites[site], membership_->sites[site])) continue;
    if (before) each_node(before->sites[site], [&](const NodeInfo& node) { gone.insert(node.id); });
    each_node(membership_->sites[site], [&](const NodeInfo& node) {
      gone.erase(node.id);
      insert(node, true);
    });
    const SiteMembers& members = membership_->sites[site];
    for (const ForwarderRecord& seated : members.seating->forwarders) find(seated.node.id)->replaced = true;
    for (const ForwarderRecord& registered : *members.forwarders) find(registered.node.id)->replaced = false;
    for (const HostRecord& host : *members.hosts) find(host.node.id)->is_host = true;
  }
  gone.erase(self_.id);
  failures_ += gone.size();
  for (const NodeId id : gone) peers_.erase(id);
  if (before) note_departures(*before);
  apply_exceptions();
  review_all();
  if (has_view()) ++changes_;
}

void Peers::note_departures(const Membership& before) {
  if (const auto& hosts = before.sites[self_.site].hosts; hosts != membership_->sites[self_.site].hosts) {
    for (const HostRecord& host : *hosts) {
      if (retired(host.node.id)) departures_.emplace_back(host.node.id, membership_->revision);
    }
    while (departures_.size() > kMostDepartures) departures_.pop_front();
  }
  for (const Retirement& retirement : before.retired) {
    if (!tombstones_.contains(retirement.host)) missing_.on_tombstone_gone(retirement.host);
  }
}

void Peers::note_departed(SiteId site, std::span<const NodeId> hosts) {
  for (const NodeId id : hosts) {
    Peer* host = find(id);
    if (host == nullptr || !host->is_host || host->info.site != site) continue;
    if (host->excepted && host->contact <= Contact::kStalled) continue;
    host->departed = host->excepted = true;
    host->contact = Contact::kDead;
  }
  review_all();
  if (has_view()) ++changes_;
}

bool Peers::stopped(NodeId id) const {
  return forgotten(id) || (retired(id) && !tombstones_.at(id)->may_run_at);
}

bool Peers::lapsed(NodeId id) const {
  return forgotten(id) || (retired(id) && tombstones_.at(id)->has_lapsed);
}

bool Peers::forgotten(NodeId id) const { return retired(id) && !tombstones_.contains(id); }

void Peers::apply(const msg::View& view, const std::vector<msg::Exception>& exceptions, bool is_whole) {
  list_is_whole_ = is_whole;
  if (has_view()) (has_quorum() ? had_quorum_at_ : lacked_quorum_at_) = clocks_.awake();
  bool changed = apply_sites(view) || !has_view();
  is_known_to_a_quorum_ = is_known_to_a_quorum_ || sites_that_know_us() >= settings_.roll().majority();
  if (exceptions != exceptions_) {
    for (const msg::Exception& exception : std::exchange(exceptions_, exceptions)) {
      if (Peer* peer = find(exception.node)) peer->excepted = peer->departed;
    }
    apply_exceptions();
    changed = true;
  }
  if (changed) review_all();
  apply_relays(view);
  apply_round_trips(view);
  if (changed || review_troubled()) ++changes_;
  viewed_at_ = clocks_.awake();
}

bool Peers::apply_sites(const msg::View& view) {
  bool changed = false;
  for (SiteId id = 0; id < settings_.sites; ++id) {
    SiteState& site = sites_[id];
    if (site_alive(id) && health_of(view.sites[id].contact) != Health::kAlive) {
      site.troubled_since = clocks_.awake();
      ++failures_;
    }
    if (!site_alive(id)) site.reacquainted_at = clocks_.awake() + kReacquaintance;
    changed |= site.view.contact != view.sites[id].contact || site.view.doubted != view.sites[id].doubted;
    site.view = view.sites[id];
    newest_revision_ = std::max(newest_revision_, site.view.covers);
    if (site_health(id) == Health::kDead)
      site.troubled_since = std::min(site.troubled_since, clocks_.awake() - kTroubleAtVerdict);
  }
  return changed;
}

void Peers::apply_exceptions() {
  SiteSet with_hosts_heard;
  for (const msg::Exception& exception : exceptions_) {
    // A forwarder lists a host that beats to it from a silent site, whether it knows of it or not.
    newest_revision_ = std::max(newest_revision_, registered_at(exception.node));
    Peer* peer = find(exception.node);
    if (peer == nullptr) continue;
    peer->excepted = true;
    // One that a monitor hears cannot have gone, whatever an etcd that was restored may say.
    peer->departed = exception.contact > Contact::kStalled && peer->is_host && exception.node != self_.id &&
                     (peer->departed || exception.retired);
    peer->contact = peer->departed ? Contact::kDead : exception.contact;
    peer->closed = exception.closed;
    peer->deaf = exception.deaf;
    peer->weightless = exception.weightless;
    peer->echoes = exception.echoes;
    if (peer->is_host && exception.contact == Contact::kDirect) with_hosts_heard.add(peer->info.site);
  }
  for (SiteId site = 0; site < settings_.sites; ++site) {
    std::optional<Time>& since = sites_[site].hosts_heard_since;
    since = with_hosts_heard.has(site) ? std::optional(since.value_or(clocks_.awake())) : std::nullopt;
  }
}

void Peers::review_all() {
  troubled_.clear();
  for (const auto& [id, peer] : peers_) review(*peer);
}

// Returns whether any node's health has changed.
bool Peers::review_troubled() {
  bool changed = false;
  for (const NodeId id : std::exchange(troubled_, {})) {
    Peer& peer = *find(id);
    const Health before = peer.reviewed;
    review(peer);
    changed |= peer.reviewed != before;
  }
  return changed;
}

// A site may come back with new monitors that have never heard a host. They do not undo its verdict, nor put
// off the one that it was about to get with the site, unless we may have missed a monitor that did hear it.
Health Peers::judge(Peer& peer) const {
  const SiteState& site = sites_[peer.info.site];
  const Health said = health_of(peer.excepted ? peer.contact : site.view.contact);
  const bool has_watched = peer.is_host && !has_lost_views() && clocks_.since_pause() >= kSuspectAfter;
  // A long list comes a moment after the first word of its monitor.
  const bool awaits_list = !list_is_whole_ || registered_at(peer.info.id) > site.view.covers;
  if (has_watched && !peer.excepted && said == Health::kAlive && awaits_list) return peer.verdict;
  const bool is_unheard = peer.excepted && peer.contact == Contact::kUnheard;
  const bool falls = peer.verdict == Health::kAlive && !site_alive(peer.info.site);
  peer.fell_with_site =
      (peer.fell_with_site || falls) && said != Health::kAlive && has_watched && has_quorum();
  if (!has_watched || !is_unheard) return said;
  const Time now = clocks_.awake();
  const bool is_overdue = peer.fell_with_site && !peer.echoes && peer.doubted_since &&
                          now - peer.troubled_since >= kDoubtIsDeathAfter &&
                          now >= site.reacquainted_at - kReacquaintance + kSuspectAfter;
  return peer.verdict == Health::kDead || is_overdue ? Health::kDead : said;
}

void Peers::review(Peer& peer) {
  const Time now = clocks_.awake();
  const SiteState& site = sites_[peer.info.site];
  const bool was_alive = peer.verdict == Health::kAlive;
  peer.verdict = judge(peer);
  peer.reviewed = health(peer);
  peer.has_stalled = peer.verdict == Health::kSuspect && (peer.has_stalled || (peer.excepted && peer.echoes));
  if (peer.verdict == Health::kAlive) return peer.doubted_since.reset();
  troubled_.push_back(peer.info.id);
  if (was_alive) {
    peer.troubled_since = now;
    failures_ += peer.excepted ? 1 : 0;
  }
  if (peer.verdict == Health::kDead)
    peer.troubled_since = std::min(peer.troubled_since, now - kTroubleAtVerdict);
  if (peer.excepted ? peer.contact != Contact::kUnheard : site.view.doubted) {
    peer.doubted_since = peer.doubted_since.value_or(now);
  } else if (!peer.excepted && !site_alive(peer.info.site) &&
             now - site.troubled_since >= kDoubtFollowsWithin) {
    peer.doubted_since.reset();
  }
}

void Peers::apply_round_trips(const msg::View& view) {
  absl::InlinedVector<Duration, kMaxSites> live;
  for (SiteId id = 0; id < settings_.sites; ++id) {
    if (view.round_trips_us[id] > 0) sites_[id].round_trip = Duration{view.round_trips_us[id]};
    if (site_alive(id)) live.push_back(sites_[id].round_trip);
  }
  if (live.empty()) return;
  std::ranges::sort(live);
  roll_round_trip_ = live[std::min(live.size(), settings_.roll().majority()) - 1];
  longest_round_trip_ = live.back();
}

void Peers::learn_relays(const msg::View& view) {
  heard_relays_.clear();
  for (const NodeInfo& relay : view.relays) {
    if (learn(relay, false) != nullptr) heard_relays_.push_back(relay.id);
  }
}

void Peers::follow_bypass(SiteId site, const msg::View& theirs) {
  learn_relays(theirs);
  const SiteId hop = theirs.sites[self_.site].next_hop;
  sites_[site].relay = hop == self_.site ? NodeId::kNone : heard_relay(hop);
}

void Peers::apply_relays(const msg::View& view) {
  learn_relays(view);
  for (SiteId id = 0; id < settings_.sites; ++id) {
    const SiteId hop = sites_[id].view.next_hop;
    sites_[id].relay = hop == id || hop >= settings_.sites ? NodeId::kNone : choose_relay(hop);
  }
}

// All of the site's forwarders share the load, unless they may have been replaced without our knowing.
NodeId Peers::choose_relay(SiteId site) const {
  const NodeId listed = listed_relay(site);
  if (listed != NodeId::kNone && membership_->revision >= sites_[site].view.covers) return listed;
  const NodeId heard = heard_relay(site);
  return heard != NodeId::kNone ? heard : listed;
}

NodeId Peers::heard_relay(SiteId site) const {
  for (size_t step = 0; step < heard_relays_.size(); ++step) {
    const Peer& relay = *find(heard_relays_[(static_cast<size_t>(self_.id) + step) % heard_relays_.size()]);
    if (relay.info.site == site) return relay.info.id;
  }
  return NodeId::kNone;
}

NodeId Peers::listed_relay(SiteId site) const {
  if (!membership_) return NodeId::kNone;
  const std::vector<ForwarderRecord>& forwarders = *membership_->sites[site].forwarders;
  for (size_t step = 0; step < forwarders.size(); ++step) {
    const NodeId id = forwarders[(static_cast<size_t>(self_.id) + step) % forwarders.size()].node.id;
    // A forwarder that its own site's monitors do not know yet may not have started.
    const bool watched = registered_at(id) <= sites_[site].view.covers || find(id)->excepted;
    if (watched && alive(id)) return id;
  }
  return NodeId::kNone;
}

absl::InlinedVector<SiteId, kMaxSites> Peers::sites_nearest_first() const {
  absl::InlinedVector<SiteId, kMaxSites> sites(settings_.sites);
  std::iota(sites.begin(), sites.end(), 0);
  std::ranges::sort(
      sites, {}, [&](SiteId site) { return std::tuple(site != self_.site, sites_[site].round_trip, site); });
  return sites;
}

size_t Peers::sites_alive() const {
  return settings_.count_sites([&](SiteId site) { return site_alive(site); });
}

// In another history, a site that has read so far takes this id for a retired one, and does not hear it.
size_t Peers::sites_that_know_us() const {
  return settings_.count_sites([&](SiteId site) {
    const msg::SiteView& view = sites_[site].view;
    return site_alive(site) &&
           (site == self_.site || (view.hears_us && view.covers >= registered_at(self_.id)));
  });
}

bool Peers::alone() const {
  if (has_quorum()) return false;
  bool heard = false;
  bool missed = false;
  each_node(membership_->sites[self_.site], [&](const NodeInfo& node) {
    if (node.id != self_.id) (alive(node.id) ? heard : missed) = true;
  });
  return missed && !heard;
}

bool Peers::is_outsider() const {
  if (std::exchange(outsider_version_, version()) == version()) return is_outsider_;
  size_t registered = 0;
  size_t in_sight = 0;
  size_t heard = 0;
  for (const SiteMembers& site : membership_->sites) {
    for (const HostRecord& host : *site.hosts) {
      const bool lives = find(host.node.id)->verdict == Health::kAlive;
      ++registered;
      in_sight += lives || site_alive(host.node.site) ? 1 : 0;
      heard += lives ? 1 : 0;
    }
  }
  is_outsider_ = registered > 0 && (heard == 0 || (2 * heard < in_sight && !belongs()));
  return is_outsider_;
}

bool Peers::belongs() const {
  const auto vouches = [&](const ForwarderRecord& seated) {
    const Peer& peer = *find(seated.node.id);
    return seated.node.id == self_.id || (!peer.replaced && peer.verdict == Health::kAlive);
  };
  return seated_predecessor(*membership_, self_) != NodeId::kNone ||
         std::ranges::any_of(membership_->sites, [&](const SiteMembers& site) {
           return std::ranges::any_of(site.seating->forwarders, vouches);
         });
}

bool Peers::may_be_outvoted() const {
  if (read_by_hosts_ > std::max(membership_->revision, newest_revision_) && has_quorum() &&
      sites_alive() < settings_.sites)
    return true;
  if (std::exchange(outvoted_version_, version()) == version()) return may_be_outvoted_;
  const auto is_silent = [&](const ForwarderRecord& seated) {
    const Peer& peer = *find(seated.node.id);
    return !peer.replaced && peer.verdict != Health::kAlive;
  };
  const auto may_be_apart = [&](SiteId site) {
    return !site_alive(site) || std::ranges::any_of(membership_->sites[site].seating->forwarders, is_silent);
  };
  may_be_outvoted_ = has_quorum() && settings_.count_sites(may_be_apart) >= settings_.roll().majority();
  return may_be_outvoted_;
}

// A site's monitors tell us of a newer membership. If they are silent, only its hosts' own beats do.
bool Peers::knows_every_host() const {
  const auto may_hide_one = [&](SiteId site) {
    const Time heard_since = sites_[site].hosts_heard_since.value_or(clocks_.awake());
    return site_health(site) == Health::kSuspect && clocks_.awake() - heard_since < 2 * kBeat;
  };
  // A site that has not read our registration may only be late, or have left an etcd that was restored.
  if (!is_known_to_a_quorum_ && has_view() && sites_that_know_us() < sites_alive()) return false;
  return membership_->revision >= newest_revision_ && settings_.count_sites(may_hide_one) == 0;
}

Health Peers::health(NodeId id) const {
  if (const Peer* peer = find(id)) return health(*peer);
  return passed(id) ? Health::kDead : Health::kAlive;
}

bool Peers::doubted(const Peer& peer) const { return peer.doubted_since && !alive(peer); }

Duration Peers::trouble(const Peer& peer) const {
  if (alive(peer)) return {};
  return clocks_.awake() - std::max(peer.troubled_since, peer.heard_at + kSuspectAfter);
}

// If they are behind us, it may not have started. If they are ahead, it may have been replaced.
bool Peers::is_watched(const Peer& peer) const {
  const Revision covers = sites_[peer.info.site].view.covers;
  return peer.excepted || (registered_at(peer.info.id) <= covers && covers <= membership_->revision);
}

bool Peers::accepts(NodeId host, ServiceId service) const {
  const Peer* peer = find(host);
  if (peer == nullptr || !alive(*peer)) return false;
  if (peer->excepted) return peer->contact <= Contact::kRelayed && (peer->closed >> service & 1) == 0;
  // A host that its own site's monitors do not know yet may not have started.
  return !has_view() || registered_at(host) <= sites_[peer->info.site].view.covers;
}

bool Peers::may_be_retired(NodeId host) const {
  const SiteState& site = sites_[find(host)->info.site];
  return clocks_.awake() < site.reacquainted_at && membership_->revision < site.view.covers;
}

void Peer::serialize(Archive& archive) {
  archive(departed, excepted, contact, closed, deaf, weightless, echoes, deaf_until, verdict, reviewed,
          fell_with_site, has_stalled, troubled_since, doubted_since, heard_at, heard_directly_at, sounded_at,
          asked_at, stamped_at, stamp_heard_at, stamp);
  for (Link& link : links) {
    archive(link.sent);
    if (archive.count(link.received ? 1 : 0) == 0) continue;
    if (!link.received) link.received = std::make_unique<ReplayWindow>();
    archive(*link.received);
  }
}

void Peers::serialize(Archive& archive) {
  auto saved = peers_.begin();
  for (size_t left = archive.count(peers_.size()); left > 0; --left) {
    Peer loaded;
    Peer* peer = archive.loading() ? &loaded : (saved++)->second.get();
    archive(peer->info, peer->introduced);
    if (archive.loading()) peer = learn(loaded.info, loaded.introduced);
    archive(peer != nullptr ? *peer : loaded);  // The successor may know that it is retired.
  }
  archive(sites_, heard_relays_, exceptions_, roll_round_trip_, longest_round_trip_, changes_, failures_,
          heard_at_, viewed_at_, lacked_quorum_at_, had_quorum_at_, newest_revision_, read_by_hosts_,
          departures_);
  if (archive.loading()) review_all();
}

}  // namespace ff
