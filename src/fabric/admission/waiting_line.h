// Openings that wait to start, in order. A line takes as many as it has lately served in a second, which is
// what a stall can pile up. If it overflows, the overload is a lasting one, and a long line would serve no
// more and only delay them all. It then stays short, and the others are turned away before they have cost
// anything.
#pragma once

#include <deque>

#include "fabric/base/timing.h"
#include "table/pacing.h"
#include "wire/archive.h"

namespace ff {

class WaitingLine {
 public:
  static constexpr Duration kLongestWait = kDeadline / 2;  // The other half is for the round.

  // It takes `least_room` whatever its pace.
  explicit WaitingLine(size_t least_room) : least_room_(least_room) {}

  bool empty() const { return ids_.empty(); }
  bool overflows() const { return overflows_ || overflowed_; }
  bool has_room() {
    const size_t room = std::max(served_, pace_) / (overflows() ? kShorterInOverload : 1);
    const bool fits = ids_.size() < std::max(least_room_, room);
    overflows_ |= !fits;
    return fits;
  }
  void join(uint64_t id) { ids_.push_back(id); }
  uint64_t front() const { return ids_.front(); }
  void pop() { ids_.pop_front(); }
  // Also for one that had no need to wait.
  void count_served() { ++served_; }

  void tick(Time now) {
    if (!period_.due(now)) return;
    pace_ = std::max(std::exchange(served_, 0), pace_ - pace_ / 8);
    overflowed_ = std::exchange(overflows_, false);
  }
  void serialize(Archive& archive) { archive(ids_); }

 private:
  static constexpr size_t kShorterInOverload = 4;

  size_t least_room_;
  std::deque<uint64_t> ids_;
  Periodic period_{kClientRetriesAfter};
  size_t served_ = 0;       // In this period.
  size_t pace_ = 0;         // In the best of the last few.
  bool overflows_ = false;  // In this period, and in the last.
  bool overflowed_ = false;
};

}  // namespace ff
