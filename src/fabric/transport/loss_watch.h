// Tells from gaps in the sequence numbers whether the links between sites lose datagrams by chance. While
// they do, a bounded number of datagrams go twice: TCP that loses two tries in a row can be over a second
// late.
#pragma once

#include "table/pacing.h"

namespace ff {

class LossWatch {
 public:
  // For each datagram from another site, once. `next` is the number after its link's highest so far.
  void note(uint64_t sequence, uint64_t& next, Time now) {
    if (sequence < next) {
      --missing_;  // It was only late.
    } else {
      // A longer gap is a cut, a restart or a full queue, and copies would cure none of those.
      if (sequence - next <= kLongestGap) missing_ += static_cast<int>(sequence - next);
      next = sequence + 1;
    }
    if (++received_ < kSample) return;
    if (missing_ > 0) lossy_until_ = now + kRememberedFor;
    received_ = missing_ = 0;
  }
  // The losses may come from a full link, which copies would fill further. So the fabric's `nodes` share one
  // small allowance of bytes.
  bool is_lossy(Time now) const { return now < lossy_until_; }
  bool take_copy(Time now, size_t bytes, size_t nodes) {
    if (!is_lossy(now) || !copies_.open(now)) return false;
    copies_.spend(now, std::max(bytes, kLeastBytes) * std::max(nodes, kFewestNodes));
    return true;
  }

 private:
  static constexpr uint64_t kLongestGap = 2;
  static constexpr int kSample = 100;
  static constexpr Duration kRememberedFor = 30s;  // The others' copies hide the losses.
  static constexpr int64_t kBytesPerSecond = 50'000'000;
  // With these, one node copies at most 2,000 datagrams a second, and 1 MB.
  static constexpr size_t kLeastBytes = 500;
  static constexpr size_t kFewestNodes = 50;

  int received_ = 0;
  int missing_ = 0;
  Time lossy_until_{};
  TokenBucket copies_{kBytesPerSecond, kBytesPerSecond / 10};
};

}  // namespace ff
