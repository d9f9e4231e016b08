// A table from 5-tuples to small packed values, kept by shard or by bucket. A pointer into it lasts until
// the next change.
#pragma once

#include <vector>

#include "table/buckets.h"
#include "table/key.h"
#include "table/slots.h"

namespace ff {

enum class KeptBy : uint8_t { kShard, kBucket };

// The less full it may get, the shorter its searches. A `Value` with `kInBuckets` is kept in Buckets and
// not in Slots. That takes less memory and erases faster, but needs one more step of prefetching.
template <typename Value, uint32_t kFullestPercent = 80, KeptBy kKeptBy = KeptBy::kShard>
class FlowTable {
 public:
  explicit FlowTable(const Hasher& hasher)
      : seed_(hasher.seed()), v4_(hasher.shards()), v6_(hasher.shards()) {}

  size_t size() const { return size_; }
  size_t size(ShardId shard) const { return v4_[shard].size() + v6_[shard].size(); }
  size_t bytes() const {
    size_t total = 0;
    for (size_t shard = 0; shard < v4_.size(); ++shard) total += v4_[shard].bytes() + v6_[shard].bytes();
    return total;
  }

  Spot spot_of(const Key& key) const {
    return {key.position(), kKeptBy == KeptBy::kShard ? key.shard : bucket_of(key.hash, v4_.size()),
            key.flow.is_v4()};
  }
  // What prefetch() has to read.
  void prefetch_shard(Spot spot) const {
    spot.v4 ? prefetch_lines(&v4_[spot.shard], 1) : prefetch_lines(&v6_[spot.shard], 1);
  }
  // Two lines usually reach a tuple's entry. To find that it has no other takes more.
  void prefetch(Spot spot, size_t lines = 2) const {
    spot.v4 ? v4_[spot.shard].prefetch(spot.position, lines) : v6_[spot.shard].prefetch(spot.position, lines);
  }

  // That step. It reads what prefetch() has loaded.
  void prefetch_entry(Spot spot) const {
    spot.v4 ? v4_[spot.shard].prefetch_entry(spot.position) : v6_[spot.shard].prefetch_entry(spot.position);
  }

  template <typename Accept>
  Value* find(const Key& key, Accept&& accept) const {
    return with_slots(*this, key, [&](auto& slots, const auto& flow) {
      auto* entry = slots.find(flow, key.position(), accept);
      return entry != nullptr ? &entry->value : nullptr;
    });
  }
  Value* find(const Key& key) const {
    return find(key, [](const Value&) { return true; });
  }

  template <typename Visit>
  void each(const Key& key, Visit&& visit) const {
    find(key, [&](Value& value) {
      visit(value);
      return false;
    });
  }

  // Adds an entry beside any that the tuple has.
  Value& add(const Key& key, const Value& value) {
    if (++size_ >= next_growth_size_) grow_next_shard();
    return *with_slots(*this, key, [&](auto& slots, const auto& flow) {
      return &slots.add(flow, key.position(), value, seed_);
    });
  }

  // Makes room for `more` entries in the tuple's shard and family.
  void reserve(const Key& key, size_t more) {
    with_slots(*this, key, [&](auto& slots, const auto&) { slots.reserve(more, seed_); });
  }

  // Erases the tuple's first entry that `accept`s.
  template <typename Accept>
  void erase(const Key& key, Accept&& accept) {
    with_slots(*this, key, [&](auto& slots, const auto& flow) {
      if (auto* entry = slots.find(flow, key.position(), accept)) {
        slots.erase(entry, seed_);
        --size_;
      }
    });
  }

  // Calls `keep(packed_flow, value)` once for each entry of a shard, and erases those that it refuses.
  template <typename Keep>
  void sweep(ShardId shard, Keep&& keep) {
    size_ -= size(shard);
    v4_[shard].sweep(seed_, keep);
    v6_[shard].sweep(seed_, keep);
    size_ += size(shard);
    // A table that has shrunk takes turns again as it refills.
    next_growth_size_ = std::min(next_growth_size_, size_ + size_ / kLapDivisor);
  }

  template <typename Visit>
  void scan(ShardId shard, Visit&& visit) {
    sweep(shard, [&](const auto& flow, Value& value) {
      visit(flow, value);
      return true;
    });
  }

  // Calls `visit(packed_flow, value)` for the values that are `wanted`. If few are, it is quicker than
  // scan().
  template <typename Wanted, typename Visit>
  void select(ShardId shard, Wanted&& wanted, Visit&& visit) const {
    v4_[shard].select(wanted, visit);
    v6_[shard].select(wanted, visit);
  }

  void clear(ShardId shard) {
    size_ -= size(shard);
    v4_[shard] = {};
    v6_[shard] = {};
  }

 private:
  static constexpr bool kInBuckets = requires { Value::kInBuckets; };
  template <size_t kAddressBytes>
  using Shard = std::conditional_t<kInBuckets, Buckets<PackedFlow<kAddressBytes>, Value>,
                                   Slots<PackedFlow<kAddressBytes>, Value, kFullestPercent>>;
  static constexpr size_t kLapDivisor = Shard<4>::kLapDivisor;

  // Shards fill in step. Left to grow when full, they would all do so at once and in no order, and leave
  // holes in the heap too small for each other. In turn, each one's old array joins the hole that the last
  // one left.
  void grow_next_shard() {
    next_growth_size_ = size_ + size_ / (kLapDivisor * v4_.size());
    growing_shard_ = (growing_shard_ + 1) % v4_.size();
    v4_[growing_shard_].restore_spare_room(seed_);
    v6_[growing_shard_].restore_spare_room(seed_);
  }

  static auto with_slots(auto& table, const Key& key, auto&& use) {
    const Spot spot = table.spot_of(key);
    if (spot.v4) return use(table.v4_[spot.shard], PackedFlow<4>::of(key.flow));
    return use(table.v6_[spot.shard], PackedFlow<16>::of(key.flow));
  }

  uint64_t seed_;
  std::vector<Shard<4>> v4_;
  std::vector<Shard<16>> v6_;
  size_t size_ = 0;
  size_t next_growth_size_ = 0;
  size_t growing_shard_ = 0;
};

}  // namespace ff
