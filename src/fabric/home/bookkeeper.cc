#include "fabric/home/bookkeeper.h"

#include <absl/container/flat_hash_map.h>

namespace ff {
namespace {

constexpr int64_t kRecordsPerSecond = 2'000'000;
constexpr int64_t kRecordsAtOnce = kRecordsPerSecond / 50;  // A rebuild has a turn every 20 ms.
constexpr size_t kShardsTendedAtOnce = 8;

}  // namespace

Bookkeeper::Bookkeeper(Node& node, const Seats& seats, Votes& votes, LedgerMemory* memory,
                       std::function<void(const Key&)> recalled)
    : node_(node),
      seats_(seats),
      votes_(votes),
      ledger_(memory, node.settings.shards),
      recalled_(std::move(recalled)),
      follows_votes_(node.settings.shards),
      allowance_(kRecordsPerSecond, kRecordsAtOnce) {
  if (ledger_.id() != 0) votes_.set_observer(std::bind_front(&Bookkeeper::on_change, this));
}

void Bookkeeper::on_caught_up(ShardId shard) {
  follows_votes_[shard] = 1;
  rewrite(shard);
}

void Bookkeeper::on_change(const Key& key, const Vote& vote, bool is_released) {
  if (follows_votes_[key.shard] == 0 || ledger_.tenure(key.shard) == Revision::kNone) return;
  if (ledger_.is_long(key.shard)) return rewrite(key.shard);
  ledger_.append(key.shard, votes_.listed(key.flow, vote), is_released);
}

void Bookkeeper::rewrite(ShardId shard) {
  ledger_.rewrite(shard, seats_.config(shard).seats[node_.self.site].since, [&](Ledger::Add add) {
    votes_.table().select(
        shard, [](const Vote&) { return true; },
        [&](const auto& flow, const Vote& vote) { add(votes_.listed(flow.unpack(), vote)); });
  });
}

// Null unless the membership has the seat's present tenure, of which a peer may have told us first.
const Line* Bookkeeper::line(ShardId shard) const {
  const Seating& seating = *node_.peers.membership()->sites[node_.self.site].seating;
  const bool is_known =
      shard < seating.lines.size() && seating.seats[shard] == seats_.config(shard).seats[node_.self.site];
  return is_known ? &seating.lines[shard] : nullptr;
}

// Each process that has this ledger either writes its votes there or drops the chain.
bool Bookkeeper::can_recall(ShardId shard) const {
  const Revision tenure = ledger_.tenure(shard);
  const Line* known = tenure != Revision::kNone ? line(shard) : nullptr;
  return known != nullptr && known->ledger == ledger_.id() && known->since <= tenure &&
         tenure < seats_.config(shard).seats[node_.self.site].since;
}

bool Bookkeeper::recall(ShardId shard, const absl::flat_hash_set<NodeId>& hosts) {
  if (!allowance_.open(node_.now())) return false;
  size_t records = 1;
  // Only a vote's last record counts, since a merge never takes back what an earlier one has said.
  std::vector<std::optional<msg::Listed>> found;
  absl::flat_hash_map<std::pair<Flow, NodeId>, size_t> places;
  const bool is_whole = ledger_.read(shard, [&](const msg::Listed& vote, bool is_released) {
    ++records;
    if (!hosts.contains(vote.route.host)) return;
    const auto [place, is_new] = places.try_emplace({vote.flow, vote.route.host}, found.size());
    if (is_new) found.emplace_back();
    found[place->second] = is_released ? std::nullopt : std::optional(vote);
  });
  allowance_.spend(node_.now(), node_.load.weigh(records));
  if (!is_whole) {
    ledger_.drop(shard);
    return false;
  }
  for (const std::optional<msg::Listed>& vote : found) {
    if (!vote) continue;
    const Key key = node_.hasher.key(vote->flow);
    votes_.merge(key, *vote);
    recalled_(key);
  }
  return true;
}

// Writes again the chains for which there was no room, and frees those of seats that others have had.
void Bookkeeper::tick() {
  if (ledger_.id() == 0 || !timer_.due(node_.now())) return;
  for (size_t step = 0; step < kShardsTendedAtOnce; ++step) {
    const auto shard = static_cast<ShardId>(tended_++ % follows_votes_.size());
    const bool is_kept = ledger_.tenure(shard) != Revision::kNone;
    if (follows_votes_[shard] != 0) {
      if (!is_kept) rewrite(shard);
    } else if (const Line* known = line(shard);
               is_kept && known != nullptr && known->ledger != ledger_.id()) {
      ledger_.drop(shard);
    }
  }
}

// A successor that voted without the ledger would leave it looking whole.
void Bookkeeper::carry(Archive& archive) {
  uint64_t id = ledger_.id();
  archive(id, follows_votes_);
  Archive::require(id == ledger_.id() && follows_votes_.size() == node_.settings.shards);
}

}  // namespace ff
