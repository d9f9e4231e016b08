// Liveness counts both directions: a peer that speaks but cannot hear serves nobody, and counts as silent.
// But after a silence of either end, the peer needs a round trip to hear us again, and is believed meanwhile.
#pragma once

#include "fabric/base/clocks.h"

namespace ff {

// When a peer's heartbeats or reports have come, on the awake clock.
struct Speaker {
  Time spoke_at{};
  Time resumed_at{};

  void note(Time now) {
    if (!speaks(now)) resumed_at = now;
    spoke_at = now;
  }
  bool speaks(Time now) const { return now - spoke_at < kSuspectAfter; }
};

// A monitor's own end.
class TwoWay {
 public:
  explicit TwoWay(const Clocks& clocks) : clocks_(clocks) {}

  // Its reports and views are leaving.
  void note_sent() {
    if (falters()) resumed_at_ = clocks_.awake();
    sent_at_ = clocks_.now();
  }
  // Whether the peer would hear us by now, if it could.
  bool has_had_time(const Speaker& peer, Duration round_trip = {}) const {
    return !falters() && clocks_.awake() - std::max(peer.resumed_at, resumed_at_) >=
                             std::max(kReacquaintance, round_trip + 3 * kBeat);
  }

  void serialize(Archive& archive) { archive(sent_at_, resumed_at_); }

 private:
  bool falters() const { return clocks_.starved() || clocks_.now() - sent_at_ >= 3 * kBeat; }

  const Clocks& clocks_;
  Time sent_at_{};  // In real time, as the peers see it.
  Time resumed_at_{};
};

}  // namespace ff
