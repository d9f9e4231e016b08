// A wall clock that can be stepped for some processes without touching the machine's.
#pragma once

#include "lab/fleet/processes.h"

namespace ff::lab {

class WallClock {
 public:
  WallClock();

  // Makes the command's process read this clock.
  void install(Command& command) const;
  void step(Duration by);

 private:
  Descriptor file_;
  std::chrono::nanoseconds offset_{};
};

}  // namespace ff::lab
