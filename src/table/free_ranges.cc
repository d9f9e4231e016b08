#include "table/free_ranges.h"

namespace ff {

size_t FreeRanges::Range::pages(size_t page_bytes) const {
  const size_t first = (start + page_bytes - 1) / page_bytes;
  return std::max(first, end() / page_bytes) - first;
}

void FreeRanges::add(size_t start, size_t bytes) {
  if (const auto after = bytes_by_start_.find(start + bytes); after != bytes_by_start_.end()) {
    bytes += after->second;
    erase({after->second, after->first});
  }
  if (auto found = bytes_by_start_.lower_bound(start); found != bytes_by_start_.begin()) {
    --found;
    if (const Range before{found->second, found->first}; before.end() == start) {
      erase(before);
      return insert({before.bytes + bytes, before.start});
    }
  }
  insert({bytes, start});
}

std::optional<size_t> FreeRanges::take(size_t bytes) {
  const auto found = by_size_.lower_bound({bytes, 0});
  if (found == by_size_.end()) return std::nullopt;
  return take_from(*found, bytes);
}

std::optional<size_t> FreeRanges::take_before(size_t limit, size_t bytes) {
  for (const auto& [start, free_bytes] : bytes_by_start_) {
    if (start >= limit) break;
    if (free_bytes >= bytes) return take_from({free_bytes, start}, bytes);
  }
  return std::nullopt;
}

size_t FreeRanges::count_pages(size_t page_bytes) const {
  size_t pages = 0;
  for (auto range = by_size_.lower_bound({page_bytes, 0}); range != by_size_.end(); ++range) {
    pages += range->pages(page_bytes);
  }
  return pages;
}

std::optional<size_t> FreeRanges::take_page(size_t page_bytes) {
  std::optional<Range> last;
  for (auto range = by_size_.lower_bound({page_bytes, 0}); range != by_size_.end(); ++range) {
    if (range->pages(page_bytes) > 0 && (!last || range->start > last->start)) last = *range;
  }
  if (!last) return std::nullopt;
  const size_t end = last->end() / page_bytes * page_bytes;
  const size_t start = end - page_bytes;
  erase(*last);
  insert({start - last->start, last->start});
  insert({last->end() - end, end});
  return start;
}

size_t FreeRanges::take_from(Range range, size_t bytes) {
  erase(range);
  insert({range.bytes - bytes, range.start + bytes});
  return range.start;
}

void FreeRanges::insert(Range range) {
  if (range.bytes == 0) return;
  bytes_by_start_.emplace(range.start, range.bytes);
  by_size_.insert(range);
  bytes_ += range.bytes;
}

void FreeRanges::erase(Range range) {
  bytes_by_start_.erase(range.start);
  by_size_.erase(range);
  bytes_ -= range.bytes;
}

}  // namespace ff
