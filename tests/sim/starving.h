// A process that is short of CPU.
#pragma once

#include "tests/sim/stage.h"

namespace ff::lab::sim {

// Until `end`, the process runs for a moment after each wait.
inline void starve(Stage& stage, Process& process, Duration wait, Time end, Duration runs = 1ms) {
  Timeline& timeline = stage.world.timeline;
  if (timeline.now() + wait > end) return;
  process.pause();
  timeline.after(wait, [&, wait, end, runs] {
    process.resume();
    timeline.after(runs, [&, wait, end, runs] { starve(stage, process, wait, end, runs); });
  });
}

}  // namespace ff::lab::sim
