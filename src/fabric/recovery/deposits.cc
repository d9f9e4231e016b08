#include "fabric/recovery/deposits.h"

#include "fabric/peers/epochs.h"

namespace ff {
namespace {

constexpr size_t kMostDepositedBytes = size_t{128} << 20;  // Over two million votes.

}  // namespace

void Deposits::on_deposit(Peer& from, const msg::Deposit& deposit) {
  const msg::Page& page = deposit.page;
  if (page.shard >= node_.settings.shards || deposit.sent <= started_at_) return;
  // The sender's successor may have read what is here, so the sender must stay bound by it.
  if (deposit.epoch < table_.minimum(page.shard)) return;
  clocks_.adopt(deposit.sent);
  table_.header().ballot_offset_ms = clocks_.ballot_offset_ms();

  Seat& seat = seats_[{from.info.site, page.shard}];
  const std::pair version{page.cover.held_at, page.id};
  if (version < seat.latest) return;
  if (std::exchange(seat.latest, version) != version) {
    drop(seat.arriving);
    seat.missing = {};
  }
  if (!seat.missing.has(page.first)) return;
  if (page.first == 0) seat.arriving.cover = page.cover;
  if (bytes_ + deposit.votes.size() > kMostDepositedBytes) {
    give_up(seat);
  } else {
    seat.arriving.pages.emplace_back(deposit.votes.begin(), deposit.votes.end());
    bytes_ += deposit.votes.size();
    seat.missing.receive(page.first, page.last);
    if (!seat.missing.empty()) return;
    drop(seat.kept);
    std::swap(seat.kept, seat.arriving);
  }
  transport_.send(from, msg::DepositKept{page.id, page.shard});
}

// The earlier version may stay only if the one that does not fit binds its sender for the same hosts.
void Deposits::give_up(Seat& seat) {
  if (!std::ranges::includes(seat.arriving.cover.hosts, seat.kept.cover.hosts)) drop(seat.kept);
  drop(seat.arriving);
  seat.missing.receive(0, UINT32_MAX);
}

std::optional<msg::Page> Deposits::read(SiteId site, ShardId shard) const {
  const Version* kept = find(site, shard);
  if (kept == nullptr) return std::nullopt;
  msg::Page page{.cover = kept->cover};
  for (const Bytes votes : kept->pages) {
    Reader reader(votes);
    while (!reader.empty()) reader.get(page.entries.emplace_back());
    if (!reader.ok()) return std::nullopt;
  }
  return page;
}

const Deposits::Version* Deposits::find(SiteId site, ShardId shard) const {
  const auto seat = seats_.find({site, shard});
  return seat != seats_.end() && !seat->second.kept.cover.hosts.empty() ? &seat->second.kept : nullptr;
}

void Deposits::drop(Version& version) {
  for (const Bytes votes : version.pages) bytes_ -= votes.size();
  version = Version{};
}

void Deposits::on_membership() {
  for (auto& [place, seat] : seats_) follow_seating(seat, place.first, place.second);
}

// A new holder may know of no seating but its own and the one before. An empty seat gives no votes, so a
// deposit passes through it. It ends when the vote moves to another site,
// and at a strike.
void Deposits::follow_seating(Seat& seat, SiteId site, ShardId shard) const {
  const Seating& seating = *node_.peers.membership()->sites[site].seating;
  Revision& held_at = seat.kept.cover.held_at;
  if (seating.seats.empty()) return;
  const auto [holder, since, kind] = seating.seats[shard];
  if (kind != SeatKind::kVoter || held_at < seating.struck_at) return;
  const bool follows = seating.follows != Revision::kNone && seating.follows <= held_at;
  if (since > held_at && (holder != NodeId::kNone || !follows)) return;
  held_at = std::max(held_at, seating.revision);
}

// A deposit has served once the seat's next holder has caught up.
void Deposits::tick() {
  if (node_.peers.membership() == nullptr || !timer_.due(node_.now())) return;
  for (auto& [place, seat] : seats_) {
    const auto [site, shard] = place;
    const Seating& seating = *node_.peers.membership()->sites[site].seating;
    if (seating.seats.empty()) continue;
    const auto now = seating.seats[shard];
    if (now.since > seat.kept.cover.held_at && has_caught_up(node_.peers, site, now)) drop(seat.kept);
  }
}

// What was arriving is sent again.
void Deposits::serialize(Archive& archive) {
  archive(started_at_, seats_);
  if (!archive.loading()) return;
  for (auto& [place, seat] : seats_) {
    for (const Bytes votes : seat.kept.pages) bytes_ += votes.size();
    seat.missing.receive(0, UINT32_MAX);
  }
}

}  // namespace ff
