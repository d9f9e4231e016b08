// Memory for items of one type. A few come from the heap. A crowd, as after the loss of a site, comes from
// large blocks, which spares a call to malloc and a page fault for each.
#pragma once

#include <cstddef>
#include <vector>

#include "table/array.h"

namespace ff {

template <typename Item>
class ItemPool {
 public:
  static constexpr size_t kMostInHeap = 64;

  struct Recycle {
    ItemPool* pool = nullptr;  // Null for an item in the heap.
    void operator()(Item* item) const { pool != nullptr ? pool->recycle(item) : delete item; }
  };
  // It must end before the pool does.
  using Pointer = std::unique_ptr<Item, Recycle>;

  ItemPool() = default;
  ItemPool(ItemPool&&) = delete;

  // `others` is the number of items that exist.
  Pointer make(size_t others) {
    if (others < kMostInHeap) return Pointer(new Item());
    if (free_.empty()) add_block();
    void* place = free_.back();
    free_.pop_back();
    return Pointer(new (place) Item(), {this});
  }

  size_t bytes() const { return blocks_.size() * kBlockItems * sizeof(Item); }

  // Gives the blocks back if none is in use.
  void trim() {
    if (blocks_.empty() || free_.size() < blocks_.size() * kBlockItems) return;
    blocks_.clear();
    free_ = std::vector<void*>();
  }

 private:
  static constexpr size_t kBlockItems = 128;
  static_assert(alignof(Item) <= alignof(std::max_align_t));

  void add_block() {
    const TableArray<uint8_t>& block = blocks_.emplace_back(kBlockItems * sizeof(Item));
    for (size_t index = kBlockItems; index-- > 0;) free_.push_back(block.data() + index * sizeof(Item));
  }
  void recycle(Item* item) {
    std::destroy_at(item);
    free_.push_back(item);
  }

  std::vector<TableArray<uint8_t>> blocks_;
  std::vector<void*> free_;
};

}  // namespace ff
