// Seeded randomness. Most draws are hashes of a connection or an address, so any worker can repeat them and
// none has to store them.
#pragma once

#include <vector>

#include "lab/check/story.h"
#include "lab/scenario/distribution.h"

namespace ff::lab {

// The finaliser of SplitMix64.
constexpr uint64_t scramble(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

inline constexpr uint64_t kGoldenStep = 0x9e3779b97f4a7c15;

constexpr uint64_t hash_of(uint64_t salt, uint64_t value) {
  return scramble(salt + ((value + 1) * kGoldenStep));
}

// From 0 up to but not including 1.
constexpr double share_of(uint64_t hash) { return static_cast<double>(hash >> 11) * 0x1p-53; }

class Dice {
 public:
  explicit Dice(uint64_t seed) : state_(scramble(seed)) {}

  // For one connection at one moment, so that its draws do not depend on the order of a worker's work.
  Dice(uint64_t seed, uint64_t tuple, Time now)
      : state_(hash_of(seed + tuple, now.time_since_epoch().count())) {}

  uint64_t bits() { return scramble(state_ += kGoldenStep); }
  double share() { return share_of(bits()); }
  bool chance(double probability) { return probability > 0 && share() < probability; }
  double draw(const Distribution& law) { return law.quantile(share()); }

 private:
  uint64_t state_;
};

std::vector<double> midpoints(const Distribution& law, size_t steps);

// A distribution as a table, for draws that are made for every packet.
template <typename T>
class Quantiles {
 public:
  template <typename Convert>
  Quantiles(const Distribution& law, Convert convert)
      : mask_(law.law == Distribution::Law::kConstant ? 0 : 4095) {
    for (const double value : midpoints(law, mask_ + 1))
      values_.push_back(static_cast<T>(convert(static_cast<float>(value))));
  }

  T at(uint64_t hash) const { return values_[hash & mask_]; }
  T largest() const { return values_.back(); }

 private:
  std::vector<T> values_;
  uint64_t mask_;
};

// What is left of a lifetime when a steady state is looked at: long lives are met more often.
class RemainingLife {
 public:
  explicit RemainingLife(const Distribution& lifetime_ms);

  Duration draw(Dice& dice) const;

 private:
  std::vector<double> running_sum_ms_;
};

// Between the writes of a side that sends this many packets a second; zero for a silent one.
inline Duration write_interval(double packets_per_s) {
  return packets_per_s > 0 ? std::max(from_ms(1000 / packets_per_s), Duration{1}) : Duration::zero();
}

}  // namespace ff::lab
