// The bound is checked against a model queue that knows when each packet really arrived.
#include "io/arrival_bound.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace ff {
namespace {

constexpr size_t kCapacity = 100;
constexpr size_t kBatch = 8;

// Returns the most by which the bound was too early.
Duration run_queue(int most_arrivals, Duration longest_pause, bool tell_left = false) {
  std::mt19937 random(1);  // The test must repeat.
  Time now;
  std::deque<Time> queue;
  ArrivalBound bound(kCapacity, now);
  const auto pass_time = [&] {
    now += Duration{std::uniform_int_distribution<int64_t>(1, longest_pause.count())(random)};
    const int arrivals = std::uniform_int_distribution(0, most_arrivals)(random);
    for (int i = 0; i < arrivals && queue.size() < kCapacity; ++i) queue.push_back(now);
  };

  Duration slack{};
  for (int step = 0; step < 100'000; ++step) {
    const Time began = now;
    pass_time();  // The process may be stopped between reading the clock and reading the queue.
    size_t taken = 0;
    for (; taken < kBatch && !queue.empty(); ++taken, queue.pop_front()) {
      EXPECT_LE(bound.earliest(), queue.front());
      slack = std::max(slack, queue.front() - bound.earliest());
    }
    bound.after_read(began, taken, taken < kBatch);
    pass_time();
    if (tell_left) bound.note_left(queue.size());
  }
  return slack;
}

TEST(ArrivalBoundTest, IsCloseWhileTheQueueEmpties) { EXPECT_LE(run_queue(3, 1s), 4s); }

TEST(ArrivalBoundTest, KeepsUpWithAQueueThatNeverEmpties) { EXPECT_LE(run_queue(30, 10us), 500us); }

TEST(ArrivalBoundTest, StaysEarlyEnoughWhenToldWhatIsLeft) {
  for (const int most_arrivals : {3, 8, 30}) EXPECT_LE(run_queue(most_arrivals, 10us, true), 500us);
}

}  // namespace
}  // namespace ff
