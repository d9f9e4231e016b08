// Openings that wait to start, in order. A line takes no more than it has lately served in the time that one
// may wait, so that the others are turned away before they have cost anything.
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
  bool has_room() const { return ids_.size() < std::max({least_room_, served_, served_before_}); }
  void join(uint64_t id) { ids_.push_back(id); }
  uint64_t front() const { return ids_.front(); }
  void pop() { ids_.pop_front(); }
  // Also for one that had no need to wait.
  void count_served() { ++served_; }

  void tick(Time now) {
    if (period_.due(now)) served_before_ = std::exchange(served_, 0);
  }
  void serialize(Archive& archive) { archive(ids_); }

 private:
  size_t least_room_;
  std::deque<uint64_t> ids_;
  Periodic period_{kLongestWait};
  size_t served_ = 0;  // In this period, and in the last.
  size_t served_before_ = 0;
};

}  // namespace ff
