// What a running process has used. All are 0 for one that is gone.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <cstdint>
#include <ctime>
#include <fstream>

namespace ff::lab {

inline double cpu_seconds(pid_t pid) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &used) != 0) return 0;
  return static_cast<double>(used.tv_sec) + (static_cast<double>(used.tv_nsec) / 1e9);
}

struct Scheduled {
  double ran_s = 0;
  double waited_s = 0;  // For a core.
};

inline Scheduled first_thread_of(pid_t pid) {
  double ran_ns = 0;
  double waited_ns = 0;
  std::ifstream(fmt::format("/proc/{}/schedstat", pid)) >> ran_ns >> waited_ns;
  return {ran_ns / 1e9, waited_ns / 1e9};
}

inline uint64_t resident_bytes(pid_t pid) {
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> mapped_pages >> resident_pages;
  return resident_pages * static_cast<uint64_t>(getpagesize());
}

}  // namespace ff::lab
