#include "fabric/tables/vote_log.h"

#include "fabric/tables/pages.h"

namespace ff {
namespace {

constexpr int64_t kRecordsPerSecond = 2'000'000;
constexpr int64_t kRecordsPerTurn = kRecordsPerSecond / 50;  // A rebuild has a turn every 20 ms.
constexpr size_t kShardsTendedAtOnce = 8;
constexpr size_t kRecordsClearedAtOnce = 4096;
constexpr size_t kRecordsLikeAChain = 16;  // In the time that they take.

}  // namespace

VoteLog::VoteLog(Node& node, const Seats& seats, Votes& votes, LedgerMemory* memory)
    : node_(node),
      seats_(seats),
      votes_(votes),
      ledger_(memory, node.settings.shards),
      follows_votes_(node.settings.shards),
      allowance_(kRecordsPerSecond, kRecordsPerTurn) {
  if (ledger_.id() != 0) votes_.set_observer(std::bind_front(&VoteLog::on_change, this));
}

void VoteLog::on_caught_up(ShardId shard) {
  follows_votes_[shard] = 1;
  ledger_.note_voting(shard, tenure(shard));
  rewrite(shard);
  while (ledger_.is_long()) rewrite_oldest();
  stale_chains_ = follows_votes_.size();
}

void VoteLog::on_voting_early(ShardId shard) {
  ledger_.note_voting(shard, tenure(shard));
  ledger_.drop(shard);
}

void VoteLog::on_change(const Key& key, const Vote& vote, VoteEvent event) {
  if (event == VoteEvent::kEnding) {
    stale_chains_ = follows_votes_.size();
  } else if (follows_votes_[key.shard] != 0) {
    ledger_.append(key, vote, event);
    if (ledger_.is_long()) rewrite_oldest();
  }
}

size_t VoteLog::rewrite(ShardId shard) {
  return ledger_.rewrite(shard, tenure(shard), [&](Ledger::Copy& copy) {
    const auto add = [&](const auto&... record) { copy.add(record...); };
    votes_.retell(shard, add);
    votes_.tombstones(shard).each(node_.now(), add);
  });
}

size_t VoteLog::rewrite_oldest() {
  if (stale_chains_ > 0) --stale_chains_;
  const std::optional<ShardId> shard = ledger_.oldest();
  if (!shard) return 0;
  return follows_votes_[*shard] != 0 ? rewrite(*shard) : ledger_.move_up(*shard);
}

// Null unless the membership has the seat's present tenure, of which a peer may have told us first.
const Seating* VoteLog::seating(ShardId shard) const {
  const Seating& seating = *node_.peers.membership()->sites[node_.self.site].seating;
  const bool is_known = shard < std::min(seating.lines.size(), seating.earlier_lines.size()) &&
                        seating.seats[shard] == seats_.config(shard).seats[node_.self.site];
  return is_known ? &seating : nullptr;
}

// Each process that has this ledger either writes its votes there, or drops the chain.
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

bool VoteLog::read(ShardId shard, absl::FunctionRef<bool(const msg::Listed&)> wanted,
                   std::vector<msg::Listed>& votes) {
  std::optional<std::vector<msg::Listed>> found = ledger_.read(shard);
  if (!found) {
    ledger_.drop(shard);
    return false;
  }
  allowance_.spend(node_.now(), node_.load.weigh(found->size() + 1));
  for (msg::Listed& vote : *found) {
    if (wanted(vote)) votes.push_back(std::move(vote));
  }
  return true;
}

bool VoteLog::recall(ShardId shard, const absl::flat_hash_set<NodeId>& hosts) {
  std::vector<msg::Listed> found;
  const auto is_wanted = [&](const msg::Listed& vote) { return hosts.contains(vote.route.host); };
  if (!allowance_.open(node_.now()) || !read(shard, is_wanted, found)) return false;
  for (const msg::Listed& vote : found) votes_.merge(key_of(node_.hasher, shard, vote), vote);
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

// The ends of TCP connections have no records, and only a rewrite takes their votes out. With few openings,
// nothing else would bring one about.
void VoteLog::clear_out() {
  const std::optional<ShardId> first = ledger_.oldest();
  for (size_t records = 0; stale_chains_ > 0 && records < kRecordsClearedAtOnce;) {
    records += rewrite_oldest() + kRecordsLikeAChain;
    if (ledger_.oldest() == first) stale_chains_ = 0;
  }
}

// Writes again the chains for which there was no room or whose tenure is over, and frees those that are of no
// use.
void VoteLog::tick() {
  if (ledger_.id() == 0 || !timer_.due(node_.now())) return;
  for (size_t step = 0; step < kShardsTendedAtOnce; ++step) {
    const auto shard = static_cast<ShardId>(tended_++ % follows_votes_.size());
    if (follows_votes_[shard] != 0) {
      if (ledger_.tenure(shard) != tenure(shard)) rewrite(shard);
    } else if (ledger_.tenure(shard) != Revision::kNone && is_of_no_use(shard)) {
      ledger_.drop(shard);
    }
  }
  clear_out();
}

// A successor that voted without the ledger would leave it looking whole.
void VoteLog::serialize(Archive& archive) {
  uint64_t id = ledger_.id();
  archive(id, follows_votes_);
  Archive::require(id == ledger_.id() && follows_votes_.size() == node_.settings.shards);
}

}  // namespace ff
