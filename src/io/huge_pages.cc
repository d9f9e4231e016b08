#include "io/huge_pages.h"

#include <semaphore.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <boost/lockfree/spsc_queue.hpp>

#include "io/mapping.h"
#include "io/signals.h"
#include "table/arena.h"

namespace ff {
namespace {

// Even an idle node has a few long arrays, and its first page brings a stock of two more.
constexpr size_t kIdleBytes = 2 * Pager::kPageBytes;

// Enough for all of the machine's memory.
size_t space_bytes() {
  const auto bytes = static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  return bytes / Pager::kPageBytes * Pager::kPageBytes;
}

// It lasts as long as the process.
class ThreadPager final : public Pager {
 public:
  ThreadPager() {
    uint8_t* start = mapping_.bytes().data();
    space_ = {start + (-std::bit_cast<uintptr_t>(start) % kPageBytes), space_bytes()};
    madvise(space_.data(), space_.size(), MADV_HUGEPAGE);
    // A core dump would write all of the space to its pipe, and hold up the restart.
    madvise(space_.data(), space_.size(), MADV_DONTDUMP);
    sem_init(&orders_waiting_, 0, 0);
    start_without_signals([this] { serve(); }).detach();
  }

  std::span<uint8_t> space() const override { return space_; }
  void fill(size_t offset) override { order({offset, true}); }
  void empty(size_t offset) override { order({offset, false}); }
  std::optional<size_t> take_filled() override {
    size_t offset = 0;
    return filled_.pop(offset) ? std::optional(offset) : std::nullopt;
  }

 private:
  struct Order {
    size_t offset;
    bool fill;
  };

  // On a full core that it shares with a packet thread, it gets a tenth.
  static constexpr int kNiceness = 10;

  void order(Order next) {
    orders_.push(next);
    sem_post(&orders_waiting_);
  }

  [[noreturn]] void serve() {
    pthread_setname_np(pthread_self(), "pager");
    setpriority(PRIO_PROCESS, gettid(), kNiceness);
    while (true) {
      sem_wait(&orders_waiting_);
      orders_.consume_one([this](Order next) { carry_out(next); });
    }
  }

  void carry_out(Order next) {
    if (!next.fill) {
      madvise(&space_[next.offset], kPageBytes, MADV_DONTNEED);
      return;
    }
    // The kernel may have only small pages to give.
    constexpr size_t kSmallPageBytes = 4096;
    volatile uint8_t* page = &space_[next.offset];
    for (size_t at = 0; at < kPageBytes; at += kSmallPageBytes) page[at] = 0;
    filled_.push(next.offset);
  }

  Mapping mapping_ = Mapping::anonymous(space_bytes() + kPageBytes);
  std::span<uint8_t> space_;
  sem_t orders_waiting_{};
  // No lock, since a packet thread must not wait for one that runs so seldom. A page is in an order to empty
  // it, and then in one to fill it, and then in none until that is done.
  boost::lockfree::spsc_queue<Order> orders_{space_bytes() / kPageBytes + Arena::kMostPagesAwaited + 1};
  boost::lockfree::spsc_queue<size_t, boost::lockfree::capacity<Arena::kMostPagesAwaited>> filled_;
};

}  // namespace

void use_huge_pages_for_tables() {
  static std::once_flag once;
  std::call_once(once, [] {
    try {
      ArraySource::of_process = new Arena(*new ThreadPager, kIdleBytes);
    } catch (const std::system_error& error) {
      spdlog::warn("the tables get no huge pages: {}", error.what());
    }
  });
}

}  // namespace ff
