// A library that a drill preloads into its processes, to step their wall clocks or to slow all their clocks.
// It replaces those functions of the C library that read the time or wait for one. CPU clocks stay real.
#pragma once

#include <dlfcn.h>

#include "lab/fleet/preload/shared_clock.h"

// NOLINTNEXTLINE(cppcoreguidelines-macro-usage): the C library's function, found by its name.
#define REAL(name) ff::lab::real<name>(#name)

#pragma GCC visibility push(hidden)
namespace ff::lab {

using namespace std::chrono_literals;

template <auto Function>
auto real(const char* name) {
  static constinit std::atomic<void*> found{};
  if (found == nullptr) found = dlsym(RTLD_NEXT, name);
  return reinterpret_cast<decltype(Function)>(found.load());
}

// clock.cxx
extern SharedClock* slow_clock;  // Null in real time.
Nanos read_real(clockid_t clock = CLOCK_MONOTONIC);
SharedClock::Reading read_slow();
Nanos offset_of(clockid_t clock);  // What it is ahead of the slowed monotonic clock.
int read_clock(clockid_t clock, timespec* now);

// threads.cxx
void limit_to_one_core();
// Sleeps until the slowed clock has caught up with the CPU time that this thread of a node has used.
void pay_for_cpu();
void note_wait(Nanos end, bool is_timed);
void note_waking();
// How long to wait in real time, so as not to wake after `end`. It may have to be followed by another wait.
Nanos real_wait_for(Nanos end);

// go_runtime.cxx
void lend_clock_to_go(char** environment);

}  // namespace ff::lab
#pragma GCC visibility pop
