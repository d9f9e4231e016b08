// TCP that loses two tries in a row can be over a second late, and light loss is not worth a detour. So while
// the links between sites lose datagrams by chance, a bounded number of datagrams go twice.
#pragma once

#include "fabric/base/timing.h"
#include "table/pacing.h"

namespace ff {

class Copies {
 public:
  // A longer gap is a cut, a restart or a full queue, and copies would cure none of those.
  void note_gap(uint64_t skipped, Time now) {
    if (skipped > 0 && skipped <= kLongestGap) short_gap_at_ = now;
  }
  // A recent gap has not been filled.
  void note_loss(Time now) {
    if (now - short_gap_at_ < 2 * kBeat) lossy_until_ = now + kRememberedFor;
  }
  bool is_lossy(Time now) const { return now < lossy_until_; }
  // The losses may come from a full link, which copies would fill further. So the fabric's `nodes` share one
  // small allowance of bytes.
  bool take_copy(Time now, size_t bytes, size_t nodes) {
    if (!is_lossy(now) || !copies_.open(now)) return false;
    copies_.spend(now, std::max(bytes, kLeastBytes) * std::max(nodes, kFewestNodes));
    return true;
  }

 private:
  static constexpr uint64_t kLongestGap = 2;
  static constexpr Duration kRememberedFor = 30s;  // The others' copies hide the losses.
  static constexpr int64_t kBytesPerSecond = 50'000'000;
  // With these, one node copies at most 2,000 datagrams a second, and 1 MB.
  static constexpr size_t kLeastBytes = 500;
  static constexpr size_t kFewestNodes = 50;

  Time short_gap_at_{};
  Time lossy_until_{};
  TokenBucket copies_{kBytesPerSecond, kBytesPerSecond / 10};
};

}  // namespace ff
