// A node that runs only now and then is never dead, since each heartbeat clears it, yet players wait for it.
// So each node says how short of time it is, and its monitors relieve it of its duties if its peers have time
// for them. If many are short at once, as in a site's loss at the peak, all carry on.
#pragma once

#include "fabric/knowledge.h"

namespace ff {

class StrainGauge {
 public:
  // With each beat.
  msg::Strain measure(const Knowledge& node) {
    const Duration span = node.now() - std::exchange(measured_at_, node.now()).value_or(node.now());
    const bool is_behind = node.clocks.behind() || node.load.behind();
    const bool has_paused = span > kSuspectAfter;
    const bool is_lost = has_paused || (node.clocks.starved() && is_behind);
    if (has_paused) paused_at_ = node.now();
    lost_ = std::clamp(lost_ + (has_paused ? kLongestHitch
                                : is_lost  ? span
                                           : -span / 2),
                       Duration{}, kMostLost);
    is_starved_ = lost_ > (is_starved_ ? Duration{} : kStarvedAfter);
    if (node.clocks.starved()) busy_until_ = node.now() + kRecoversWithin;
    if (is_starved_)
      return node.now() - paused_at_ < kStarvedAfter ? msg::Strain::kStutters : msg::Strain::kStarved;
    const bool is_busy =
        lost_ > Duration{} || node.now() < busy_until_ || is_behind || node.load.lately_behind();
    return is_busy ? msg::Strain::kBusy : msg::Strain::kNone;
  }

 private:
  static constexpr Duration kStarvedAfter = 2 * kLongestHitch;  // Two pauses are not enough, however long.
  static constexpr Duration kMostLost = 2 * kStarvedAfter;
  // So that the last to recover from a common shortage is not relieved when it is over.
  static constexpr Duration kRecoversWithin = 2 * kMostLost + kLongestHitch;

  std::optional<Time> measured_at_;
  Time paused_at_{};
  Time busy_until_{};
  Duration lost_{};
  bool is_starved_ = false;
};

// Of a site's forwarders, or of its hosts.
struct StrainTally {
  size_t all = 0;
  size_t strained = 0;
  size_t starved = 0;
  size_t stuttering = 0;
  size_t swamped = 0;
  bool outsiders_are_strained = false;  // They would stand in for a node that has no peer in its site.

  void add(msg::Strain strain, bool flooded) {
    swamped += strain != msg::Strain::kNone && flooded ? 1 : 0;
    ++all;
    strained += strain != msg::Strain::kNone ? 1 : 0;
    starved += strain >= msg::Strain::kStarved ? 1 : 0;
    stuttering += strain == msg::Strain::kStutters ? 1 : 0;
  }
  // The duties that the others take may make them busy, which is no reason to hand those back.
  bool can_spare_the_starved(bool already_does) const {
    // Work makes no process pause. If all do, the fault is their site's, and would not follow its players.
    if (all <= 1 || stuttering == all) return already_does || !outsiders_are_strained;
    return (already_does ? starved : strained) <= std::max<size_t>(1, all / 4);
  }
};

}  // namespace ff
