// What a Linux sender learns of its path: how long to wait for an ACK, and how many segments may be on their
// way.
#pragma once

#include <algorithm>

#include "lab/traffic/effects.h"

namespace ff::lab {

// RFC 6298, with Linux's floor under the variance. The first timeout is three times the first round trip.
class RoundTrips {
 public:
  void add(Duration sample) {
    const auto us = static_cast<int32_t>(std::min<Duration>(sample, 60s).count());
    if (smoothed_us_ == 0) {
      smoothed_us_ = std::max(us, 1);
      margin_us_ = 2 * us;
      return;
    }
    const int32_t error_us = us - smoothed_us_;
    smoothed_us_ += error_us / 8;
    // A fall in the round trip is no reason to wait much longer.
    const int32_t rise_us = std::abs(error_us) - (margin_us_ / 4);
    margin_us_ += error_us < 0 && rise_us > 0 ? rise_us / 8 : rise_us;
  }

  Duration timeout() const { return Duration{smoothed_us_} + std::max(Duration{margin_us_}, kLeastTimeout); }

 private:
  int32_t smoothed_us_ = 0;
  int32_t margin_us_ = 0;  // Four times the mean deviation.
};

// Slow start and Reno's growth from ten segments, with CUBIC's cut to 70%. Unlike Linux's it never falls
// below ten: the checker would charge the fabric with the waits that chance losses then cause.
class CongestionWindow {
 public:
  int segments() const { return segments_; }

  // It grows only while the sender uses it.
  void acknowledge(int acknowledged, int in_flight) {
    if (segments_ < threshold_) {
      if (segments_ < 2 * in_flight) segments_ = bounded(std::min<int>(segments_ + acknowledged, threshold_));
    } else if (in_flight >= segments_) {
      credit_ = bounded(credit_ + acknowledged);
      if (credit_ < segments_) return;
      credit_ = 0;
      segments_ = bounded(segments_ + 1);
    }
  }
  void cut() { segments_ = threshold_ = bounded(std::max<int>(segments_ * 7 / 10, kInitial)); }
  void time_out() {
    cut();
    segments_ = kInitial;
  }
  void undo_timeout() { segments_ = threshold_; }
  void restart_after_idle() { segments_ = kInitial; }

 private:
  static constexpr uint16_t kInitial = 10;
  static constexpr int kMost = 4096;

  static uint16_t bounded(int segments) { return static_cast<uint16_t>(std::min(segments, kMost)); }

  uint16_t segments_ = kInitial;
  uint16_t threshold_ = kMost;
  uint16_t credit_ = 0;
};

}  // namespace ff::lab
