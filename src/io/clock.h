// The clocks that the product reads.
#pragma once

#include <ctime>

#include "packet/time.h"

namespace ff {

inline Time clock_now() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return Time{std::chrono::seconds{now.tv_sec} + Duration{now.tv_nsec / 1000}};
}

// It may be wrong or step, so no answer may depend on it.
inline Duration wall_clock() {
  return std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

}  // namespace ff
