// Huge pages for large tables. A page's first touch can take 9 ms in a virtual machine, so the arena hands
// out only pages that have been filled for it, and keeps a few in stock. If it runs out, the heap serves.
#pragma once

#include <bit>
#include <mutex>
#include <span>

#include "table/array.h"
#include "table/free_ranges.h"

namespace ff {

// Does the slow work on pages, in the order of the calls. No call waits for it.
class Pager {
 public:
  static constexpr size_t kPageBytes = size_t{2} << 20;

  virtual ~Pager() = default;
  // Addresses with no memory behind them. They start at a page.
  virtual std::span<uint8_t> space() const = 0;
  virtual void fill(size_t offset) = 0;
  virtual void empty(size_t offset) = 0;
  // Each page that has been filled, once.
  virtual std::optional<size_t> take_filled() = 0;
};

class Arena final : public ArraySource {
 public:
  // Smaller arrays stay in the heap. So a small node has no huge page, and a large one has none once its
  // load has stopped.
  static constexpr size_t kLeastBytes = 1024;
  static constexpr size_t kMostPagesAwaited = 64;

  // It orders its first page once it has been asked for over `idle_bytes` between two calls of tidy().
  explicit Arena(Pager& pager, size_t idle_bytes = 0)
      : pager_(pager), space_(pager.space()), idle_bytes_(idle_bytes) {
    cold_.add(0, space_.size());
  }

  void* take(size_t bytes) override;
  void* take_better(const void* start, size_t bytes) override;
  void give_back(void* start, size_t bytes) override;
  bool owns(const void* start) const override {
    return std::bit_cast<uintptr_t>(start) - std::bit_cast<uintptr_t>(space_.data()) < space_.size();
  }
  void tidy() override;

 private:
  size_t offset_of(const void* start) const { return static_cast<const uint8_t*>(start) - space_.data(); }
  void* hand_out(std::optional<size_t> offset, size_t bytes);
  bool is_sparse() const;
  size_t stock_pages() const;
  void collect();
  void restock();
  void shed();

  Pager& pager_;
  const std::span<uint8_t> space_;
  const size_t idle_bytes_;
  std::mutex mutex_;  // The pager's own thread never holds it.
  FreeRanges cold_;
  FreeRanges ready_;
  size_t pages_awaited_ = 0;
  size_t used_bytes_ = 0;
  size_t asked_bytes_ = 0;
};

}  // namespace ff
