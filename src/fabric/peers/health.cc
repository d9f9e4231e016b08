#include "fabric/peers/health.h"

#include "membership/site_set.h"

namespace ff {

PeerHealth::PeerHealth(const Settings& settings, const NodeInfo& self, const Clocks& clocks,
                       Addresses& addresses)
    : settings_(settings), self_(self), clocks_(clocks), addresses_(addresses) {
  for (SiteId site = 0; site < kMaxSites; ++site) {
    sites_[site].view.next_hop = site;
    sites_[site].round_trip = site == self.site ? Duration{} : kUnmeasuredRoundTrip;
  }
}

void PeerHealth::on_newcomer(Peer& peer) {
  apply_exceptions();
  review(peer);
}

void PeerHealth::on_members_changed(size_t nodes_gone) {
  ++memberships_;
  failures_ += nodes_gone;
  apply_exceptions();
  review_all();
  if (has_view()) ++changes_;
}

bool PeerHealth::begin_view(const msg::View& view, const std::vector<msg::Exception>& exceptions,
                            bool is_whole) {
  list_is_whole_ = is_whole;
  bool changed = apply_sites(view) || !has_view();
  if (exceptions != exceptions_) {
    for (const msg::Exception& exception : std::exchange(exceptions_, exceptions)) {
      if (Peer* peer = addresses_.find(exception.node)) peer->excepted = peer->departed;
    }
    apply_exceptions();
    changed = true;
  }
  if (changed) review_all();
  return changed;
}

void PeerHealth::end_view(bool has_changed) {
  if (has_changed || review_troubled()) ++changes_;
  viewed_at_ = clocks_.awake();
}

void PeerHealth::note_departed(SiteId site, std::span<const NodeId> hosts) {
  for (const NodeId id : hosts) {
    Peer* host = addresses_.find(id);
    if (host == nullptr || !host->is_host || host->info.site != site) continue;
    if (host->excepted && host->contact <= Contact::kStalled) continue;
    host->departed = host->excepted = true;
    host->contact = Contact::kDead;
  }
  review_all();
  if (has_view()) ++changes_;
}

bool PeerHealth::apply_sites(const msg::View& view) {
  bool changed = false;
  for (SiteId id = 0; id < view.sites.size(); ++id) {
    SiteState& site = sites_[id];
    if (site_alive(id) && health_of(view.sites[id].contact) != Health::kAlive) {
      site.troubled_since = clocks_.awake();
      ++failures_;
    }
    if (!site_alive(id)) site.reacquainted_at = clocks_.awake() + kReacquaintance;
    changed |= site.view.contact != view.sites[id].contact || site.view.doubted != view.sites[id].doubted;
    site.view = view.sites[id];
    if (view.round_trips_us[id] > 0) site.round_trip = Duration{view.round_trips_us[id]};
    addresses_.note_revision(site.view.covers);
    if (site_health(id) == Health::kDead)
      site.troubled_since = std::min(site.troubled_since, clocks_.awake() - kTroubleAtVerdict);
  }
  return changed;
}

void PeerHealth::apply_exceptions() {
  SiteSet with_hosts_heard;
  for (const msg::Exception& exception : exceptions_) {
    // A forwarder lists a host that beats to it from a silent site, whether it knows of it or not.
    addresses_.note_revision(registered_at(exception.node));
    Peer* peer = addresses_.find(exception.node);
    if (peer == nullptr) continue;
    peer->excepted = true;
    // One that a monitor hears cannot have gone, whatever an etcd that was restored may say.
    peer->departed = exception.contact > Contact::kStalled && peer->is_host && exception.node != self_.id &&
                     (peer->departed || exception.retired);
    peer->contact = peer->departed ? Contact::kDead : exception.contact;
    peer->closed = exception.closed;
    peer->filtered = exception.filtered;
    peer->deaf = exception.deaf;
    peer->weightless = exception.weightless;
    peer->echoes = exception.echoes;
    peer->relieved = exception.relieved;
    if (peer->is_host && exception.contact == Contact::kDirect) with_hosts_heard.add(peer->info.site);
  }
  for (SiteId site = 0; site < settings_.sites; ++site) {
    std::optional<Time>& since = sites_[site].hosts_heard_since;
    since = with_hosts_heard.has(site) ? std::optional(since.value_or(clocks_.awake())) : std::nullopt;
  }
}

void PeerHealth::review_all() {
  troubled_.clear();
  addresses_.each([&](Peer& peer) { review(peer); });
}

// Returns whether any node's health has changed.
bool PeerHealth::review_troubled() {
  bool changed = false;
  for (const NodeId id : std::exchange(troubled_, {})) {
    Peer& peer = *addresses_.find(id);
    const Health before = peer.reviewed;
    review(peer);
    changed |= peer.reviewed != before;
  }
  return changed;
}

// A site may come back with new monitors that have never heard a host. They do not undo its verdict, nor put
// off the one that it was about to get with the site, unless we may have missed a monitor that did hear it.
Health PeerHealth::judge(Peer& peer) const {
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
  const bool is_overdue = peer.fell_with_site && !peer.echoes && !peer.has_stalled && peer.doubted_since &&
                          now - peer.troubled_since >= kDoubtIsDeathAfter &&
                          now >= site.reacquainted_at - kReacquaintance + kSuspectAfter;
  return peer.verdict == Health::kDead || is_overdue ? Health::kDead : said;
}

void PeerHealth::review(Peer& peer) {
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

size_t PeerHealth::sites_alive() const {
  return settings_.count_sites([&](SiteId site) { return site_alive(site); });
}

Health PeerHealth::health(NodeId id) const {
  if (const Peer* peer = addresses_.find(id)) return health(*peer);
  return addresses_.passed(id) ? Health::kDead : Health::kAlive;
}

bool PeerHealth::doubted(const Peer& peer) const { return peer.doubted_since && !alive(peer); }

Duration PeerHealth::trouble(const Peer& peer) const {
  if (alive(peer)) return {};
  return clocks_.awake() - std::max(peer.troubled_since, peer.heard_at + kSuspectAfter);
}

bool PeerHealth::may_be_hitch(NodeId host) const {
  const Peer* peer = addresses_.find(host);
  return peer != nullptr && site_alive(peer->info.site) && health(*peer) == Health::kSuspect &&
         clocks_.awake() - peer->troubled_since < kHitchAwaitedFor &&
         settings_.count_sites([&](SiteId site) { return !site_alive(site); }) == 0;
}

// If they are behind us, it may not have started. If they are ahead, it may have been replaced.
bool PeerHealth::is_watched(const Peer& peer) const {
  const msg::SiteView& view = sites_[peer.info.site].view;
  return peer.excepted ||
         (registered_at(peer.info.id) <= view.covers && view.staffed <= addresses_.membership()->revision);
}

bool PeerHealth::accepts(NodeId host, ServiceId service) const {
  const Peer* peer = addresses_.find(host);
  if (peer == nullptr || !alive(*peer)) return false;
  if (peer->excepted) return peer->contact <= Contact::kRelayed && (peer->closed >> service & 1) == 0;
  // A host that its own site's monitors do not know yet may not have started.
  return !has_view() || registered_at(host) <= sites_[peer->info.site].view.covers;
}

bool PeerHealth::may_be_filtered(NodeId host, const IpAddress& anycast) const {
  const Peer* peer = addresses_.find(host);
  return peer != nullptr && peer->excepted && (peer->filtered & msg::bit_of(anycast)) != 0;
}

bool PeerHealth::may_be_retired(NodeId host) const {
  const SiteState& site = sites_[addresses_.find(host)->info.site];
  return clocks_.awake() < site.reacquainted_at && addresses_.membership()->revision < site.view.covers;
}

void PeerHealth::serialize_health(Archive& archive) {
  archive(sites_, exceptions_, changes_, failures_, heard_at_, viewed_at_);
  if (archive.loading()) review_all();
}

}  // namespace ff
