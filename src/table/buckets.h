// Most searches of a home's votes must show that a tuple has no further entry, and every entry is soon erased
// again. Linear probing is slow at both unless a third of its slots stay empty. Here a tuple has two buckets
// of 16 slots, and each slot a byte of its hash, kept apart. A search reads those 32 tags and only the
// entries that match, and an erasure clears a tag. Otherwise this is like Slots.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include "table/array.h"
#include "table/prefetch.h"

namespace ff {

template <typename Packed, typename Value>
class Buckets {
 public:
  struct [[gnu::packed]] Entry {
    Packed flow;
    Value value;
  };
  static_assert(alignof(Value) == 1, "values are packed");
  // Few shards use up their spare seventh while the table grows by a twelfth.
  static constexpr size_t kLapDivisor = 12;

  size_t size() const { return size_; }
  size_t bytes() const { return buckets() * sizeof(Room); }

  void prefetch(uint32_t position, size_t /*lines*/) const {
    if (size_ == 0) return;
    const Choice choice = choose(position);
    prefetch_lines(tags(choice.first), 1);
    prefetch_lines(tags(choice.second), 1);
  }
  // It reads what prefetch() has loaded.
  void prefetch_entry(uint32_t position) const {
    if (size_ == 0) return;
    const Choice choice = choose(position);
    uint32_t slots = matches(choice, choice.tag);
    if (slots == 0) slots = best_free(choice);
    for (; slots != 0; slots &= slots - 1) prefetch_object(entries()[choice.slot(slots)]);
  }

  // The first entry of `flow` that `accept`s.
  template <typename Accept>
  Entry* find(const Packed& flow, uint32_t position, Accept&& accept) const {
    if (size_ == 0) return nullptr;
    const Choice choice = choose(position);
    if (has_strays_) [[unlikely]] {
      for (uint32_t slot = 0; slot < capacity(); ++slot) {
        Entry& entry = entries()[slot];
        if (tags()[slot] == choice.tag && entry.flow == flow && accept(entry.value)) return &entry;
      }
      return nullptr;
    }
    for (uint32_t slots = matches(choice, choice.tag); slots != 0; slots &= slots - 1) {
      Entry& entry = entries()[choice.slot(slots)];
      if (entry.flow == flow && accept(entry.value)) return &entry;
    }
    return nullptr;
  }

  void reserve(size_t more, uint64_t seed) {
    const size_t fullest = has_strays_ ? kGrowsInTurnPercent : kFullestPercent;
    if ((size_ + more) * 100 > capacity() * fullest) resize(size_ + more, seed);
  }

  void restore_spare_room(uint64_t seed) {
    if (size() * 100 > capacity() * kGrowsInTurnPercent) resize(size_, seed);
  }

  Value& add(const Packed& flow, uint32_t position, const Value& value, uint64_t seed) {
    reserve(1, seed);
    Entry& entry = take_slot(position);
    entry.flow = flow;
    return entry.value = value;
  }

  void erase(const Entry* entry, uint64_t /*seed*/) {
    tags()[entry - entries()] = kFree;
    --size_;
  }

  // Calls `keep` once for each entry, erases those that it refuses, and gives back spare memory.
  template <typename Keep>
  void sweep(uint64_t seed, Keep&& keep) {
    each([&](Entry& entry) {
      if (!keep(entry.flow, entry.value)) erase(&entry, seed);
    });
    if (size_ == 0) {
      *this = Buckets{};
    } else if (buckets_for(size_) * 2 < buckets()) {
      resize(size_, seed);
    } else {
      memory_.settle();
    }
  }

  template <typename Wanted, typename Visit>
  void select(Wanted&& wanted, Visit&& visit) const {
    each([&](const Entry& entry) {
      if (wanted(entry.value)) visit(entry.flow, entry.value);
    });
  }

 private:
  static constexpr uint32_t kWidth = 16;
  static constexpr uint32_t kWholeBucket = (1U << kWidth) - 1;
  static constexpr uint8_t kFree = 0;
  static constexpr size_t kResizedPercent = 86;
  static constexpr size_t kGrowsInTurnPercent = 90;
  static constexpr size_t kFullestPercent = 98;

  using Room = std::array<uint8_t, kWidth * (1 + sizeof(Entry))>;  // For a bucket. All the tags come first.

  // A set of its slots has a bit for each, the first bucket's lowest.
  struct Choice {
    uint32_t first;
    uint32_t second;
    uint8_t tag;

    uint32_t slot(uint32_t slots) const {
      const auto bit = static_cast<uint32_t>(std::countr_zero(slots));
      return (first + (second - first) * (bit / kWidth)) * kWidth + bit % kWidth;
    }
  };

  static uint32_t buckets_for(size_t entries) {
    return static_cast<uint32_t>(entries * 100 / kResizedPercent / kWidth + 1);
  }

  uint32_t buckets() const { return memory_.size(); }
  uint32_t capacity() const { return buckets() * kWidth; }
  uint8_t* tags(size_t bucket = 0) const {
    return reinterpret_cast<uint8_t*>(memory_.data()) + bucket * kWidth;
  }
  Entry* entries() const { return reinterpret_cast<Entry*>(tags(buckets())); }

  // Copies of a shard come in the order of positions, and must not crowd into the first buckets.
  uint32_t scatter(uint32_t number) const {
    const uint32_t mixed = number * 0x9e3779b1U;
    return static_cast<uint32_t>(uint64_t{mixed} * buckets() >> 32);
  }
  // Either bucket follows from the other and the tag, so an entry can move without being hashed.
  uint32_t other(uint32_t bucket, uint8_t tag) const {
    const uint32_t difference = scatter(tag) - bucket;
    return std::min(difference, difference + buckets());
  }
  Choice choose(uint32_t position) const {
    const uint8_t tag = std::max<uint8_t>(static_cast<uint8_t>(position), 1);
    const uint32_t first = scatter(position);
    return {first, other(first, tag), tag};
  }

  uint32_t matches(uint32_t bucket, uint8_t tag) const {
#ifdef __SSE2__
    const __m128i all = _mm_loadu_si128(reinterpret_cast<const __m128i*>(tags(bucket)));
    return static_cast<uint32_t>(
        _mm_movemask_epi8(_mm_cmpeq_epi8(all, _mm_set1_epi8(static_cast<char>(tag)))));
#else
    uint32_t slots = 0;
    for (uint32_t slot = 0; slot < kWidth; ++slot) slots |= uint32_t{tags(bucket)[slot] == tag} << slot;
    return slots;
#endif
  }
  uint32_t matches(const Choice& choice, uint8_t tag) const {
    const uint32_t distinct = choice.first != choice.second ? UINT32_MAX : kWholeBucket;
    return (matches(choice.first, tag) | matches(choice.second, tag) << kWidth) & distinct;
  }
  // The lowest free slot of either bucket, which fills them about evenly. The set is empty if both are full.
  uint32_t best_free(const Choice& choice) const {
    const uint32_t free = matches(choice, kFree);
    const uint32_t in_either = free | free >> kWidth;
    const uint32_t lowest = in_either & -in_either;
    const uint32_t slots = free & (lowest | lowest << kWidth);
    return slots & -slots;
  }

  void each(auto&& visit) const {
    constexpr size_t kBucketLines = kWidth * sizeof(Entry) / 64;
    constexpr size_t kAhead = 4;
    prefetch_lines(entries(), std::min<size_t>(kAhead, buckets()) * kBucketLines);
    for (uint32_t bucket = 0; bucket < buckets(); ++bucket) {
      Entry* first = entries() + size_t{bucket} * kWidth;
      if (bucket + kAhead < buckets()) prefetch_lines(first + kAhead * kWidth, kBucketLines);
      for (uint32_t slots = matches(bucket, kFree) ^ kWholeBucket; slots != 0; slots &= slots - 1)
        visit(first[std::countr_zero(slots)]);
    }
  }

  Entry& take_slot(uint32_t position) {
    const Choice choice = choose(position);
    const uint32_t free = best_free(choice);
    const uint32_t slot = free != 0 ? choice.slot(free) : make_way(choice);
    ++size_;
    tags()[slot] = choice.tag;
    return entries()[slot];
  }

  // Moves an entry of two full buckets to its other one. If none can move, any free slot has to do.
  [[gnu::noinline]] uint32_t make_way(const Choice& choice) {
    for (uint32_t slots = UINT32_MAX; slots != 0; slots &= slots - 1) {
      const uint32_t slot = choice.slot(slots);
      const uint32_t bucket = other(slot / kWidth, tags()[slot]);
      const uint32_t free = matches(bucket, kFree);
      if (free == 0) continue;
      const uint32_t to = bucket * kWidth + static_cast<uint32_t>(std::countr_zero(free));
      tags()[to] = tags()[slot];
      entries()[to] = entries()[slot];
      return slot;
    }
    has_strays_ = true;
    return static_cast<uint32_t>(std::find(tags(), tags(buckets()), kFree) - tags());
  }

  [[gnu::noinline]] void resize(size_t count, uint64_t seed) {
    const Buckets old = std::exchange(*this, {});
    memory_ = TableArray<Room>(buckets_for(count));
    old.each([&](const Entry& entry) { take_slot(static_cast<uint32_t>(entry.flow.hash(seed))) = entry; });
  }

  [[no_unique_address]] TableArray<Room> memory_;  // The rest fits in its padding.
  uint32_t size_ : 31 = 0;
  // An entry is in neither of its buckets, as when a tuple has dozens, so searches read all the tags.
  bool has_strays_ : 1 = false;
};

}  // namespace ff
