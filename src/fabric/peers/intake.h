// Only a receiver can see a loss, as a gap in its sender's sequence numbers. A datagram that was overtaken
// leaves a gap too, for a moment. So Intake counts what comes from one peer, and lets each gap stand for a
// while before it counts as missing.
#pragma once

#include <utility>

#include "fabric/transport/messages.h"

namespace ff {

// Of one direction's datagrams.
struct PathTotals {
  uint64_t sent = 0;
  uint64_t lost = 0;
};

class Intake {
 public:
  // For each datagram, once. Returns how many it has skipped.
  uint64_t note(Channel channel, uint64_t sequence) {
    const auto index = static_cast<size_t>(channel);
    const uint64_t skipped = sequence == next_[index] ? 0 : note_out_of_turn(index, sequence);
    next_[index] = std::max(next_[index], sequence + 1);
    shares_a_gap_[index] = false;
    ++(channel == Channel::kLiveness ? young_.of_liveness : young_.of_others);
    raw_.sent += 1 + skipped;
    raw_.lost += skipped;
    return skipped;
  }

  bool has_open_gaps() const { return young_.missing + old_.missing > 0; }
  // The gaps that have stood since before the last call become losses. Returns how many datagrams those are.
  uint64_t age() {
    total_.of_liveness += old_.of_liveness;
    total_.of_others += old_.of_others;
    total_.missing += old_.missing;
    return std::exchange(old_, std::exchange(young_, {})).missing;
  }
  // The node may have dropped datagrams itself, so the latest say nothing about the path.
  void discard_the_latest() { old_ = young_ = {}; }
  bool misses_most() const { return old_.missing > old_.of_liveness + old_.of_others; }

  const msg::Tally& total() {
    if (!has_open_gaps()) count_all();
    return total_;
  }
  // With every gap, whatever its age or cause.
  PathTotals at_face_value() const { return raw_; }

 private:
  static constexpr uint64_t kLongestGap = 1 << 16;  // A longer one is the first number of a new process.

  void count_all() {
    age();
    age();
  }
  uint64_t note_out_of_turn(size_t channel, uint64_t sequence) {
    if (sequence < next_[channel]) {
      if (has_open_gaps()) --(old_.missing > 0 ? old_ : young_).missing;
      if (raw_.lost > 0) raw_ = {raw_.sent - 1, raw_.lost - 1};
      return 0;
    }
    const uint64_t gap = sequence - next_[channel];
    if (next_[channel] == 0 || gap >= kLongestGap) return 0;
    // An outage leaves a gap on each channel, which shows with that channel's next datagram. One counts.
    if (shares_a_gap_[channel]) return gap;
    if (gap > 1) shares_a_gap_.fill(true);
    if (!has_open_gaps()) count_all();
    young_.missing += gap;
    return gap;
  }

  std::array<uint64_t, kChannels> next_{};  // After the highest that has come.
  std::array<bool, kChannels> shares_a_gap_{};
  msg::Tally young_{};
  msg::Tally old_{};
  msg::Tally total_{};
  PathTotals raw_;
};

}  // namespace ff
