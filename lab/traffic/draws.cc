#include "lab/traffic/draws.h"

#include <algorithm>
#include <numeric>

namespace ff::lab {

std::vector<double> midpoints(const Distribution& law, size_t steps) {
  std::vector<double> values(steps);
  for (size_t i = 0; i < steps; ++i) {
    values[i] = law.quantile((static_cast<double>(i) + 0.5) / static_cast<double>(steps));
  }
  return values;
}

RemainingLife::RemainingLife(const Distribution& lifetime_ms)
    : running_sum_ms_(midpoints(lifetime_ms, size_t{1} << 14)) {
  std::partial_sum(running_sum_ms_.begin(), running_sum_ms_.end(), running_sum_ms_.begin());
}

// Lays all the lifetimes end to end, picks a moment, and returns the time to the next end.
Duration RemainingLife::draw(Dice& dice) const {
  const double moment_ms = dice.share() * running_sum_ms_.back();
  return from_ms(*std::ranges::lower_bound(running_sum_ms_, moment_ms) - moment_ms);
}

}  // namespace ff::lab
