#include "table/arena.h"

#include <algorithm>

namespace ff {
namespace {

constexpr size_t kPageBytes = Pager::kPageBytes;
constexpr size_t kLeastStockPages = 2;
constexpr size_t kUsedPagesPerStockPage = 128;
// With one, a growing table's old arrays would be emptied just before they are needed.
constexpr size_t kStocksKept = 2;

size_t whole_lines(size_t bytes) {
  constexpr size_t kLineBytes = 64;
  return (bytes + kLineBytes - 1) / kLineBytes * kLineBytes;
}

}  // namespace

void* Arena::take(size_t bytes) {
  if (bytes < kLeastBytes) return nullptr;
  const std::scoped_lock lock(mutex_);
  asked_bytes_ += bytes;
  if (used_bytes_ == 0 && asked_bytes_ <= idle_bytes_) return nullptr;
  collect();
  void* start = hand_out(ready_.take(whole_lines(bytes)), bytes);
  restock();
  return start;
}

// A table that has shrunk leaves a few arrays on every page. They move to earlier pages, and free the rest.
void* Arena::take_better(const void* start, size_t bytes) {
  if (!owns(start)) return take(bytes);
  const std::scoped_lock lock(mutex_);
  if (!is_sparse()) return nullptr;
  return hand_out(ready_.take_before(offset_of(start) / kPageBytes * kPageBytes, whole_lines(bytes)), bytes);
}

void Arena::give_back(void* start, size_t bytes) {
  const std::scoped_lock lock(mutex_);
  collect();
  ready_.add(offset_of(start), whole_lines(bytes));
  used_bytes_ -= bytes;
  shed();
}

void Arena::tidy() {
  const std::scoped_lock lock(mutex_);
  asked_bytes_ = 0;
  collect();
  shed();
}

void* Arena::hand_out(std::optional<size_t> offset, size_t bytes) {
  if (!offset) return nullptr;
  used_bytes_ += bytes;
  return &space_[*offset];
}

bool Arena::is_sparse() const {
  return ready_.bytes() > used_bytes_ / 4 + (kStocksKept * stock_pages() + 1) * kPageBytes;
}

size_t Arena::stock_pages() const {
  return std::min(kLeastStockPages + used_bytes_ / kPageBytes / kUsedPagesPerStockPage, kMostPagesAwaited);
}

void Arena::collect() {
  while (const std::optional<size_t> offset = pager_.take_filled()) {
    ready_.add(*offset, kPageBytes);
    --pages_awaited_;
  }
}

void Arena::restock() {
  for (size_t pages = ready_.count_pages(kPageBytes) + pages_awaited_; pages < stock_pages(); ++pages) {
    const std::optional<size_t> offset = cold_.take(kPageBytes);
    if (!offset) return;
    pager_.fill(*offset);
    ++pages_awaited_;
  }
}

void Arena::shed() {
  const size_t kept = used_bytes_ > 0 ? kStocksKept * stock_pages() : 0;
  for (size_t pages = ready_.count_pages(kPageBytes); pages > kept; --pages) {
    const size_t offset = ready_.take_page(kPageBytes).value_or(0);
    pager_.empty(offset);
    cold_.add(offset, kPageBytes);
  }
}

}  // namespace ff
