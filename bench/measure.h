// Timing, figures and checks, as the benchmarks use them.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <cmath>
#include <stdexcept>

namespace ff::bench {

using Nanoseconds = std::chrono::nanoseconds;

template <typename Work>
Nanoseconds time_of(Work&& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::steady_clock::now() - start;
}

// To two decimals.
inline double ratio(auto amount, auto count) {
  return std::round(100 * static_cast<double>(amount) / static_cast<double>(count)) / 100;
}

template <typename... Arguments>
void require(bool holds, fmt::format_string<Arguments...> complaint, Arguments&&... arguments) {
  if (!holds) throw std::runtime_error(fmt::format(complaint, std::forward<Arguments>(arguments)...));
}

}  // namespace ff::bench
