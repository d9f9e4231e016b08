// Tables for tens of millions of connections: on huge pages, and never moved once they are in use.
#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <span>
#include <thread>
#include <vector>

namespace ff::lab {

template <typename T>
struct HugePageAllocator {
  using value_type = T;  // NOLINT(readability-identifier-naming): the standard's name.
  static constexpr size_t kPageBytes = size_t{2} << 20;

  HugePageAllocator() = default;
  template <typename Other>
  explicit HugePageAllocator(const HugePageAllocator<Other>& /*other*/) {}

  static std::align_val_t alignment(size_t count) {
    return std::align_val_t{count * sizeof(T) >= kPageBytes ? kPageBytes : 64};
  }
  T* allocate(size_t count) {
    void* start = operator new(count * sizeof(T), alignment(count));
    if (count * sizeof(T) >= kPageBytes) madvise(start, count * sizeof(T), MADV_HUGEPAGE);
    return static_cast<T*>(start);
  }
  void deallocate(T* start, size_t count) { operator delete(start, alignment(count)); }
  bool operator==(const HugePageAllocator&) const = default;
};

inline constexpr uint32_t kNoSlot = UINT32_MAX;

template <typename T>
class Slots {
 public:
  // Takes the pages for so many slots now. In a virtual machine, the first touch of a huge page can stall a
  // worker for 5 ms, which would be charged to the fabric.
  void reserve(size_t count) {
    std::vector<std::jthread> takers;
    for (size_t first = 0; first < count; first += kChunk) {
      const size_t bytes = std::min<size_t>(count - first, kChunk) * sizeof(T);
      takers.emplace_back(madvise, add_chunk().data(), bytes, MADV_POPULATE_WRITE);
    }
    takers.clear();
    give_back(take(0), 0);  // An index may guess slot 0 before any is in use.
  }

  // The next slot that has never been used.
  uint32_t append() {
    if (size_ / kChunk == chunks_.size()) add_chunk();
    chunks_[size_ / kChunk].emplace_back();
    return size_++;
  }

  // A slot that holds a fresh T. Those of one group lie together, so that a few busy ones take few pages.
  uint32_t take(size_t group) {
    if (group >= free_.size()) free_.resize(group + 1);
    std::vector<uint32_t>& free = free_[group];
    if (free.empty()) {
      free.resize(kRun);
      std::generate(free.rbegin(), free.rend(), [this] { return append(); });
    }
    const uint32_t slot = free.back();
    free.pop_back();
    if (!free.empty()) prefetch(free.back());
    return slot;
  }

  void give_back(uint32_t slot, size_t group) {
    std::destroy_at(&(*this)[slot]);
    std::construct_at(&(*this)[slot]);
    free_[group].push_back(slot);
  }

  T& operator[](uint32_t slot) { return chunks_[slot / kChunk][slot % kChunk]; }
  // One more than the highest slot ever taken.
  uint32_t size() const { return size_; }

  [[gnu::always_inline]] void prefetch(uint32_t slot) {
    const auto* bytes = reinterpret_cast<const char*>(&(*this)[slot]);
    for (size_t at = 0; at < std::min(sizeof(T), kHotBytes); at += 64) __builtin_prefetch(bytes + at);
  }

  // Calls `visit(i)` for each of `slots`, whose items have a `talker`. The cache misses of the next ones
  // overlap with that work.
  template <typename Visit>
  void visit_ahead(std::span<const uint32_t> slots, Visit&& visit) {
    constexpr size_t kAhead = 12;
    constexpr size_t kTalkersAhead = 4;
    // A prefetch waits for its page's translation, and only those that follow each other closely wait
    // together.
    for (const uint32_t slot : slots) __builtin_prefetch(&(*this)[slot]);
    for (size_t i = 0; i < std::min(kAhead, slots.size()); ++i) prefetch(slots[i]);
    for (size_t i = 0; i < slots.size(); ++i) {
      if (i + kAhead < slots.size()) prefetch(slots[i + kAhead]);
      if (i + kTalkersAhead < slots.size()) (*this)[slots[i + kTalkersAhead]].talker.prefetch();
      visit(i);
    }
  }

 private:
  static constexpr size_t kHotBytes = 320;  // What a packet needs comes first in an item.
  static constexpr uint32_t kRun = 128;
  static constexpr uint32_t kChunk = 1 << 19;

  using Chunk = std::vector<T, HugePageAllocator<T>>;

  Chunk& add_chunk() {
    chunks_.emplace_back().reserve(kChunk);
    return chunks_.back();
  }

  std::vector<Chunk> chunks_;
  std::vector<std::vector<uint32_t>> free_;  // By group.
  uint32_t size_ = 0;
};

}  // namespace ff::lab
