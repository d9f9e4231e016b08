#include "node/freeze_guard.h"

#include <condition_variable>
#include <csignal>
#include <mutex>

#include "io/descriptor.h"
#include "packet/time.h"

namespace ff {
namespace {

constexpr time_t kLongestFreezeSeconds = 3;  // A host's players wait for 5.
constexpr Duration kBetweenSignsOfLife = 100ms;

}  // namespace

FreezeGuard::FreezeGuard() {
  sigevent end{};
  end.sigev_notify = SIGEV_SIGNAL;
  end.sigev_signo = SIGKILL;
  checked(timer_create(CLOCK_MONOTONIC, &end, &timer_), "cannot make a timer");
  put_off();
  thread_ = std::jthread([this](const std::stop_token& stop) {
    std::mutex unshared;
    std::unique_lock lock(unshared);
    for (; !stop.stop_requested(); put_off())
      std::condition_variable_any().wait_for(lock, stop, kBetweenSignsOfLife, [] { return false; });
  });
}

FreezeGuard::~FreezeGuard() {
  thread_ = {};
  timer_delete(timer_);
}

void FreezeGuard::put_off() const {
  const itimerspec due{.it_value = {.tv_sec = kLongestFreezeSeconds}};
  timer_settime(timer_, 0, &due, nullptr);
}

}  // namespace ff
