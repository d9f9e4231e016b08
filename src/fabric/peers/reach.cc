#include "fabric/peers/reach.h"

#include <numeric>

#include "fabric/peers/epochs.h"

namespace ff {

void Reach::note_quorum() {
  if (health_.has_view()) (health_.has_quorum() ? had_quorum_at_ : lacked_quorum_at_) = clocks_.awake();
}

void Reach::on_view(const msg::View& view) {
  is_known_to_a_quorum_ = is_known_to_a_quorum_ || sites_that_know_us() >= settings_.roll().majority();
  // Over such links the other sites' reports may fail for a moment, and the route must not follow that.
  if (view.links_are_lossy) lossy_until_ = clocks_.awake() + 2 * kRouterTakes;
  hard_to_reach_ = view.hard_to_reach;
  note_relays(view);
  for (SiteId id = 0; id < settings_.sites; ++id) {
    const SiteId hop = health_.site(id).view.next_hop;
    relays_[id] = hop == id || hop >= settings_.sites ? NodeId::kNone : choose_relay(hop);
  }
  rank_round_trips();
}

void Reach::rank_round_trips() {
  absl::InlinedVector<Duration, kMaxSites> live;
  Duration longest{};
  for (SiteId id = 0; id < settings_.sites; ++id) {
    if (!health_.site_alive(id)) continue;
    longest = std::max(longest, health_.site(id).round_trip);
    if (settings_.roll().has(id)) live.push_back(health_.site(id).round_trip);
  }
  if (live.empty()) return;
  std::ranges::sort(live);
  roll_round_trip_ = live[std::min(live.size(), settings_.roll().majority()) - 1];
  longest_round_trip_ = longest;
}

void Reach::note_relays(const msg::View& view) {
  heard_relays_.clear();
  for (const NodeInfo& relay : view.relays) {
    if (addresses_.find(relay.id) != nullptr) heard_relays_.push_back(relay.id);
  }
}

void Reach::adopt_bypass(SiteId site, const msg::View& theirs) {
  note_relays(theirs);
  const SiteId hop = theirs.sites[self_.site].next_hop;
  relays_[site] = hop == self_.site ? NodeId::kNone : heard_relay(hop);
}

// All of the site's forwarders share the load, unless they may have been replaced without our knowing.
NodeId Reach::choose_relay(SiteId site) const {
  const NodeId listed = listed_relay(site);
  if (listed != NodeId::kNone && addresses_.membership()->revision >= health_.site(site).view.covers)
    return listed;
  const NodeId heard = heard_relay(site);
  return heard != NodeId::kNone ? heard : listed;
}

NodeId Reach::heard_relay(SiteId site) const {
  for (size_t step = 0; step < heard_relays_.size(); ++step) {
    const Peer& relay =
        *addresses_.find(heard_relays_[(static_cast<size_t>(self_.id) + step) % heard_relays_.size()]);
    if (relay.info.site == site) return relay.info.id;
  }
  return NodeId::kNone;
}

NodeId Reach::listed_relay(SiteId site) const {
  if (addresses_.membership() == nullptr) return NodeId::kNone;
  const std::vector<ForwarderRecord>& forwarders = *addresses_.membership()->sites[site].forwarders;
  for (size_t step = 0; step < forwarders.size(); ++step) {
    const NodeId id = forwarders[(static_cast<size_t>(self_.id) + step) % forwarders.size()].node.id;
    // A forwarder that its own site's monitors do not know yet may not have started.
    const bool watched = registered_at(id) <= health_.site(site).view.covers || addresses_.find(id)->excepted;
    if (watched && health_.alive(id)) return id;
  }
  return NodeId::kNone;
}

absl::InlinedVector<SiteId, kMaxSites> Reach::sites_nearest_first() const {
  absl::InlinedVector<SiteId, kMaxSites> sites(settings_.sites);
  std::iota(sites.begin(), sites.end(), 0);
  std::ranges::sort(sites, {}, [&](SiteId site) {
    return std::tuple(site != self_.site, health_.site(site).round_trip, site);
  });
  return sites;
}

// In another history, a site that has read so far takes this id for a retired one, and does not hear it.
size_t Reach::sites_that_know_us() const {
  return settings_.count_sites([&](SiteId site) {
    const msg::SiteView& view = health_.site(site).view;
    return health_.site_alive(site) &&
           (site == self_.site || (view.hears_us && view.covers >= registered_at(self_.id)));
  });
}

bool Reach::alone() const {
  if (health_.has_quorum()) return false;
  bool heard = false;
  bool missed = false;
  each_node(addresses_.membership()->sites[self_.site], [&](const NodeInfo& node) {
    if (node.id != self_.id) (health_.alive(node.id) ? heard : missed) = true;
  });
  return missed && !heard;
}

bool Reach::is_outsider() const {
  if (std::exchange(outsider_version_, health_.version()) == health_.version()) return is_outsider_;
  size_t registered = 0;
  size_t in_sight = 0;
  size_t heard = 0;
  for (const SiteMembers& site : addresses_.membership()->sites) {
    for (const HostRecord& host : *site.hosts) {
      const bool lives = addresses_.find(host.node.id)->verdict == Health::kAlive;
      ++registered;
      in_sight += lives || health_.site_alive(host.node.site) ? 1 : 0;
      heard += lives ? 1 : 0;
    }
  }
  is_outsider_ = registered > 0 && (heard == 0 || (2 * heard < in_sight && !belongs()));
  return is_outsider_;
}

bool Reach::belongs() const {
  const auto vouches = [&](const ForwarderRecord& seated) {
    const Peer& peer = *addresses_.find(seated.node.id);
    return seated.node.id == self_.id || (!peer.replaced && peer.verdict == Health::kAlive);
  };
  return seated_predecessor(*addresses_.membership(), self_) != NodeId::kNone ||
         std::ranges::any_of(addresses_.membership()->sites, [&](const SiteMembers& site) {
           return std::ranges::any_of(site.seating->forwarders, vouches);
         });
}

size_t Reach::voters_in_sight(Panel panel) const {
  return panel.voters.count([&](SiteId site) { return health_.site_alive(site); });
}

Duration Reach::round_trip_to(Panel panel) const {
  if (panel == Panel::of(settings_.roll().sites)) return roll_round_trip_;
  absl::InlinedVector<Duration, kMaxSites> live;
  for (SiteId site = 0; site < settings_.sites; ++site) {
    if (panel.voters.has(site) && health_.site_alive(site)) live.push_back(health_.site(site).round_trip);
  }
  if (live.empty()) return roll_round_trip_;
  std::ranges::sort(live);
  return live[std::min(live.size(), panel.majority()) - 1];
}

bool Reach::may_be_outvoted(Panel panel) const {
  if (voters_in_sight(panel) < panel.majority()) return false;
  if (read_by_hosts_ > std::max(addresses_.membership()->revision, addresses_.newest_revision()) &&
      health_.sites_alive() < settings_.roll().size())
    return true;
  if (std::exchange(outvoted_version_, health_.version()) == health_.version())
    return panel.has_majority_in(may_be_apart_);
  const auto is_silent = [&](const ForwarderRecord& seated) {
    const Peer& peer = *addresses_.find(seated.node.id);
    return !peer.replaced && peer.verdict != Health::kAlive;
  };
  const auto may_be_apart = [&](SiteId site) {
    return !health_.site_alive(site) ||
           std::ranges::any_of(addresses_.membership()->sites[site].seating->forwarders, is_silent);
  };
  may_be_apart_ = SiteSet::first(settings_.sites).where(may_be_apart);
  return panel.has_majority_in(may_be_apart_);
}

// A site's monitors tell us of a newer membership. If they are silent, only its hosts' own beats do.
bool Reach::knows_every_host() const {
  const auto may_hide_one = [&](SiteId site) {
    const Time heard_since = health_.site(site).hosts_heard_since.value_or(clocks_.awake());
    return health_.site_health(site) == Health::kSuspect && clocks_.awake() - heard_since < 2 * kBeat &&
           !addresses_.membership()->is_closed(site);
  };
  // A site that has not read our registration may only be late, or have left an etcd that was restored.
  if (!is_known_to_a_quorum_ && health_.has_view() && sites_that_know_us() < health_.sites_alive())
    return false;
  return addresses_.membership()->revision >= addresses_.newest_revision() &&
         !settings_.any_site(may_hide_one);
}

void Reach::serialize_reach(Archive& archive) {
  archive(lossy_until_, relays_, heard_relays_, roll_round_trip_, longest_round_trip_, lacked_quorum_at_,
          had_quorum_at_, read_by_hosts_);
}

}  // namespace ff
