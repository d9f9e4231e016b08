#include "fabric/cluster/seats.h"

#include "fabric/base/invariant.h"
#include "fabric/cluster/affinity.h"
#include "fabric/peers/epochs.h"

namespace ff {
namespace {

constexpr Duration kEtcdTellsWithin = 250ms;
// A site that is added begins with such a seat, so a list that lacks it means the same.
constexpr Seat kSeatOfNoSite{.kind = SeatKind::kOutside};

}  // namespace

void ShardConfig::serialize(Archive& archive, size_t sites) {
  archive(epoch, panel);
  sites = archive.count(sites);
  Archive::require(sites <= kMaxSites);
  for (Seat& seat : std::span(seats).first(sites)) archive(seat);
  std::ranges::fill(std::span(seats).subspan(sites), kSeatOfNoSite);
}

Seats::Seats(Node& node, std::function<void(ShardId, Seat)> changed)
    : node_(node),
      changed_(std::move(changed)),
      configs_(node.settings.shards, {.panel = Panel::of(SiteSet::first(node.settings.sites))}),
      places_addresses_(has_affinity(node.settings)) {}

void Seats::on_membership(const Membership& membership) {
  better_informed_ = NodeId::kNone;
  const Revision newest = newest_seating(membership);
  if (std::exchange(newest_seating_, newest) == newest) return;
  for (SiteId site = 0; site < node_.settings.sites; ++site)
    note_successions(site, membership.sites[site].seating);
  for (uint32_t shard = 0; shard < configs_.size(); ++shard) {
    adopt(static_cast<ShardId>(shard), seats_of(membership, static_cast<ShardId>(shard)));
  }
}

// A snapshot may skip seatings, and with them holders that have voted. But each names the one before it.
void Seats::note_successions(SiteId site, const std::shared_ptr<const Seating>& seating) {
  const std::shared_ptr<const Seating> before = std::exchange(seatings_[site], seating);
  if (seating->follows == Revision::kNone || (before && before->revision == seating->revision)) return;
  const bool seen = before && !before->seats.empty() && before->revision == seating->follows;
  successions_[site].resize(configs_.size());
  for (size_t shard = 0; shard < seating->seats.size(); ++shard) {
    if (seating->seats[shard].since == seating->revision)
      successions_[site][shard] = {seen ? before->seats[shard].since : seating->follows, seating->revision};
  }
}

bool Seats::follows(ShardId shard, SiteId site, Revision then) const {
  const auto [from, until] = successions_[site].empty() ? Succession{} : successions_[site][shard];
  const Seat& seat = configs_[shard].seats[site];
  return seat.votes() && from <= then && then < until && until == seat.since;
}

void Seats::on_config(Peer& from, const msg::Config& config) {
  if (config.shard >= configs_.size() || config.seats.size() <= node_.self.site ||
      config.seats.size() > node_.settings.sites)
    return;
  // The shard's other homes may be the rest of a past quorum, and hear no host: see recovery/rebuild_news.h.
  if (from.is_host && epoch_of(config.seats) > epoch(config.shard)) send(config.shard, config);
  adopt(config.shard, config.seats);
  const Seat& own = config.seats[node_.self.site];
  const Revision news = places_addresses_             ? epoch_of(config.seats)
                        : own.holder == node_.self.id ? own.since
                                                      : Revision::kNone;
  if (news > new_seat_.since) new_seat_ = {from.info.id, news, node_.now() + kEtcdTellsWithin};
  if (!agree(from, config.shard, epoch_of(config.seats))) return;
  for (const Seat& seat : config.seats) node_.ask_about(seat.holder, from);
}

void Seats::adopt(ShardId shard, std::span<const Seat> seats) {
  ShardConfig config = configs_[shard];
  const Revision epoch = epoch_of(seats);
  invariant(seats.size() <= node_.settings.sites, "each seat is in a known site");
  if (epoch <= config.epoch) return;
  const Seat before = config.seats[node_.self.site];
  config.epoch = epoch;
  config.panel = panel_of(seats);
  config.seats.fill(kSeatOfNoSite);
  std::ranges::copy(seats, config.seats.begin());
  configs_.set(shard, config);
  ++changes_;
  changed_(shard, before);
}

Health Seats::health(ShardId shard, SiteId site) const {
  const NodeId id = holder(shard, site);
  const Peer* peer = node_.peers.find(id);
  if (peer != nullptr) return peer->replaced ? Health::kDead : node_.peers.health(*peer);
  return id == NodeId::kNone ? Health::kDead : node_.peers.health(id);
}

NodeId Seats::successor(ShardId shard, SiteId site) const {
  return successor_of(node_.peers.membership()->sites[site], holder(shard, site));
}

NodeId Seats::hinter(ShardId shard) const {
  const SiteId site = node_.self.site;
  if (alive(shard, site)) return holder(shard, site);
  const NodeId next = successor(shard, site);
  return node_.peers.alive(next) ? next : NodeId::kNone;
}

SiteSet Seats::live_voters(ShardId shard) const {
  return panel(shard).voters.where([&](SiteId site) { return alive(shard, site); });
}

NodeId Seats::nearest_voter(ShardId shard, std::optional<SiteId> preferred) const {
  if (site_votes(shard)) return holder(shard, node_.self.site);
  const SiteSet live = live_voters(shard);
  if (preferred && live.has(*preferred)) return holder(shard, *preferred);
  std::pair nearest{Duration::max(), NodeId::kNone};
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    if (live.has(site)) nearest = std::min(nearest, {node_.peers.site(site).round_trip, holder(shard, site)});
  }
  return nearest.second;
}

NodeId Seats::first_live_home(ShardId shard, size_t first_site, SiteSet skipped) const {
  for (size_t step = 0; step < node_.settings.sites; ++step) {
    const auto site = static_cast<SiteId>((first_site + step) % node_.settings.sites);
    if (!skipped.has(site) && alive(shard, site)) return holder(shard, site);
  }
  return NodeId::kNone;
}

msg::Config Seats::config_of(ShardId shard) const {
  const auto& seats = configs_[shard].seats;
  return {shard, {seats.begin(), seats.begin() + node_.settings.sites}};
}

bool Seats::agree(Peer& from, ShardId shard, Revision epoch) {
  const ShardConfig& config = configs_[shard];
  if (epoch == config.epoch) return true;
  node_.transport.send(from, config_of(shard));
  return false;
}

void Seats::on_news(const Peer& from, Revision revision) {
  if (revision > node_.peers.membership()->revision && from.info.id != node_.self.id)
    better_informed_ = from.info.id;
}

void Seats::ask_for_news(ShardId shard) {
  if (better_informed_ != NodeId::kNone) node_.transport.send(better_informed_, config_of(shard));
}

// With no traffic, nobody would tell a forwarder that lacks etcd of its new seats, until they are needed. One
// that finds a new seat then asks for all the rest.
void Seats::look_for_new_seats() {
  constexpr size_t kShardsAtOnce = 64;
  constexpr Duration kEvery = 1s;
  if (better_informed_ == NodeId::kNone) look_at_ = node_.now() + kEvery;
  if (node_.now() < look_at_) return;
  look_at_ = node_.now() + kEvery;
  for (size_t step = 0; step < std::min(kShardsAtOnce, configs_.size()); ++step) {
    const auto shard = static_cast<ShardId>(looked_++ % configs_.size());
    if (!mine(shard)) ask_for_news(shard);
  }
}

void Seats::tick() {
  look_for_new_seats();
  if (!new_seat_.ask_at || node_.now() < *new_seat_.ask_at) return;
  new_seat_.ask_at.reset();
  if (new_seat_.since <= node_.peers.membership()->revision) return;
  for (uint32_t shard = 0; shard < configs_.size(); ++shard) {
    if (places_addresses_ || !mine(static_cast<ShardId>(shard)))
      node_.transport.send(new_seat_.from, config_of(static_cast<ShardId>(shard)));
  }
}

void Seats::serialize(Archive& archive) {
  archive(newest_seating_);
  for (size_t shard = 0; shard < configs_.size(); ++shard) {
    ShardConfig config = configs_[shard];
    config.serialize(archive, node_.settings.sites);
    if (archive.loading()) configs_.set(shard, config);
  }
  // The successor may have read a later seating.
  const size_t sites = archive.count(node_.settings.sites);
  Archive::require(sites <= kMaxSites);
  for (std::vector<Succession>& successions : std::span(successions_).first(sites)) {
    successions.resize(configs_.size());
    for (Succession& own : successions) {
      Succession carried = own;
      archive(carried);
      if (carried.second >= own.second) own = carried;
    }
  }
}

}  // namespace ff
