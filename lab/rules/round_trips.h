// How long a Linux sender waits for an ACK. The drill's TCP and the simulator's share it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "packet/time.h"

namespace ff::lab {

inline constexpr Duration kLeastTimeout = 200ms;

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

  // How long after its last new segment Linux sends a tail loss probe (RFC 8985). That matters only where the
  // timeout is long, as it is after a slow handshake; elsewhere none is emulated.
  std::optional<Duration> probe_wait(bool one_in_flight) const {
    const Duration twice = 2 * Duration{smoothed_us_};
    if (twice + kLeastTimeout >= timeout()) return std::nullopt;
    return twice + (one_in_flight ? kLeastTimeout : 2ms);
  }

 private:
  int32_t smoothed_us_ = 0;
  int32_t margin_us_ = 0;  // Four times the mean deviation.
};

}  // namespace ff::lab
