// How long a sender waits for an ACK. The drill's TCP and the simulator's share it.
//
// The drill's has Linux's timers. The simulator's has no SACK, and takes the later of two schedules for each
// resend. Linux sends a tail loss probe after its timeout T at the latest, and does not back off for that, so
// it tries again at T, 2T, 4T. The plain one waits P, the path's round trip and 200 ms, and doubles: P, 3P,
// 7P.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "lab/rules/timer_wheel.h"

namespace ff::lab {

inline constexpr Duration kLeastTimeout = 200ms;

// What a wait depends on, beside the measured round trips.
struct BackOff {
  Duration path{};  // Its round trip.
  int resends = 0;
  bool began_with_probe = false;  // Linux sends none while it recovers from a loss.
};

// RFC 6298, with Linux's slowly falling margin. The first timeout is three times the first round trip.
class RoundTrips {
 public:
  // A round ends when everything that was sent before it began has been acknowledged.
  void add(Duration sample, bool ends_round = true) {
    const auto us = static_cast<int32_t>(std::min<Duration>(sample, 60s).count());
    if (smoothed_us_ == 0) {
      smoothed_us_ = std::max(us, 1);
      deviations_us_ = 2 * us;
      margin_us_ = rounds_most_us_ = std::max(deviations_us_, kLeastMarginUs);
      return;
    }
    const int32_t error_us = us - smoothed_us_;
    smoothed_us_ += error_us / 8;
    // A fall in the round trip is no reason to wait much longer.
    const int32_t rise_us = std::abs(error_us) - (deviations_us_ / 4);
    deviations_us_ += error_us < 0 && rise_us > 0 ? rise_us / 8 : rise_us;
    rounds_most_us_ = std::max(rounds_most_us_, deviations_us_);
    margin_us_ = std::max(margin_us_, rounds_most_us_);
    if (ends_round) margin_us_ -= (margin_us_ - std::exchange(rounds_most_us_, kLeastMarginUs)) / 4;
  }

  Duration smoothed() const { return Duration{smoothed_us_}; }

  Duration linux_timeout() const { return std::chrono::ceil<Jiffies>(Duration{smoothed_us_ + margin_us_}); }

  // The longer of the two schedules' timeouts.
  Duration timeout(const BackOff& after) const {
    const int doublings = after.resends - (after.began_with_probe && after.resends > 0 ? 1 : 0);
    return std::max(exact_timeout() * (1 << doublings), plain_timeout(after.path) * (1 << after.resends));
  }

  // From the last resend to the next. It is less than the timeout where the first resend, in waiting for
  // Linux's time, has used up some of the plain schedule's second wait.
  Duration wait(const BackOff& after) const {
    if (after.resends != 1 || !after.began_with_probe) return timeout(after);
    return std::max(2 * exact_timeout(), plain_resend(2, after.path)) - timeout({after.path});
  }

  // How long after its last new segment Linux sends a loss probe (RFC 8985), unless the timeout is sooner.
  Duration probe_wait(bool one_in_flight) const {
    return 2 * smoothed() + (one_in_flight ? kLeastTimeout : 2ms);
  }

 private:
  static constexpr auto kLeastMarginUs = static_cast<int32_t>(kLeastTimeout.count());

  static Duration plain_timeout(Duration path) { return path + kLeastTimeout; }
  // The plain schedule's nth resend, from the first sending.
  static Duration plain_resend(int nth, Duration path) { return plain_timeout(path) * ((1 << nth) - 1); }
  Duration exact_timeout() const { return Duration{smoothed_us_ + margin_us_}; }

  int32_t smoothed_us_ = 0;
  int32_t deviations_us_ = 0;  // Four times the mean deviation.
  int32_t rounds_most_us_ = kLeastMarginUs;
  int32_t margin_us_ = kLeastMarginUs;
};

}  // namespace ff::lab
