// Runs the slowed clock of lab/fleet/preload. With no fixed factor it lays the time piece by piece, and none
// that is more than a few milliseconds ahead of a thread which only waits for the machine. A node's own CPU
// time does not hold the clock back, since the node sleeps that off.
#pragma once

#include <optional>
#include <thread>
#include <vector>

#include "lab/fleet/preload/shared_clock.h"

namespace ff::lab {

// Past the preloaded library.
Nanos read_real_clock(clockid_t clock = CLOCK_MONOTONIC);

class ClockKeeper {
 public:
  // For a clock that is all zeros, and that nobody reads yet. It starts at the real time.
  static void wind_up(SharedClock& clock, std::optional<double> factor);

  explicit ClockKeeper(SharedClock& clock);

 private:
  // A thread that a packet or another thread has woken early, and that has yet to say so.
  struct Woken {
    const ClockSlot* slot;
    Nanos due;
    Nanos seen_at;
  };

  void keep(const std::stop_token& stop);
  // Also sets off the timers that are due.
  Nanos earliest_due(Nanos now, bool is_stuck);
  Nanos earliest_woken(Nanos now, bool is_stuck);
  bool lay_pieces(Nanos until, bool has_stood);
  void look_at_next_slot(Nanos now);

  SharedClock& clock_;
  double factor_;
  size_t next_slot_ = 0;
  std::vector<Woken> woken_;
  std::jthread thread_;
};

}  // namespace ff::lab
