#include "fabric/tables/ledger.h"

#include <absl/container/flat_hash_map.h>

#include <atomic>

#include "fabric/tables/seen_isns.h"
#include "table/shared_slots.h"

namespace ff {
namespace {

// A block begins with the number of the next one in the ring. Nothing begins in its last bytes, so that
// whatever begins in it fits.
constexpr size_t kBlockBytes = 4096;
constexpr uint32_t kBlockWords = kBlockBytes / 4;
constexpr size_t kBlockLimit = kBlockBytes - LedgerRecords<16>::kLongest - 2 * sizeof(uint32_t);
constexpr uint32_t kMostBlocks = 1U << 21;

// So many bytes are copied for each byte of changes. The ring is then a third larger than the copies alone.
constexpr int64_t kCopiedForAByte = 3;
constexpr int64_t kLeastCopyBytes = 1024;  // A smaller copy takes about as long.
constexpr size_t kShortestChangeBytes = 16;

// Before every tenure. Only blank or damaged memory has kNone.
constexpr Revision kNeverVoted{1};

uint32_t add_to_sum(uint32_t sum, const uint8_t* from, const uint8_t* to) {
  if (from == to) return sum;
  return static_cast<uint32_t>(XXH3_64bits_withSeed(from, static_cast<size_t>(to - from), sum));
}

// In one store, after all that it makes valid.
template <typename T>
void commit(T& word, T value) {
  order_stores();
  std::atomic_ref(word).store(value, std::memory_order_relaxed);
  order_stores();
}

// Only a vote's last record counts, since a merge never takes back what an earlier one has said.
class LastRecords {
 public:
  void add(const Flow& flow, const Vote& vote, VoteEvent event) {
    if (event == VoteEvent::kBuried)
      return votes_.push_back({.flow = flow,
                               .route = {vote.host},
                               .isn = vote.isn,
                               .lasts_s = static_cast<uint8_t>(vote.server_isn)});
    absl::InlinedVector<uint32_t, 2>& places = places_[flow];
    for (const uint32_t place : places) {
      if (event == VoteEvent::kFirst) votes_[place].route = {};
    }
    const auto* own =
        std::ranges::find(places, NodeId{vote.host}, [&](uint32_t at) { return votes_[at].route.host; });
    if (own == places.end()) {
      own = &places.emplace_back(votes_.size());
      votes_.push_back({flow, {vote.host}});
    }
    msg::Listed& kept = votes_[*own];
    if (event == VoteEvent::kGone) {
      kept.route = {};
    } else if (event == VoteEvent::kEarlierIsn && kept.earlier_isns.size() < SeenIsns::kMostForATuple) {
      if (std::ranges::count(kept.earlier_isns, uint32_t{vote.isn}) == 0)
        kept.earlier_isns.push_back(uint32_t{vote.isn});
    } else if (event == VoteEvent::kEarlierIsn || event == VoteEvent::kAnyIsn) {
      kept.any_isn = true;
    } else {
      vote.describe(kept);
    }
  }

  std::vector<msg::Listed> take() {
    std::erase_if(votes_, [](const msg::Listed& vote) { return vote.route.host == NodeId::kNone; });
    return std::move(votes_);
  }

 private:
  std::vector<msg::Listed> votes_;
  absl::flat_hash_map<Flow, absl::InlinedVector<uint32_t, 2>> places_;
};

}  // namespace

Ledger::Ledger(LedgerMemory* memory, uint32_t shards)
    : memory_(memory), fixed_bytes_(sizeof(Head) + shards * (sizeof(Chain) + sizeof(Newest))) {
  if (memory_ != nullptr && !memory_->reserve(fixed_bytes_)) memory_ = nullptr;
  if (memory_ == nullptr) return;
  head_ = reinterpret_cast<Head*>(memory_->start());
  chains_ = {reinterpret_cast<Chain*>(head_ + 1), shards};
  newest_ = reinterpret_cast<Newest*>(chains_.data() + shards);
  blocks_ = memory_->start() + fixed_bytes_;
}

size_t Ledger::bytes() const { return memory_ != nullptr ? fixed_bytes_ + head_->blocks * kBlockBytes : 0; }

uint32_t Ledger::block_of(const uint8_t* at) const {
  return static_cast<uint32_t>(static_cast<size_t>(at - blocks_) / kBlockBytes);
}

uint8_t* Ledger::limit_of(const uint8_t* at) const {
  return blocks_ + block_of(at) * kBlockBytes + kBlockLimit;
}

uint32_t& Ledger::successor(uint32_t block) const {
  return *reinterpret_cast<uint32_t*>(blocks_ + block * kBlockBytes);
}

// Null for a place that no process can have written.
uint8_t* Ledger::find(Place place) const {
  const size_t block = place / kBlockWords;
  const bool exists = place % kBlockWords != 0 && block < std::min(head_->blocks, kMostBlocks) &&
                      memory_->reserve(fixed_bytes_ + (block + 1) * kBlockBytes);
  return exists ? blocks_ + size_t{place} * 4 : nullptr;
}

// The ledger is blank, or damaged.
uint8_t* Ledger::begin_ring() {
  if (!memory_->reserve(fixed_bytes_ + kBlockBytes)) return nullptr;
  for (size_t shard = 0; shard < chains_.size(); ++shard) drop(static_cast<ShardId>(shard));
  successor(0) = 0;
  head_->blocks = 1;
  commit(head_->end, Place{1});
  return find(head_->end);
}

// Where the record after `at` goes, or null. If the ring's next block is in use, a new one goes in before it.
uint8_t* Ledger::make_room(uint8_t* at, const uint8_t* unsealed) {
  if (at == nullptr || at < limit_of(at)) [[likely]]
    return at;
  const std::optional<ShardId> last = oldest();
  const uint64_t tail = last ? chains_[*last].age % kMostBlocks : block_of(unsealed);
  uint32_t& next = successor(block_of(at));
  if (next >= head_->blocks) next = static_cast<uint32_t>(tail);  // It has been damaged.
  if (next == tail) {
    const uint32_t fresh = head_->blocks;
    if (fresh >= kMostBlocks || !memory_->reserve(fixed_bytes_ + (fresh + 1) * kBlockBytes)) return nullptr;
    successor(fresh) = next;
    commit(head_->blocks, fresh + 1);
    commit(next, fresh);
  }
  return find(next * kBlockWords + 1);
}

std::optional<ShardId> Ledger::oldest() {
  if (memory_ == nullptr) return std::nullopt;
  if (std::exchange(copies_known_, head_->copies) != head_->copies) {  // A predecessor has written them.
    by_age_.clear();
    for (size_t shard = 0; shard < chains_.size(); ++shard) by_age_.emplace_back(chains_[shard].age, shard);
    std::ranges::sort(by_age_);
  }
  for (; !by_age_.empty(); by_age_.pop_front()) {
    const auto [age, shard] = by_age_.front();
    if (chains_[shard].age == age && tenure(shard) != Revision::kNone) return shard;
  }
  owed_bytes_ = 0;
  return std::nullopt;
}

void Ledger::note_voting(ShardId shard, Revision tenure) {
  if (memory_ == nullptr || tenure <= chains_[shard].voted_in) return;
  if (head_->voted_in == Revision::kNone) {
    for (Chain& chain : chains_) chain.voted_in = std::max(chain.voted_in, kNeverVoted);
  }
  commit(head_->voted_in, std::max(head_->voted_in, tenure));
  chains_[shard].voted_in = tenure;
  memory_->on_written();
}

bool Ledger::has_no_votes_since(ShardId shard, Revision since) const {
  if (memory_ == nullptr) return false;
  const Revision own = chains_[shard].voted_in;
  return (own != Revision::kNone ? own : head_->voted_in) < since && memory_->reserve(fixed_bytes_);
}

void Ledger::Copy::add(const Flow& flow, const Vote& vote, VoteEvent event) {
  flow.is_v4() ? add(PackedFlow<4>::of(flow), vote, event) : add(PackedFlow<16>::of(flow), vote, event);
}

bool Ledger::Copy::go_on() {
  sum_ = add_to_sum(sum_, summed_to_, at_);
  ledger_.copied_bytes_ += at_ - summed_to_;
  summed_to_ = at_ = ledger_.make_room(at_, first_);
  limit_ = at_ != nullptr ? ledger_.limit_of(at_) : nullptr;
  if (at_ != nullptr) prefetch_lines(at_, static_cast<size_t>(limit_ - at_) / 64);
  return at_ != nullptr;
}

std::optional<size_t> Ledger::try_rewrite(ShardId shard, Revision tenure, List list) {
  uint8_t* end = find(head_->end);
  if (end == nullptr) end = begin_ring();
  copied_bytes_ = 0;
  Copy copy(*this, shard, make_room(end, end));
  if (copy.go_on()) list(copy);
  if (!copy.go_on()) return std::nullopt;
  const Place seal = place_of(copy.at_);
  uint8_t* link = blocks_ + size_t{seal} * 4;
  *reinterpret_cast<Seal*>(link) = {0, place_of(copy.first_), copy.records_};
  commit(head_->end, static_cast<Place>(seal + sizeof(Seal) / 4));
  copies_known_ = ++head_->copies;

  Chain& chain = chains_[shard];
  // In this order: the old age only keeps more of the ring than the new copy needs.
  commit(newest_[shard], {seal, add_to_sum(copy.sum_, link, link + sizeof(Seal))});
  commit(chain.age, head_->copies * kMostBlocks + block_of(copy.first_));
  commit(chain.tenure, tenure);
  by_age_.emplace_back(chain.age, shard);
  memory_->on_written();
  return copy.records_;
}

size_t Ledger::rewrite(ShardId shard, Revision tenure, List list) {
  if (memory_ == nullptr) return 0;
  const bool is_its_turn = oldest() == shard;
  const bool leaves_a_hole = !is_its_turn && chains_[shard].tenure != Revision::kNone;
  std::optional<size_t> records = try_rewrite(shard, tenure, list);
  if (!records) {
    drop(shard);
    if (is_its_turn) records = try_rewrite(shard, tenure, list);  // That has freed its own room.
  }
  const int64_t bytes = records ? copied_bytes_ : 0;
  // A copy that was not owed earns nothing for later, or the ring would grow until that had been used up.
  if (is_its_turn) owed_bytes_ = std::max<int64_t>(owed_bytes_, 0) - std::max(bytes, kLeastCopyBytes);
  if (leaves_a_hole) owed_bytes_ += kCopiedForAByte * bytes;
  return records.value_or(0);
}

void Ledger::append(const Key& key, const Vote& vote, VoteEvent event) {
  if (memory_ == nullptr || newest_[key.shard].link == 0) return;
  Newest& newest = newest_[key.shard];
  uint8_t* end = find(head_->end);
  uint8_t* link = make_room(end, end);
  if (link == nullptr) [[unlikely]] {
    owed_bytes_ = 1;  // Or the other shards would follow it.
    return drop(key.shard);
  }
  prefetch_lines(link + 256, 1);
  *reinterpret_cast<Place*>(link) = newest.link;
  end = key.flow.is_v4()
            ? LedgerRecords<4>().write(link + sizeof(Place), PackedFlow<4>::of(key.flow), vote, event)
            : LedgerRecords<16>().write(link + sizeof(Place), PackedFlow<16>::of(key.flow), vote, event);
  commit(head_->end, place_of(end));
  commit(newest, {place_of(link), add_to_sum(newest.sum, link, end)});
  owed_bytes_ += kCopiedForAByte * (end - link);
  memory_->on_written();
}

void Ledger::drop(ShardId shard) {
  if (memory_ == nullptr) return;
  commit(chains_[shard].tenure, Revision::kNone);
  commit(newest_[shard], {});
  memory_->on_written();
}

// Oldest first. False if the chain is gone or damaged.
bool Ledger::replay(ShardId shard, auto&& visit) const {
  if (tenure(shard) == Revision::kNone || !memory_->reserve(fixed_bytes_)) return false;
  const bool matches = follow(shard, visit) == newest_[shard].sum;
  if (!matches) memory_->on_damaged();
  return matches;
}

// Returns the sum of what it has read, or nothing if a link leads nowhere.
std::optional<uint32_t> Ledger::follow(ShardId shard, auto&& visit) const {
  const auto older = [](const uint8_t* link) { return *reinterpret_cast<const Place*>(link); };
  std::vector<const uint8_t*> changes;
  const uint8_t* link = find(newest_[shard].link);
  for (; link != nullptr && older(link) != 0; link = find(older(link))) {
    if (link >= limit_of(link) || changes.size() * kShortestChangeBytes > head_->blocks * kBlockBytes)
      return std::nullopt;
    changes.push_back(link);
  }
  if (link == nullptr || link > limit_of(link)) return std::nullopt;

  std::pair<LedgerRecords<4>, LedgerRecords<16>> runs;
  const auto read_one = [&](const uint8_t* at) {
    return (*at & LedgerRecords<16>::kIpv6) == 0 ? runs.first.read(at, visit) : runs.second.read(at, visit);
  };
  const Seal seal = *reinterpret_cast<const Seal*>(link);
  if (seal.records > size_t{head_->blocks} * kBlockWords) return std::nullopt;
  const uint8_t* at = find(seal.first);
  const uint8_t* summed_to = at;
  uint32_t sum = shard;
  for (uint32_t left = seal.records; left > 0; --left) {
    if (at != nullptr && at >= limit_of(at)) {
      sum = add_to_sum(sum, summed_to, at);
      summed_to = at = find(successor(block_of(at)) * kBlockWords + 1);
    }
    if (at == nullptr) return std::nullopt;
    at = read_one(at);
  }
  sum = add_to_sum(add_to_sum(sum, summed_to, at), link, link + sizeof(Seal));
  for (; !changes.empty(); changes.pop_back())
    sum = add_to_sum(sum, changes.back(), read_one(changes.back() + sizeof(Place)));
  return sum;
}

size_t Ledger::move_up(ShardId shard) {
  std::vector<std::tuple<Flow, Vote, VoteEvent>> records;
  if (!replay(shard, [&](const auto& flow, const Vote& vote, VoteEvent event) {
        records.emplace_back(flow.unpack(), vote, event);
      })) {
    drop(shard);
    return 0;
  }
  return rewrite(shard, tenure(shard), [&](Copy& copy) {
    for (const auto& [flow, vote, event] : records) copy.add(flow, vote, event);
  });
}

bool Ledger::is_whole(ShardId shard) const {
  return replay(shard, [](const auto&, const Vote&, VoteEvent) {});
}

std::optional<std::vector<msg::Listed>> Ledger::read(ShardId shard) const {
  LastRecords last;
  const bool has_all = replay(shard, [&](const auto& flow, const Vote& vote, VoteEvent event) {
    last.add(flow.unpack(), vote, event);
  });
  return has_all ? std::optional(last.take()) : std::nullopt;
}

}  // namespace ff
