// The cores on which a thread may run.
#pragma once

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "io/descriptor.h"

namespace ff::lab {

inline std::vector<int> allowed_cores() {
  cpu_set_t set;
  checked(sched_getaffinity(0, sizeof(set), &set), "cannot list the cores");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

inline cpu_set_t core_set(const std::vector<int>& cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  return set;
}

inline void confine_this_thread(const std::vector<int>& cores) {
  const cpu_set_t set = core_set(cores);
  checked(sched_setaffinity(0, sizeof(set), &set), "cannot give up cores");
}

// Threads for one of the lab's jobs. The fabric needs cores too, so a job gets a quarter of them at most.
inline int threads_for_job(double needed) {
  const size_t most = allowed_cores().size() / 4;
  return static_cast<int>(std::max(1.0, std::min(std::ceil(needed), static_cast<double>(most))));
}

}  // namespace ff::lab
