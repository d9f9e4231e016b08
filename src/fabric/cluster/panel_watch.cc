#include "fabric/cluster/panel_watch.h"

#include "fabric/peers/epochs.h"

namespace ff {
namespace {

// Any sooner, a new epoch would hold up the resets of a dark site's clients.
constexpr Duration kVotesMoveAfter = kAnswerDue;
constexpr Duration kAllVotesMoveAfter = 10s;
constexpr Duration kLeavesRollAfter = 10min;
// A move copies a shard's table, so none is made for what may soon pass.
constexpr Duration kLastsAfter = 1min;
// Queues only lengthen a round trip, so a shorter one is believed sooner.
constexpr Duration kMeasuredWithin = 6 * kBeat;

}  // namespace

void PanelWatch::observe() {
  const Membership& membership = *node_.peers.membership();
  const Time now = node_.clocks.awake();
  // If this process is new, or has been paused or cut off, any site may have been dead, its own too.
  const bool has_watched = watched_at_ && node_.now() - *watched_at_ <= kDeadAfter;
  if (!node_.peers.out_of_touch()) watched_at_ = node_.now();
  for (SiteId id = 0; id < node_.settings.sites; ++id) {
    Site& site = sites_[id];
    site.alive_since =
        node_.peers.site_alive(id) ? std::optional(site.alive_since.value_or(now)) : std::nullopt;
    // One that has measured nothing has not been lost, but has yet to start.
    if ((!has_watched || node_.peers.site_health(id) == Health::kDead) &&
        !membership.sites[id].seating->round_trips_ms.empty())
      site.steady_from = now + kLastsAfter;
    site.has_read = std::max(site.has_read, node_.peers.site(id).view.known);
    if (id != node_.self.site) time_round_trip(id);
  }
  if (std::exchange(weighed_at_, membership.revision) != membership.revision)
    anchors_are_off_ = anchors_are_off(membership, node_.hasher.networks());
  if (!anchors_are_off_) anchors_fit_at_ = now;
}

void PanelWatch::time_round_trip(SiteId id) {
  Site& site = sites_[id];
  const Time now = node_.clocks.awake();
  const Duration recorded = 1ms * node_.peers.membership()->sites[node_.self.site].seating->round_trip_ms(id);
  const Duration measured = node_.peers.site(id).round_trip;
  const bool differs = recorded == Duration{} || std::chrono::abs(measured - recorded) > 4ms + recorded / 32;
  if (!differs || now - site.alive_since.value_or(now) < kMeasuredWithin)
    return site.other_trip_since.reset();
  site.shortest_trip = site.other_trip_since ? std::min(site.shortest_trip, measured) : measured;
  site.other_trip_since = site.other_trip_since.value_or(now);
}

std::vector<uint16_t> PanelWatch::round_trips_to_record() const {
  if (terms().copies >= node_.peers.membership()->site_record.members.size()) return {};
  std::vector<uint16_t> trips = node_.peers.membership()->sites[node_.self.site].seating->round_trips_ms;
  trips.resize(node_.settings.sites);
  bool has_news = false;
  for (SiteId id = 0; id < trips.size(); ++id) {
    const Site& site = sites_[id];
    if (!site.other_trip_since) continue;
    const auto trip = static_cast<uint16_t>(std::max<int64_t>(site.shortest_trip / 1ms, 1));
    const bool is_longer = trips[id] != 0 && trip > trips[id];
    if (node_.clocks.awake() - *site.other_trip_since < (is_longer ? kLastsAfter : kMeasuredWithin)) continue;
    has_news |= std::exchange(trips[id], trip) != trip;
  }
  return has_news ? trips : std::vector<uint16_t>();
}

SiteSet PanelWatch::dead_for(Duration span) const {
  const Peers& peers = node_.peers;
  return SiteSet::first(node_.settings.sites).where([&](SiteId site) {
    return peers.site_health(site) == Health::kDead &&
           std::min(peers.site_trouble(site), peers.since_quorum()) >= span;
  });
}

std::optional<ChangeRoll> PanelWatch::next_roll(SiteSet live) const {
  const Membership& membership = *node_.peers.membership();
  const SiteRecord& record = membership.site_record;
  // A verdict takes a majority of the roll, so a change could put off the one that resets are waiting for. A
  // new site's monitors can join in a verdict only once they have listened for long enough.
  const Peers& peers = node_.peers;
  const SiteSet silent = record.roll.sites.where([&](SiteId site) { return !peers.site_alive(site); });
  const auto has_just_failed = [&](SiteId site) { return peers.site_trouble(site) < kVotesMoveAfter; };
  if (record.is_in_force() && silent.count(has_just_failed) > 0) return std::nullopt;
  const Time now = node_.clocks.awake();
  live = live.where([&](SiteId site) {
    return record.roll.has(site) || silent.empty() ||
           now - sites_[site].alive_since.value_or(now) >= kDeadAfter;
  });
  const auto has_read_it = [&](SiteId site) { return sites_[site].has_read >= record.roll.since; };
  return ff::next_roll(membership, {live, dead_for(kVotesMoveAfter), dead_for(kLeavesRollAfter),
                                    record.former_roll.where(has_read_it)});
}

const PanelTable* PanelWatch::next_panels(SiteSet live, bool settled) {
  const Peers& peers = node_.peers;
  const Time now = node_.clocks.awake();
  const Membership& membership = *peers.membership();
  const auto is_whole = [&, newest = newest_seating(membership)](SiteId site) {
    return peers.site(site).view.whole >= newest;
  };
  const PanelFacts facts{
      .live = live,
      .steady = live.where([&](SiteId site) { return now >= sites_[site].steady_from; }),
      .dark = dead_for(kVotesMoveAfter),
      .long_dark = dead_for(kAllVotesMoveAfter),
      .settled = settled,
      .deals_again = now - anchors_fit_at_ >= kLastsAfter,
      .whole = SiteSet::first(node_.settings.sites).where(is_whole),
      .terms = terms(),
      .behind = live.where([&](SiteId site) { return peers.site(site).view.settled == Revision::kNone; }),
      .networks = node_.hasher.networks()};
  const SiteSet electors = membership.site_record.electors();
  if (planned_from_ != membership.panels || planned_for_ != electors || planned_by_ != facts) {
    planned_for_ = electors;
    planned_from_ = membership.panels;
    planned_by_ = facts;
    planned_ = ff::next_panels(membership, facts);
    if (planned_ == membership.panels->table) planned_.reset();
  }
  return planned_ ? &*planned_ : nullptr;
}

}  // namespace ff
