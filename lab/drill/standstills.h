// Times when the machine itself stood still, as a virtual one does when its host has other things to do.
#pragma once

#include <thread>
#include <vector>

#include "packet/time.h"

namespace ff::lab {

struct Gap {
  Duration from;
  Duration to;
  bool operator==(const Gap&) const = default;
};

// The times that lie in at least `least` gaps, in order.
std::vector<Gap> common_gaps(const std::vector<Gap>& gaps, int least);

// The worst added delay, given each slice's worst, less the standstills that such a byte can have met.
Duration worst_net_delay(const std::vector<Duration>& worst_by_slice, const std::vector<Gap>& standstills);

// A real-time thread on each core, which no node can keep waiting. A user who may not have those sees none.
class StandstillWatch {
 public:
  struct Core {
    std::vector<Gap> gaps;
    Duration longest_stall{};
  };

  explicit StandstillWatch(Time origin);

  // Ends the watch. Returns when, since the origin, most cores stood: a few may be held up by the nodes' own
  // system calls.
  std::vector<Gap> finish();
  // After that: the longest that any one core kept its thread waiting, even if that was no real-time one.
  Duration longest_stall() const;

 private:
  std::vector<Core> by_core_;
  std::vector<std::jthread> threads_;
};

}  // namespace ff::lab
