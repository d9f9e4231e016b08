#include "fabric/tables/client_timer.h"

#include <utility>

namespace ff {

// RFC 6298 as Linux has it: the margin falls only once a round, toward that round's largest deviation.
ClientTimer::Estimate ClientTimer::estimate() const {
  constexpr Duration kLeastMargin = 200ms;
  Duration smoothed = Duration{trip} + Duration{votes};
  Duration deviations = 2 * smoothed;
  Duration margin = std::max(deviations, kLeastMargin);
  Duration largest = margin;
  for (int sample = 0; sample < samples; ++sample) {
    const Duration error = smoothed - trip;
    smoothed -= error / 8;
    deviations += std::min(error - deviations / 4, Duration{});
    largest = std::max(largest, deviations);
    if (sample * rounds % samples < rounds) margin -= (margin - std::exchange(largest, kLeastMargin)) / 4;
  }
  return {smoothed, smoothed + margin};
}

}  // namespace ff
