// The lab's share of the cores.
#pragma once

#include <algorithm>
#include <cmath>

#include "io/cores.h"

namespace ff::lab {

// Threads for one of the lab's jobs. The fabric needs cores too, so a job gets a quarter of them at most.
inline int threads_for_job(double needed) {
  const size_t most = allowed_cores().size() / 4;
  return static_cast<int>(std::max(1.0, std::min(std::ceil(needed), static_cast<double>(most))));
}

}  // namespace ff::lab
