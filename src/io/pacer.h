// Limits how often a loop wakes. Waking a sleeping core costs the sender of a datagram tens of microseconds,
// and under a busy hypervisor hundreds. A loop that rests on its own timer costs its senders nothing.
#pragma once

#include <algorithm>

#include "packet/time.h"

namespace ff {

class Pacer {
 public:
  // One pass in each `gap` on average. After a quiet time, `burst` more may follow without a rest.
  Pacer(Duration gap, int burst) : gap_(gap), burst_(burst) {}
  // Rests only above 2,000 passes a second, so a lone packet never waits.
  static Pacer under_load() { return {kShortGap, 1}; }

  static constexpr Duration kShortGap = 500us;
  static constexpr Duration kLongGap = 2500us;

  static constexpr Duration kCrowdedGap = 10ms;

  // How late a rest has ended. On a crowded machine each pass takes the core from another process, and finds
  // its caches cold. So the longest gap grows with the wait, until the machine has room again.
  void note_wait_for_core(Duration waited) {
    wait_for_core_ += (std::min(waited, kCrowdedGap) - wait_for_core_) / 16;
  }

  // A pass that serves a few packets is mostly its wake-up, and a trip through the kernel for each
  // destination. This moves the gap, between the short and the longest, to where a pass has enough to read.
  void fit_gap(size_t inputs_of_last_pass, int64_t destinations = 0) {
    const int64_t enough = std::max<int64_t>(256, 128 * destinations);
    const auto inputs = std::max<int64_t>(static_cast<int64_t>(inputs_of_last_pass), 1);
    const Duration longest = std::clamp(8 * wait_for_core_, kLongGap, kCrowdedGap);
    gap_ = std::clamp<Duration>((gap_ + gap_ * enough / inputs) / 2, kShortGap, longest);
  }

  // When the next pass may begin, given when this one did: at most `gap` later.
  Time next_pass(Time began) {
    next_ = std::clamp(next_, began - burst_ * gap_, began) + gap_;
    return next_;
  }

 private:
  Duration gap_;
  int burst_;
  Time next_;
  Duration wait_for_core_{};
};

// Whether so much comes in that it cannot be a few clients who each wait for an answer. Those would pay for a
// long rest with every round trip, and it would save only a part of an idle core.
class Crowd {
 public:
  void note(size_t inputs, Time now) {
    inputs_ += static_cast<int64_t>(inputs);
    if (now - since_ < kSample) return;
    is_there_ = inputs_ * 1s / (now - since_) >= (is_there_ ? kPerSecond / 2 : kPerSecond);
    inputs_ = 0;
    since_ = now;
  }
  bool is_there() const { return is_there_; }

 private:
  static constexpr int64_t kPerSecond = 50'000;
  static constexpr Duration kSample = 250ms;

  int64_t inputs_ = 0;
  Time since_{};
  bool is_there_ = false;
};

}  // namespace ff
