// Tables for tens of millions of connections: on huge pages, and never moved once they are in use.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/mman.h>

#include <cstring>
#include <memory>
#include <vector>

namespace ff::lab {

// A hash table touches all its pages within its first few entries, which would stall a running worker, so it
// takes them at once.
template <typename T, typename TouchesAtOnce = std::false_type>
struct HugePageAllocator {
  using value_type = T;  // NOLINT(readability-identifier-naming): the standard's name.
  static constexpr size_t kPageBytes = size_t{2} << 20;

  HugePageAllocator() = default;
  template <typename Other>
  explicit HugePageAllocator(const HugePageAllocator<Other, TouchesAtOnce>& /*other*/) {}

  static std::align_val_t alignment(size_t count) {
    return std::align_val_t{count * sizeof(T) >= kPageBytes ? kPageBytes : 64};
  }
  T* allocate(size_t count) {
    void* start = operator new(count * sizeof(T), alignment(count));
    if (count * sizeof(T) >= kPageBytes) madvise(start, count * sizeof(T), MADV_HUGEPAGE);
    if (TouchesAtOnce::value) std::memset(start, 0, count * sizeof(T));
    return static_cast<T*>(start);
  }
  void deallocate(T* start, size_t count) { operator delete(start, alignment(count)); }
  bool operator==(const HugePageAllocator&) const = default;
};

template <typename Key>
using SlotIndex = absl::flat_hash_map<Key, uint32_t, absl::Hash<Key>, std::equal_to<>,
                                      HugePageAllocator<std::pair<const Key, uint32_t>, std::true_type>>;

inline constexpr uint32_t kNoSlot = UINT32_MAX;

template <typename T>
class Slots {
 public:
  // Takes the pages for so many slots now. In a virtual machine, the first touch of a huge page can stall a
  // worker for 5 ms, which would be charged to the fabric.
  void reserve(size_t count) {
    for (size_t first = 0; first < count; first += kChunk) {
      Chunk& chunk = add_chunk();
      madvise(chunk.data(), std::min<size_t>(count - first, kChunk) * sizeof(T), MADV_POPULATE_WRITE);
    }
  }

  // A slot that holds a fresh T.
  uint32_t take() {
    if (!free_.empty()) {
      const uint32_t slot = free_.back();
      free_.pop_back();
      if (!free_.empty()) prefetch(free_.back());
      return slot;
    }
    if (size_ / kChunk == chunks_.size()) add_chunk();
    chunks_[size_ / kChunk].emplace_back();
    return size_++;
  }

  void give_back(uint32_t slot) {
    std::destroy_at(&(*this)[slot]);
    std::construct_at(&(*this)[slot]);
    free_.push_back(slot);
  }

  T& operator[](uint32_t slot) { return chunks_[slot / kChunk][slot % kChunk]; }
  // One more than the highest slot ever taken.
  uint32_t size() const { return size_; }

  void prefetch(uint32_t slot) {
    const auto* bytes = reinterpret_cast<const char*>(&(*this)[slot]);
    for (size_t at = 0; at < std::min(sizeof(T), kHotBytes); at += 64) __builtin_prefetch(bytes + at);
  }

 private:
  static constexpr size_t kHotBytes = 320;  // What a packet needs comes first in an item.
  static constexpr uint32_t kChunk = 1 << 19;

  using Chunk = std::vector<T, HugePageAllocator<T>>;

  Chunk& add_chunk() {
    chunks_.emplace_back().reserve(kChunk);
    return chunks_.back();
  }

  std::vector<Chunk> chunks_;
  std::vector<uint32_t> free_;
  uint32_t size_ = 0;
};

}  // namespace ff::lab
