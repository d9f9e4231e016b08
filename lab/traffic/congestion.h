// How many segments a Linux sender may have on their way.
#pragma once

#include <algorithm>

#include "lab/traffic/effects.h"

namespace ff::lab {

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
