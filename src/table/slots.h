// One shard's entries of one address family: linear probing, with no tombstones. A tuple may have several
// entries. Shards resize one at a time, so no resize is large enough to delay a packet.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>

#include "table/array.h"
#include "table/prefetch.h"

namespace ff {

template <typename Packed, typename Value, uint32_t kFullestPercent>
class Slots {
 public:
  struct [[gnu::packed]] Entry {
    Packed flow;
    Value value;
  };
  static_assert(alignof(Value) == 1, "values are packed");
  // A lap of the shards takes a seventh more entries, so few use up their spare fifth before their turn.
  static constexpr size_t kLapDivisor = 7;

  size_t size() const { return size_; }
  size_t bytes() const { return capacity() * sizeof(Entry); }

  void prefetch(uint32_t position, size_t lines) const {
    if (capacity() > 0) prefetch_lines(&entries_[ideal(position)], lines);
  }

  // The first entry of `flow` that `accept`s.
  template <typename Accept>
  Entry* find(const Packed& flow, uint32_t position, Accept&& accept) const {
    if (size_ == 0) return nullptr;
    for (uint32_t at = ideal(position); !entries_[at].flow.empty(); at = next(at)) {
      if (entries_[at].flow == flow && accept(entries_[at].value)) return &entries_[at];
    }
    return nullptr;
  }

  void reserve(size_t more, uint64_t seed) {
    if ((size_ + more) * 100 > capacity() * size_t{kFullestPercent}) resize(size_ + more, seed);
  }

  void restore_spare_room(uint64_t seed) {
    if (capacity_for(size_) > capacity()) resize(size_, seed);
  }

  Value& add(const Packed& flow, uint32_t position, const Value& value, uint64_t seed) {
    reserve(1, seed);
    ++size_;
    return place({flow, value}, position).value;
  }

  // Later entries move back to close the gap.
  void erase(Entry* entry, uint64_t seed) {
    auto gap = static_cast<uint32_t>(entry - entries_.data());
    for (uint32_t at = next(gap); !entries_[at].flow.empty(); at = next(at)) {
      const uint32_t wanted = ideal(static_cast<uint32_t>(entries_[at].flow.hash(seed)));
      if (distance(wanted, at) < distance(gap, at)) continue;
      entries_[gap] = entries_[at];
      gap = at;
    }
    entries_[gap] = Entry{};
    --size_;
  }

  // Calls `keep` once for each entry, erases those that it refuses, and gives back spare memory.
  template <typename Keep>
  void sweep(uint64_t seed, Keep&& keep) {
    if (size_ > 0) {
      // Entries never move past an empty slot, so a lap from one meets each entry once.
      uint32_t start = 0;
      while (!entries_[start].flow.empty()) ++start;
      for (uint32_t at = next(start); at != start;) {
        Entry& entry = entries_[at];
        if (entry.flow.empty() || keep(entry.flow, entry.value)) {
          at = next(at);
        } else {
          erase(&entry, seed);
        }
      }
    }
    if (size_ == 0) {
      *this = Slots{};
    } else if (capacity() > kMinCapacity && size_ * 4 < capacity()) {
      resize(size_ + 1, seed);
    } else {
      entries_.settle();
    }
  }

  // `wanted` sees the empty slots too, so a search for few entries has no branch that is hard to predict.
  template <typename Wanted, typename Visit>
  void select(Wanted&& wanted, Visit&& visit) const {
    for (const Entry& entry : std::span(entries_.data(), capacity())) {
      if (wanted(entry.value) && !entry.flow.empty()) visit(entry.flow, entry.value);
    }
  }

 private:
  static constexpr uint32_t kMinCapacity = 8;

  // With room for a fifth more.
  static uint32_t capacity_for(size_t entries) {
    return static_cast<uint32_t>(entries * 120 / kFullestPercent);
  }

  uint32_t capacity() const { return entries_.size(); }
  uint32_t ideal(uint32_t position) const {
    return static_cast<uint32_t>(uint64_t{position} * capacity() >> 32);
  }
  uint32_t next(uint32_t at) const { return at + 1 == capacity() ? 0 : at + 1; }
  uint32_t distance(uint32_t from, uint32_t to) const {
    return to >= from ? to - from : to + capacity() - from;
  }

  Entry& place(const Entry& entry, uint32_t position) {
    uint32_t at = ideal(position);
    while (!entries_[at].flow.empty()) at = next(at);
    return entries_[at] = entry;
  }

  void resize(size_t entries, uint64_t seed) {
    const auto old =
        std::exchange(entries_, TableArray<Entry>(std::max(kMinCapacity, capacity_for(entries))));
    for (uint32_t at = 0; at < old.size(); ++at) {
      if (!old[at].flow.empty()) place(old[at], static_cast<uint32_t>(old[at].flow.hash(seed)));
    }
  }

  [[no_unique_address]] TableArray<Entry> entries_;  // `size_` fits in its padding.
  uint32_t size_ = 0;
};

}  // namespace ff
