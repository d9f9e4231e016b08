// Tells from gaps in the numbers of its own site's heartbeats and views whether a node loses most of what it
// is sent. It is then never silent for long, so nothing else would notice.
#pragma once

#include <utility>

#include "fabric/base/timing.h"
#include "membership/ids.h"

namespace ff {

class IntakeWatch {
 public:
  // For each of those datagrams, once.
  void note(NodeId sender, uint64_t skipped, Time now) {
    if (skipped <= kLongestGap) missing_ += skipped;  // A longer gap is a cut, a restart or a pause.
    if (std::exchange(last_sender_, sender) != sender && received_ > 0) has_two_senders_ = true;
    if (++received_ + missing_ < kSample || now - began_at_ < kShortestSample) return;
    // With one sender, the fault may be that one's or its path's.
    const bool is_borne_out = std::exchange(has_two_senders_, false) || far_ones_are_lost(now);
    const bool is_bad = is_borne_out && 2 * missing_ > 3 * received_;
    if (is_bad && was_bad_) lossy_until_ = now + kRememberedFor;
    was_bad_ = is_bad;
    received_ = missing_ = 0;
    began_at_ = now;
  }
  // The same for any datagram from another site. Those only bear out the others: their links may be at fault.
  void note_far(uint64_t skipped, Time now) {
    if (skipped <= kLongestGap) far_missing_ += skipped;
    if (++far_received_ + far_missing_ < kSample) return;
    far_lossy_until_ = 2 * far_missing_ > 3 * far_received_ ? now + kRememberedFor : Time{};
    far_received_ = far_missing_ = 0;
  }
  bool loses_most(Time now) const { return now < lossy_until_; }

 private:
  static constexpr uint64_t kLongestGap = 15;
  static constexpr uint64_t kSample = 32;
  static constexpr Duration kShortestSample = 500ms;
  static constexpr Duration kRememberedFor = 5s;

  bool far_ones_are_lost(Time now) const { return now < far_lossy_until_; }

  uint64_t received_ = 0;
  uint64_t missing_ = 0;
  NodeId last_sender_ = NodeId::kNone;
  bool has_two_senders_ = false;
  bool was_bad_ = false;
  Time began_at_{};
  Time lossy_until_{};
  uint64_t far_received_ = 0;
  uint64_t far_missing_ = 0;
  Time far_lossy_until_{};
};

}  // namespace ff
