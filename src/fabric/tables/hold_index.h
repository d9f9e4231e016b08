// Every packet needs its tuple's hold, and each load on the way there misses the cache. The hold has the
// tuple, so the index keeps only 32 bits of its hash and the record's number. That is one line to load, from
// an array that is a tenth of the holds' size.
#pragma once

#include <vector>

#include "table/key.h"
#include "table/prefetch.h"

namespace ff {

class HoldIndex {
 public:
  static constexpr uint32_t kNone = UINT32_MAX;

  explicit HoldIndex(uint32_t shards) : shard_mask_(shards - 1), parts_(shards) {}

  size_t size() const { return size_; }
  void prefetch(uint64_t hash) const {
    const Entry* first = start_of(order_of(hash));
    prefetch_lines(first, 1);
    prefetch_lines(first + kAtOnce, 1);
  }
  // The first record with those bits of the hash that `accept`s, or kNone.
  template <typename Accept>
  uint32_t find(uint64_t hash, Accept&& accept) const {
    const Order order = order_of(hash);
    for (const Entry* entry = seek(order); entry->rank == order.rank && !entry->is_free(); ++entry) {
      if (accept(entry->record)) return entry->record;
    }
    return kNone;
  }
  // The first record of the bucket that `accept`s, or kNone.
  template <typename Accept>
  uint32_t find_in(ShardId bucket, Accept&& accept) const {
    for (const Entry& entry : parts_[bucket].entries) {
      if (!entry.is_free() && accept(entry.record)) return entry.record;
    }
    return kNone;
  }
  void add(uint64_t hash, uint32_t record);
  void erase(uint64_t hash, uint32_t record);
  void reserve(size_t entries);

 private:
  static constexpr size_t kAtOnce = 3;  // So many entries are passed without a branch.

  struct Entry {
    uint32_t rank = UINT32_MAX;
    uint32_t record = kNone;

    bool is_free() const { return record == kNone; }
  };
  // One bucket, since with fewer copies than sites a host has the tuples of only some. Parts grow one at a
  // time, so that no packet waits long for that. The entries are sorted by rank, each at or after the slot
  // that its rank suggests, and end with more than kAtOnce free ones.
  struct Part {
    std::vector<Entry> entries{kAtOnce + 1};
    uint32_t slots = 0;
    uint32_t size = 0;
  };
  struct Order {
    uint32_t part;
    uint32_t rank;
  };

  Order order_of(uint64_t hash) const {
    return {static_cast<uint32_t>(hash >> 32) & shard_mask_, static_cast<uint32_t>(hash)};
  }
  static size_t slot_of(uint32_t rank, uint32_t slots) { return uint64_t{rank} * slots >> 32; }
  const Entry* start_of(Order order) const {
    const Part& part = parts_[order.part];
    return &part.entries[slot_of(order.rank, part.slots)];
  }
  // The first entry that is free, or has no lower rank.
  const Entry* seek(Order order) const {
    const Entry* entry = start_of(order);
    size_t lower = 0;
    for (size_t at = 0; at < kAtOnce; ++at) lower += entry[at].rank < order.rank ? 1 : 0;
    for (entry += lower; entry->rank < order.rank;) ++entry;
    return entry;
  }
  static void resize(Part& part, size_t entries);

  uint32_t shard_mask_;
  std::vector<Part> parts_;
  size_t size_ = 0;
};

}  // namespace ff
