#include "lab/fleet/wall_clock.h"

#include <fmt/format.h>

#include "lab/fleet/preload/shared_clock.h"
#include "lab/fleet/preloading.h"

namespace ff::lab {

WallClock::WallClock() : file_(memory_file("clock-offset")) { step(Duration::zero()); }

void WallClock::install(Command& command) const {
  std::ranges::copy(preloading(), std::back_inserter(command.environment));
  command.environment.push_back(fmt::format("{}={}", kClockOffsetVariable, path_of(file_)));
}

void WallClock::step(Duration by) {
  offset_ += by;
  checked(pwrite(file_.get(), &offset_, sizeof(offset_), 0), "cannot step a clock");
}

}  // namespace ff::lab
