// The unused parts of a stretch of memory, as offsets. Neighbours are joined.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

namespace ff {

class FreeRanges {
 public:
  void add(size_t start, size_t bytes);
  // From the smallest range that is large enough.
  std::optional<size_t> take(size_t bytes);
  // From the first range that is large enough, if that starts before `limit`.
  std::optional<size_t> take_before(size_t limit, size_t bytes);
  size_t bytes() const { return bytes_; }

  // A page starts at a multiple of its size.
  size_t count_pages(size_t page_bytes) const;
  // The last one.
  std::optional<size_t> take_page(size_t page_bytes);

 private:
  struct Range {
    size_t bytes;
    size_t start;

    size_t end() const { return start + bytes; }
    size_t pages(size_t page_bytes) const;
    auto operator<=>(const Range&) const = default;
  };

  size_t take_from(Range range, size_t bytes);
  void insert(Range range);
  void erase(Range range);

  absl::btree_map<size_t, size_t> bytes_by_start_;
  absl::btree_set<Range> by_size_;
  size_t bytes_ = 0;
};

}  // namespace ff
