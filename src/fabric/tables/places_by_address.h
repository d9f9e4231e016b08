// How many places for unconfirmed flows each client address has, in memory of a fixed size. An address counts
// in two shared counters and is judged by the lower, so it looks noisy only if it shares both with noise.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace ff {

class PlacesByAddress {
 public:
  // `name` is a keyed hash of the address.
  void add(uint64_t name, float places) {
    for (const size_t index : counters_of(name)) counts_[index] = std::max(counts_[index] + places, 0.0F);
  }
  double of(uint64_t name) const {
    const auto [first, second] = counters_of(name);
    return std::min(counts_[first], counts_[second]);
  }
  // Nobody knows whose flows have ended, so all lose the same part.
  void keep(float part) {
    for (float& count : counts_) count = count < kNearlyNone ? 0 : count * part;
  }

 private:
  static constexpr size_t kInARow = 512;
  static constexpr float kNearlyNone = 0.001F;

  static std::array<size_t, 2> counters_of(uint64_t name) {
    return {name % kInARow, kInARow + name / kInARow % kInARow};
  }

  std::array<float, 2 * kInARow> counts_{};
};

}  // namespace ff
