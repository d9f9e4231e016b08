// A path that loses 5% must be told from one that loses 1%, with as few datagrams as will do. This is Wald's
// sequential test: each loss raises a score, each datagram lowers it by the share that is tolerated, and the
// test ends at either of two bounds. journal/lossy-links.md has its error rates.
#pragma once

#include "fabric/base/clocks.h"

namespace ff {

class LossTest {
 public:
  enum class Outcome : uint8_t { kOpen, kSound, kLossy };
  // Both are in hundredths of a datagram.
  struct Sample {
    uint64_t sent = 0;
    uint64_t lost = 0;
  };
  static constexpr uint64_t kOne = 100;
  static constexpr uint64_t kToleratedPercent = 3;

  // After an outcome it begins again.
  Outcome add(Sample sample, Time now, uint64_t tolerated_percent = kToleratedPercent) {
    const uint64_t tolerated = sample.sent * tolerated_percent / 100;
    // One burst of losses is a cut or a restart. Only a second shows that the path goes on like that.
    if (sample.lost > tolerated + kOneBurst && now - std::exchange(burst_at_, now) > kBurstsAreApart)
      sample.lost = tolerated + kOneBurst;
    score_ = std::max(score_ + sample.lost, tolerated) - tolerated;
    if (score_ > 0 && score_ < kLossyAt) return Outcome::kOpen;
    return std::exchange(score_, kStart) == 0 ? Outcome::kSound : Outcome::kLossy;
  }
  // What has arrived so far is not to speak for the path any more.
  void forget_credit() { score_ = std::max(score_, kStart); }
  bool leans_to_lossy() const { return score_ > kStart + kOneBurst; }

  void serialize(Archive& archive) { archive(score_, burst_at_); }

 private:
  static constexpr uint64_t kStart = 3 * kOne;  // So 100 datagrams in a row show a sound path.
  static constexpr uint64_t kLossyAt = kStart + 5 * kOne;
  static constexpr uint64_t kOneBurst = 2 * kOne;
  static constexpr Duration kBurstsAreApart = 2s;

  uint64_t score_ = kStart;
  Time burst_at_{};
};

}  // namespace ff
