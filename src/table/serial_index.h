// Finds an element of a SerialRing by a hash. An entry has half of the hash and half of the serial, so a
// search, an erasure and a resize read one array and no other element. Linear probing, with no tombstones.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "table/prefetch.h"

namespace ff {

class SerialIndex {
 public:
  size_t size() const { return size_; }
  void prefetch(uint64_t hash) const { prefetch_lines(&entries_[tag_of(hash) & mask_], 1); }

  // The first serial with this hash that `accept`s. All serials lie within 2^32 after `first`.
  template <typename Accept>
  std::optional<uint64_t> find(uint64_t hash, uint64_t first, Accept&& accept) const {
    const uint32_t tag = tag_of(hash);
    for (uint32_t at = tag & mask_; entries_[at].tag != 0; at = next(at)) {
      const uint64_t serial = first + static_cast<uint32_t>(entries_[at].serial - first);
      if (entries_[at].tag == tag && accept(serial)) return serial;
    }
    return std::nullopt;
  }

  void add(uint64_t hash, uint64_t serial) {
    if (++size_ > mask_ / 2) resize();
    place({tag_of(hash), static_cast<uint32_t>(serial)});
  }

  // It must have been added. Later entries move back to close the gap.
  void erase(uint64_t hash, uint64_t serial) {
    const Entry erased{tag_of(hash), static_cast<uint32_t>(serial)};
    uint32_t gap = erased.tag & mask_;
    while (entries_[gap] != erased) gap = next(gap);
    for (uint32_t at = next(gap); entries_[at].tag != 0; at = next(at)) {
      if (((at - entries_[at].tag) & mask_) >= ((at - gap) & mask_))
        entries_[std::exchange(gap, at)] = entries_[at];
    }
    entries_[gap] = {};
    --size_;
  }

  // Gives back the room that a burst has left.
  void trim() {
    constexpr size_t kKeptEntries = 8192;
    if (size_ < mask_ / 16 && mask_ > kKeptEntries) resize();
  }

 private:
  struct Entry {
    uint32_t tag = 0;  // 0 in an empty one.
    uint32_t serial = 0;

    bool operator==(const Entry&) const = default;
  };

  static uint32_t tag_of(uint64_t hash) { return static_cast<uint32_t>(hash) | 1U << 31; }
  uint32_t next(uint32_t at) const { return (at + 1) & mask_; }

  void place(Entry entry) {
    uint32_t at = entry.tag & mask_;
    while (entries_[at].tag != 0) at = next(at);
    entries_[at] = entry;
  }
  void resize() {
    mask_ = std::bit_ceil(3 * size_ + 1) - 1;
    for (const Entry entry : std::exchange(entries_, std::vector<Entry>(mask_ + 1))) {
      if (entry.tag != 0) place(entry);
    }
  }

  std::vector<Entry> entries_ = std::vector<Entry>(1);
  uint32_t mask_ = 0;
  uint32_t size_ = 0;
};

}  // namespace ff
