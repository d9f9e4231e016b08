#include "fabric/gate/deposits.h"

namespace ff {
namespace {

constexpr size_t kMostEntries = 2'000'000;

}  // namespace

void Deposits::on_deposit(Peer& from, const msg::Deposit& deposit) {
  const msg::Page& page = deposit.page;
  if (page.shard >= node_.settings.shards || deposit.sent <= started_at_) return;
  // The sender's successor may have read what is here, so the sender must stay bound by it.
  if (deposit.epoch < table_.minimum(page.shard)) return;
  node_.clocks.adopt(deposit.sent);
  table_.header().ballot_offset_ms = node_.clocks.ballot_offset_ms();

  Seat& seat = seats_[{from.info.site, page.shard}];
  const std::pair version{page.cover.held_at, page.id};
  if (version < seat.latest) return;
  if (std::exchange(seat.latest, version) != version) {
    drop(seat.arriving);
    seat.missing = {};
  }
  if (!seat.missing.has(page.first)) return;
  if (page.first == 0) seat.arriving.cover = page.cover;
  if (entries_ + page.entries.size() > kMostEntries) {
    give_up(seat);
  } else {
    seat.arriving.entries.insert(seat.arriving.entries.end(), page.entries.begin(), page.entries.end());
    entries_ += page.entries.size();
    seat.missing.receive(page.first, page.last);
    if (!seat.missing.empty()) return;
    drop(seat.kept);
    std::swap(seat.kept, seat.arriving);
  }
  node_.post.send(from, msg::DepositKept{page.id, page.shard});
}

// The earlier version may stay only if the one that does not fit binds its sender for the same hosts.
void Deposits::give_up(Seat& seat) {
  if (!std::ranges::includes(seat.arriving.cover.hosts, seat.kept.cover.hosts)) drop(seat.kept);
  drop(seat.arriving);
  seat.missing.receive(0, UINT32_MAX);
}

const msg::Page* Deposits::find(SiteId site, ShardId shard) const {
  const auto seat = seats_.find({site, shard});
  return seat != seats_.end() && !seat->second.kept.cover.hosts.empty() ? &seat->second.kept : nullptr;
}

void Deposits::drop(msg::Page& page) {
  entries_ -= page.entries.size();
  page = msg::Page{};
}

// A new holder may know of no seating but its own and the one before. An empty seat gives no votes, so a
// deposit passes through it.
void Deposits::on_membership(const Membership& membership) {
  for (auto& [place, seat] : seats_) {
    const Seating& seating = *membership.sites[place.first].seating;
    Revision& held_at = seat.kept.cover.held_at;
    if (seating.seats.empty()) continue;
    const auto [holder, since] = seating.seats[place.second];
    const bool emptied =
        holder == NodeId::kNone && seating.follows != Revision::kNone && seating.follows <= held_at;
    if (since <= held_at || emptied) held_at = std::max(held_at, seating.revision);
  }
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
void Deposits::carry(Archive& archive) {
  archive(started_at_, seats_);
  if (!archive.loading()) return;
  for (auto& [place, seat] : seats_) {
    entries_ += seat.kept.entries.size();
    seat.missing.receive(0, UINT32_MAX);
  }
}

}  // namespace ff
