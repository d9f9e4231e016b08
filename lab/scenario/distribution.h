// A scenario's random quantity: a constant or one of four laws, with an optional cap.
#pragma once

#include <cstdint>
#include <limits>

namespace ff::lab {

struct Distribution {
  enum class Law : uint8_t { kConstant, kUniform, kExponential, kLognormal, kPareto };

  Law law = Law::kConstant;
  double first = 0;   // The value, the low end, the mean, the median or the minimum.
  double second = 0;  // The high end, sigma or alpha.
  double max = std::numeric_limits<double>::infinity();

  static constexpr Distribution constant(double value) { return {Law::kConstant, value}; }
  static constexpr Distribution uniform(double low, double high) { return {Law::kUniform, low, high}; }
  static constexpr Distribution exponential(double mean) { return {Law::kExponential, mean}; }

  // The value that this share of the draws stays under, for 0 <= share < 1. Given a hash in place of a random
  // number, it draws the same value again without storing it.
  double quantile(double share) const;

  // Of the capped law. Infinite for an uncapped Pareto law with alpha <= 1.
  double mean() const;
};

}  // namespace ff::lab
