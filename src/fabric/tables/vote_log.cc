#include "fabric/tables/vote_log.h"

#include <absl/container/flat_hash_map.h>

#include "fabric/tables/pages.h"

namespace ff {
namespace {

constexpr int64_t kRecordsPerSecond = 2'000'000;
constexpr int64_t kRecordsPerTurn = kRecordsPerSecond / 50;  // A rebuild has a turn every 20 ms.
constexpr size_t kShardsTendedAtOnce = 8;

}  // namespace

VoteLog::VoteLog(Node& node, const Seats& seats, Votes& votes, LedgerMemory* memory,
                 std::function<void(const Key&)> recalled)
    : node_(node),
      seats_(seats),
      votes_(votes),
      ledger_(memory, node.settings.shards),
      recalled_(std::move(recalled)),
      follows_votes_(node.settings.shards),
      allowance_(kRecordsPerSecond, kRecordsPerTurn) {
  if (ledger_.id() != 0) votes_.set_observer(std::bind_front(&VoteLog::on_change, this));
}

void VoteLog::on_caught_up(ShardId shard) {
  follows_votes_[shard] = 1;
  ledger_.note_voting(shard, tenure(shard));
  rewrite(shard);
}

void VoteLog::on_voting_early(ShardId shard) {
  ledger_.note_voting(shard, tenure(shard));
  ledger_.set_aside(shard);
}

void VoteLog::on_change(const Key& key, const Vote& vote, bool is_released) {
  if (follows_votes_[key.shard] == 0 || ledger_.tenure(key.shard) == Revision::kNone) return;
  if (ledger_.is_long(key.shard)) return rewrite(key.shard);
  ledger_.append(key.shard, votes_.listed(key.flow, vote), is_released);
}

void VoteLog::rewrite(ShardId shard) {
  ledger_.rewrite(shard, tenure(shard), [&](Ledger::Add add) {
    votes_.table().select(
        shard, [](const Vote&) { return true; },
        [&](const auto& flow, const Vote& vote) { add(votes_.listed(flow.unpack(), vote)); });
  });
}

// Null unless the membership has the seat's present tenure, of which a peer may have told us first.
const Seating* VoteLog::seating(ShardId shard) const {
  const Seating& seating = *node_.peers.membership()->sites[node_.self.site].seating;
  const bool is_known = shard < std::min(seating.lines.size(), seating.earlier_lines.size()) &&
                        seating.seats[shard] == seats_.config(shard).seats[node_.self.site];
  return is_known ? &seating : nullptr;
}

// Each process that has this ledger either writes its votes there, or sets the chain aside or drops it.
bool VoteLog::can_recall(ShardId shard) const {
  const Revision written_in = ledger_.tenure(shard);
  const Seating* known = written_in != Revision::kNone ? seating(shard) : nullptr;
  return known != nullptr && known->lines[shard].ledger == ledger_.id() &&
         known->lines[shard].since <= written_in && written_in < tenure(shard);
}

std::span<const Line> VoteLog::lines_to_ask(ShardId shard) const {
  const Seating* known = seating(shard);
  if (known == nullptr) return {};
  const Line& own = known->lines[shard];
  if (can_recall(shard)) return {&own, 1};
  const bool is_first = own.ledger == 0 || own.since == tenure(shard);
  if (!is_first && !(own.ledger == ledger_.id() && gave_none(shard, own.since))) return {};
  return known->earlier_lines[shard];
}

NodeId VoteLog::keeper_of(const Line& line) const {
  for (const ForwarderRecord& forwarder : *node_.peers.membership()->sites[node_.self.site].forwarders) {
    if (forwarder.ledger == line.ledger && node_.peers.alive(forwarder.node.id)) return forwarder.node.id;
  }
  return NodeId::kNone;
}

// Only a vote's last record counts, since a merge never takes back what an earlier one has said.
bool VoteLog::read(ShardId shard, absl::FunctionRef<bool(const msg::Listed&)> wanted,
                   std::vector<msg::Listed>& votes) {
  size_t records = 1;
  std::vector<std::optional<msg::Listed>> found;
  absl::flat_hash_map<std::pair<Flow, NodeId>, size_t> places;
  const bool is_whole = ledger_.read(shard, [&](const msg::Listed& vote, bool is_released) {
    ++records;
    if (!wanted(vote)) return;
    const auto [place, is_new] = places.try_emplace({vote.flow, vote.route.host}, found.size());
    if (is_new) found.emplace_back();
    found[place->second] = is_released ? std::nullopt : std::optional(vote);
  });
  allowance_.spend(node_.now(), node_.load.weigh(records));
  if (!is_whole) {
    ledger_.drop(shard);
    return false;
  }
  for (std::optional<msg::Listed>& vote : found) {
    if (vote) give_to_a_lapsed_host(votes.emplace_back(std::move(*vote)));
  }
  return true;
}

// 0.4.0 forgot hosts whose clients still sent, and etcd may have had no room to name them all. While it names
// any, that one answers for the others' UDP votes.
void VoteLog::give_to_a_lapsed_host(msg::Listed& vote) const {
  if (vote.flow.is_tcp() || !node_.peers.forgotten(vote.route.host)) return;
  const std::vector<Retirement>& retired = node_.peers.membership()->retired;
  const auto lapsed = std::ranges::find_if(retired, &Retirement::has_lapsed);
  if (lapsed != retired.end()) vote.route = {lapsed->host};
}

bool VoteLog::recall(ShardId shard, const absl::flat_hash_set<NodeId>& hosts) {
  std::vector<msg::Listed> found;
  const auto is_wanted = [&](const msg::Listed& vote) {
    return hosts.contains(vote.route.host) || (!vote.flow.is_tcp() && node_.peers.forgotten(vote.route.host));
  };
  if (!allowance_.open(node_.now()) || !read(shard, is_wanted, found)) return false;
  for (const msg::Listed& vote : found) {
    const Key key = node_.hasher.key(vote.flow);
    votes_.merge(key, vote);
    recalled_(key);
  }
  return true;
}

bool VoteLog::lend(ShardId shard, std::vector<msg::Listed>& votes) {
  return ledger_.tenure(shard) != Revision::kNone &&
         read(shard, [](const msg::Listed&) { return true; }, votes);
}

// Others have had the seat, and none of them will ask for the chain.
bool VoteLog::is_of_no_use(ShardId shard) const {
  const Seating* known = seating(shard);
  if (known == nullptr || known->lines[shard].ledger == ledger_.id()) return false;
  return std::ranges::count(known->earlier_lines[shard], ledger_.id(), &Line::ledger) == 0 ||
         has_caught_up(node_.peers, node_.self.site, known->seats[shard]);
}

// Writes again the chains for which there was no room, and frees those that are of no use.
void VoteLog::tick() {
  if (ledger_.id() == 0 || !timer_.due(node_.now())) return;
  for (size_t step = 0; step < kShardsTendedAtOnce; ++step) {
    const auto shard = static_cast<ShardId>(tended_++ % follows_votes_.size());
    const bool is_kept = ledger_.tenure(shard) != Revision::kNone;
    if (follows_votes_[shard] != 0) {
      if (!is_kept) rewrite(shard);
    } else if ((is_kept || ledger_.has_records(shard)) && is_of_no_use(shard)) {
      ledger_.drop(shard);
    }
  }
}

// A successor that voted without the ledger would leave it looking whole.
void VoteLog::serialize(Archive& archive) {
  uint64_t id = ledger_.id();
  archive(id, follows_votes_);
  Archive::require(id == ledger_.id() && follows_votes_.size() == node_.settings.shards);
}

}  // namespace ff
