// Turns an assignment of shards to numbers into seats, each with its holder and its date.
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>

#include "hashing/seats.h"
#include "membership/membership.h"

namespace ff {
namespace {

std::vector<uint16_t> numbers_by_shard(const Seating& seating) {
  constexpr uint16_t kNobody = std::numeric_limits<uint16_t>::max();
  absl::flat_hash_map<NodeId, uint16_t> number_of;
  for (const ForwarderRecord& forwarder : seating.forwarders) number_of[forwarder.node.id] = forwarder.number;
  std::vector<uint16_t> numbers;
  numbers.reserve(seating.seats.size());
  for (const Seat& seat : seating.seats) {
    const auto found = number_of.find(seat.holder);
    numbers.push_back(found == number_of.end() ? kNobody : found->second);
  }
  return numbers;
}

std::vector<NodeId> holders_by_shard(const Seating& before, std::span<const ForwarderRecord> forwarders,
                                     uint32_t shards) {
  std::vector<NodeId> holders(shards, NodeId::kNone);
  if (forwarders.empty()) return holders;
  std::vector<uint16_t> numbers;
  absl::flat_hash_map<uint16_t, NodeId> id_of;
  for (const ForwarderRecord& forwarder : forwarders) {
    numbers.push_back(forwarder.number);
    id_of[forwarder.number] = forwarder.node.id;
  }
  std::ranges::transform(assign_shards(numbers, shards, numbers_by_shard(before)), holders.begin(),
                         [&](uint16_t number) { return id_of[number]; });
  return holders;
}

// An empty seat gives no votes, so it breaks no line.
std::vector<Line> lines_of(const Seating& before, const Seating& next) {
  absl::flat_hash_map<NodeId, uint64_t> ledger_of;
  for (const ForwarderRecord& forwarder : next.forwarders) ledger_of[forwarder.node.id] = forwarder.ledger;
  std::vector<Line> lines = before.lines;
  lines.resize(next.seats.size());
  for (size_t shard = 0; shard < lines.size(); ++shard) {
    const NodeId holder = next.seats[shard].holder;
    if (!next.seats[shard].votes()) continue;
    if (holder == NodeId::kNone || (shard < before.seats.size() && before.seats[shard].holder == holder))
      continue;
    const uint64_t ledger = ledger_of[holder];
    if (ledger != lines[shard].ledger) lines[shard] = ledger != 0 ? Line{ledger, next.revision} : Line{};
  }
  return lines;
}

// Every node reads every seating, so it keeps few. Forwarders are added only once all homes have caught up,
// and then none needs the older ones. A holder with no ledger leaves a gap, behind which none is of use.
std::vector<std::vector<Line>> earlier_lines_of(const Seating& before, const Seating& next) {
  const auto stays = [&](const ForwarderRecord& one) { return std::ranges::count(next.forwarders, one) > 0; };
  const bool only_adds = !before.forwarders.empty() && next.forwarders.size() > before.forwarders.size() &&
                         std::ranges::all_of(before.forwarders, stays);
  std::vector<std::vector<Line>> all;
  if (!only_adds) all = before.earlier_lines;
  all.resize(next.seats.size());
  for (size_t shard = 0; shard < std::min(all.size(), before.seats.size()); ++shard) {
    if (next.seats[shard] == before.seats[shard]) continue;
    std::vector<Line>& earlier = all[shard];
    const Line last = shard < before.lines.size() ? before.lines[shard] : Line{};
    if (last.ledger == 0) {
      earlier.clear();
    } else if (last != next.lines[shard]) {
      earlier.insert(earlier.begin(), last);
      earlier.resize(std::min(earlier.size(), kMostEarlierLines));
    }
  }
  return all;
}

}  // namespace

Seating reseat(const Seating& before, std::vector<ForwarderRecord> forwarders, uint32_t shards,
               Revision revision, bool anew) {
  std::ranges::sort(forwarders, {}, &ForwarderRecord::number);
  Seating next{.revision = revision, .follows = before.revision, .forwarders = std::move(forwarders)};
  next.seats.reserve(shards);
  for (const NodeId holder : holders_by_shard(before, next.forwarders, shards)) {
    const size_t shard = next.seats.size();
    const bool kept = !anew && shard < before.seats.size() && before.seats[shard].holder == holder;
    const SeatKind kind = shard < before.seats.size() ? before.seats[shard].kind : SeatKind::kVoter;
    next.seats.push_back({holder, kept ? before.seats[shard].since : revision, kind});
  }
  next.anchored = before.anchored;
  next.struck_at = before.struck_at;
  next.round_trips_ms = before.round_trips_ms;
  next.lines = lines_of(before, next);
  next.earlier_lines = earlier_lines_of(before, next);
  return next;
}

// A place that has never been used changes no shard's epoch. One that has must not lower any.
Seating seating_of_new_site(bool place_was_used, uint32_t shards, Revision revision) {
  const Seat seat{.since = place_was_used ? revision : Revision::kNone, .kind = SeatKind::kOutside};
  return {.revision = revision, .seats = std::vector(shards, seat)};
}

const SiteMembers& Sites::vacant() {
  static const SiteMembers none{std::make_shared<std::vector<ForwarderRecord>>(),
                                std::make_shared<std::vector<HostRecord>>()};
  return none;
}

Seating Reseat::applied_to(const Seating& before, uint32_t shards, Revision revision) const {
  Seating next = reseat(before, forwarders, shards, revision, anew);
  if (!round_trips_ms.empty()) next.round_trips_ms = round_trips_ms;
  return next;
}

}  // namespace ff
