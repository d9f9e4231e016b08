// When a timer of Linux's fires. The kernel sorts timers into buckets that are coarser the longer the wait,
// and runs each at its bucket's end: up to 4 ms late for a wait of under 252 ms, 32 ms for one of under 2 s,
// and 256 ms for one of under 16 s.
//
// That is the wheel of Linux 4.8 and later with HZ=250, as Debian builds it. tests/linux_tcp compares it with
// Linux 7.3.
#pragma once

#include <cstdint>

#include "packet/time.h"

namespace ff::lab {

using Jiffies = std::chrono::duration<int64_t, std::ratio<1, 250>>;

class TimerWheel {
 public:
  // No two machines' wheels turn in step.
  explicit TimerWheel(uint8_t phase_ms = 0) : phase_ms_(phase_ms) {}

  // The tick from which a timer is due, in a few bits.
  uint16_t due(Time now, Duration wait) const {
    return static_cast<uint16_t>(jiffies(now) + std::chrono::ceil<Jiffies>(wait).count());
  }

  Time fires(Time now, Duration wait) const {
    constexpr int64_t kBuckets = 63;  // That a level uses.
    constexpr int kLevelShift = 3;
    const int64_t ahead = std::chrono::ceil<Jiffies>(wait).count();
    int shift = 0;
    while (ahead >= kBuckets << shift) shift += kLevelShift;
    return Time{Jiffies{(((jiffies(now) + ahead) >> shift) + 1) << shift} - phase()};
  }

 private:
  Duration phase() const { return 1ms * phase_ms_; }
  int64_t jiffies(Time now) const {
    return std::chrono::floor<Jiffies>(now.time_since_epoch() + phase()).count();
  }

  uint8_t phase_ms_;
};

}  // namespace ff::lab
