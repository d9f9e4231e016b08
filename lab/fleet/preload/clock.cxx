// Reading the time. A step moves the wall clock and leaves the monotonic ones alone, as a real step does.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>

#include <cstdlib>

#include "lab/fleet/preload/preload.h"

namespace ff::lab {
namespace {

const std::atomic<Nanos>* wall_step = nullptr;

template <typename Shared>
Shared* map_file_named_by(const char* variable) {
  const char* path = getenv(variable);
  if (path == nullptr) return nullptr;
  const int fd = open(path, O_RDWR | O_CLOEXEC);
  void* memory = mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (memory == MAP_FAILED) abort();
  close(fd);
  return static_cast<Shared*>(memory);
}

[[gnu::constructor]] void join_the_drill(int /*count*/, char** /*arguments*/, char** environment) {
  wall_step = map_file_named_by<std::atomic<Nanos>>(kClockOffsetVariable);
  slow_clock = map_file_named_by<SharedClock>(kSlowClockVariable);
  if (slow_clock == nullptr) return;
  read_real();  // Go may first ask in a signal handler, where no symbol may be looked up.
  if (getenv(kGoProgramVariable) != nullptr) lend_clock_to_go(environment);
  if (getenv(kOneCoreVariable) != nullptr) limit_to_one_core();
}

}  // namespace

SharedClock* slow_clock = nullptr;

Nanos read_real(clockid_t clock) {
  timespec now{};
  REAL(clock_gettime)(clock, &now);
  return nanos_of(now);
}

SharedClock::Reading read_slow() {
  return slow_clock->read([] { return read_real(); });
}

Nanos offset_of(clockid_t clock) {
  if (clock != CLOCK_REALTIME && clock != CLOCK_REALTIME_COARSE && clock != CLOCK_TAI) return 0ns;
  return (slow_clock != nullptr ? slow_clock->wall_offset : 0ns) +
         (wall_step != nullptr ? wall_step->load() : 0ns);
}

int read_clock(clockid_t clock, timespec* now) {
  const bool counts_cpu = clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID;
  if (counts_cpu) return REAL(clock_gettime)(clock, now);
  *now = timespec_of((slow_clock != nullptr ? read_slow().now : read_real(clock)) + offset_of(clock));
  return 0;
}

}  // namespace ff::lab

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {
  ff::lab::pay_for_cpu();
  return ff::lab::read_clock(clock, now);
}

extern "C" int gettimeofday(timeval* now, void* /*zone*/) noexcept {
  timespec precise{};
  clock_gettime(CLOCK_REALTIME, &precise);
  *now = {precise.tv_sec, precise.tv_nsec / 1000};
  return 0;
}

extern "C" time_t time(time_t* now) noexcept {
  timespec precise{};
  clock_gettime(CLOCK_REALTIME, &precise);
  if (now != nullptr) *now = precise.tv_sec;
  return precise.tv_sec;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
