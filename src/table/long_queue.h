// A queue that may gain millions of entries within a second. They have ids in order, which are never reused.
// All but a short queue lies in memory that is ready before it is needed: see table/arena.h.
#pragma once

#include "table/array.h"
#include "table/prefetch.h"
#include "table/serial_ring.h"
#include "wire/archive.h"

namespace ff {

// An entry stays in its place until it is popped.
template <typename Entry>
class LongQueue {
 public:
  static_assert(std::is_trivially_copyable_v<Entry> && alignof(Entry) <= alignof(std::max_align_t));

  LongQueue() : LongQueue(0) {}
  explicit LongQueue(uint64_t first_id) : first_id_(first_id), end_id_(first_id) {}
  LongQueue(LongQueue&&) noexcept = default;
  LongQueue& operator=(LongQueue&&) noexcept = default;

  bool empty() const { return first_id_ == end_id_; }
  size_t size() const { return end_id_ - first_id_; }
  uint64_t first_id() const { return first_id_; }
  uint64_t end_id() const { return end_id_; }

  Entry* find(uint64_t id) const { return id - first_id_ < size() ? place_of(id) : nullptr; }
  Entry& front() const { return *place_of(first_id_); }
  Entry& back() const { return *place_of(end_id_ - 1); }
  void prefetch(uint64_t id) const {
    if (const Entry* entry = find(id)) prefetch_object(*entry);
  }

  void each(auto visit) const {
    for (uint64_t id = first_id_; id < end_id_; ++id) visit(*place_of(id));
  }

  Entry& push_back(const Entry& entry) {
    if (empty()) blocks_ = SerialRing<Block>(end_id_ / kBlockEntries);
    if (!blocks_.has(end_id_ / kBlockEntries)) {
      const bool is_long = blocks_.size() > 1;
      blocks_.push() = Block(kBlockEntries * sizeof(Entry), is_long);
    }
    return *new (place_of(end_id_++)) Entry(entry);
  }

  void pop_front() {
    if (++first_id_ % kBlockEntries != 0 && !empty()) return;
    blocks_.front() = Block();
    blocks_.pop();
  }

  void serialize(Archive& archive) {
    archive(first_id_);
    if (archive.loading()) *this = LongQueue(first_id_);
    for (size_t index = 0, count = archive.count(size()); index < count; ++index)
      archive(archive.loading() ? push_back({}) : *place_of(first_id_ + index));
  }

 private:
  static constexpr size_t kBlockEntries = 64;
  using Block = TableArray<uint8_t>;

  Entry* place_of(uint64_t id) const {
    return reinterpret_cast<Entry*>(blocks_[id / kBlockEntries].data()) + id % kBlockEntries;
  }

  SerialRing<Block> blocks_;
  uint64_t first_id_;
  uint64_t end_id_;
};

}  // namespace ff
