#include "fabric/recovery/deposits.h"

#include "fabric/peers/epochs.h"

namespace ff {
namespace {

constexpr size_t kMostDepositedBytes = size_t{128} << 20;  // Over two million votes.
constexpr uint8_t kTriesForAnHeir = 8;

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
    seat.bound = from.info.id;
    seat.heirs.clear();
    seat.asked = NodeId::kNone;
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
  ask_for_heirs();
}

// A new holder may know of no seating but its own and the one before. An empty seat gives no votes, and an
// heir none that the deposit lacks, so it passes through both. It ends when the vote moves to another site,
// and at a strike.
void Deposits::follow_seating(Seat& seat, SiteId site, ShardId shard) const {
  const Seating& seating = *node_.peers.membership()->sites[site].seating;
  Revision& held_at = seat.kept.cover.held_at;
  if (seating.seats.empty()) return;
  const auto [holder, since, kind] = seating.seats[shard];
  if (kind != SeatKind::kVoter || held_at < seating.struck_at) return;
  if (since > held_at) {
    if (seating.follows == Revision::kNone || seating.follows > held_at) return;
    if (holder != NodeId::kNone && std::erase(seat.heirs, holder) == 0) return;
    if (holder != NodeId::kNone) seat.bound = holder;
  }
  held_at = std::max(held_at, seating.revision);
}

// A successor is asked as soon as it has registered, since it may crash just after it has been seated. But
// what a home leaves as it stops names every host, this one too, and would hold up all of its heir's votes.
void Deposits::ask_for_heirs() {
  ask_at_ = Time::max();
  for (auto& [place, seat] : seats_) {
    const msg::Cover& cover = seat.kept.cover;
    const SiteMembers& site = node_.peers.membership()->sites[place.first];
    if (cover.hosts.empty() || site.seating->seats.empty() ||
        std::ranges::binary_search(cover.hosts, node_.self.id))
      continue;
    const auto [holder, since, kind] = site.seating->seats[place.second];
    const NodeId next = since > cover.held_at ? holder : successor_of(site, holder);
    if (kind != SeatKind::kVoter || next == NodeId::kNone || next == seat.bound) continue;
    if (std::exchange(seat.asked, next) != next) {
      // No answer to an earlier process of this agent has the same id.
      seat.question = uint64_t{table_.header().lives} << 40 | ++questions_;
      seat.tries_left = kTriesForAnHeir;
    }
    if (seat.tries_left == 0) continue;
    --seat.tries_left;
    transport_.send(next, msg::Bequest{place.second, seat.question, cover});
    ask_at_ = node_.now() + kBeat;
  }
}

void Deposits::on_heir(const Peer& from, const msg::Heir& heir) {
  const auto found = seats_.find({from.info.site, heir.shard});
  if (found == seats_.end()) return;
  Seat& seat = found->second;
  if (from.info.id != seat.asked || heir.id != seat.question) return;
  seat.question = seat.tries_left = 0;
  if (!heir.agrees) return;
  seat.heirs.push_back(from.info.id);
  follow_seating(seat, from.info.site, heir.shard);
}

// A deposit has served once the seat's next holder has caught up.
void Deposits::tick() {
  if (node_.now() >= ask_at_) ask_for_heirs();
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
  archive(started_at_, seats_, questions_);
  if (!archive.loading()) return;
  for (auto& [place, seat] : seats_) {
    for (const Bytes votes : seat.kept.pages) bytes_ += votes.size();
    seat.missing.receive(0, UINT32_MAX);
  }
}

}  // namespace ff
