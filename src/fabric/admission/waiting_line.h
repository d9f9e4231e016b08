// Openings that wait to start, in order. In a lasting overload a long line would serve no more of them, and
// only delay them all. So a line takes a quarter of a second's worth, and the others are turned away before
// they have cost anything. What piles up while nobody is served, as in a stall, comes on top of that.
#pragma once

#include <deque>

#include "fabric/base/timing.h"
#include "table/pacing.h"
#include "wire/archive.h"

namespace ff {

// How fast an ingress has lately started openings, and for how long it has started none.
class Pace {
 public:
  size_t served_in(Duration span) const { return std::max(served_, best_) * span / kPeriod; }
  Duration stood_still(Time now) const {
    return std::min(stood_before_ + stood_ + standstill(now), kAnswerDue);
  }

  void count_served(Time now) {
    ++served_;
    stood_ += standstill(now);
    served_at_ = now;
  }
  void tick(Time now) {
    if (!period_.due(now)) return;
    best_ = std::max(std::exchange(served_, 0), best_ * 7 / 8);
    stood_before_ = std::exchange(stood_, {});
  }

 private:
  static constexpr Duration kPeriod = 1s;
  static constexpr Duration kShortestStandstill = 100ms;

  Duration standstill(Time now) const {
    return now - kShortestStandstill >= served_at_ ? now - served_at_ : 0ms;
  }

  Periodic period_{kPeriod};
  size_t served_ = 0;  // In this period.
  size_t best_ = 0;    // Of the last few.
  Time served_at_ = Time::max();
  Duration stood_{};  // In this period, and in the last.
  Duration stood_before_{};
};

class WaitingLine {
 public:
  static constexpr Duration kLongestWait = kDeadline / 2;  // The other half is for the round.

  // It takes `least_room` whatever the pace.
  explicit WaitingLine(size_t least_room) : least_room_(least_room) {}

  bool empty() const { return ids_.empty(); }
  bool has_room(const Pace& pace, Time now) {
    if (ids_.size() < least_room_) return true;
    const size_t piled_up = overflows(now) ? 0 : pace.served_in(pace.stood_still(now));
    if (ids_.size() < std::max(least_room_, pace.served_in(kUsualWait)) + piled_up) return true;
    overflows_until_ = now + kClientRetriesAfter;
    return false;
  }
  // It has lately had no room, so its trouble is no mere stall.
  bool overflows(Time now) const { return now < overflows_until_; }
  void join(uint64_t id) { ids_.push_back(id); }
  uint64_t front() const { return ids_.front(); }
  void pop() { ids_.pop_front(); }

  void serialize(Archive& archive) { archive(ids_); }

 private:
  static constexpr Duration kUsualWait = 250ms;

  size_t least_room_;
  std::deque<uint64_t> ids_;
  Time overflows_until_{};
};

}  // namespace ff
