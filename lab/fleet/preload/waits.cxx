// Every way in which the programs and their libraries wait for a time. tests/drill/test_slow_motion.py fails
// if they take up another.
#include <linux/futex.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <bit>
#include <cerrno>
#include <csignal>
#include <cstdarg>

#include "lab/fleet/preload/preload.h"

namespace ff::lab {
namespace {

Nanos after(Nanos span) {
  pay_for_cpu();
  return span < 0ns ? kEndOfTime : std::min(kEndOfTime, read_slow().now + span);
}

Nanos after(const timespec* span) { return after(span == nullptr ? -1ns : nanos_of(*span)); }

// Repeats `wait(real_timeout)` for as long as it says that it timed out, and the slowed `end` has not come.
template <typename Wait>
void wait_until(Nanos end, Wait wait) {
  timespec part = timespec_of(real_wait_for(end));
  if (nanos_of(part) == 0ns) return void(wait(&part));
  note_wait(end, true);
  while (wait(end == kEndOfTime ? nullptr : &part) && read_slow().now < end)
    part = timespec_of(real_wait_for(end));
  const int error = errno;
  note_waking();
  errno = error;
}

int wait_for_events(int fd, epoll_event* events, int most, Nanos end, const sigset_t* mask) {
  int count = 0;
  wait_until(end,
             [&](timespec* part) { return (count = REAL(epoll_pwait2)(fd, events, most, part, mask)) == 0; });
  return count;
}

// The drill's ClockKeeper runs a timer that sends a signal, since it must go off in a stopped process too.
ClockSlot* slot_of(timer_t timer) {
  if (slow_clock == nullptr) return nullptr;
  auto* slot = static_cast<ClockSlot*>(timer);
  return slot >= slow_clock->slots.begin() && slot < slow_clock->slots.end() ? slot : nullptr;
}

}  // namespace
}  // namespace ff::lab

using namespace ff::lab;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" {

int nanosleep(const timespec* span, timespec* left) {
  if (slow_clock == nullptr) return REAL(nanosleep)(span, left);
  const Nanos end = after(span);
  int result = 0;
  wait_until(end, [&](timespec* part) { return (result = ppoll(nullptr, 0, part, nullptr)) == 0; });
  if (result != 0 && left != nullptr) *left = timespec_of(std::max(0ns, end - read_slow().now));
  return result;
}

int epoll_pwait2(int fd, epoll_event* events, int most, const timespec* span, const sigset_t* mask) {
  if (slow_clock == nullptr) return REAL(epoll_pwait2)(fd, events, most, span, mask);
  return wait_for_events(fd, events, most, after(span), mask);
}

int epoll_wait(int fd, epoll_event* events, int most, int span_ms) {
  if (slow_clock == nullptr) return REAL(epoll_wait)(fd, events, most, span_ms);
  return wait_for_events(fd, events, most, after(span_ms * 1ms), nullptr);
}

int poll(pollfd* files, nfds_t count, int span_ms) {
  if (slow_clock == nullptr) return REAL(poll)(files, count, span_ms);
  int ready = 0;
  wait_until(after(span_ms * 1ms),
             [&](timespec* part) { return (ready = ppoll(files, count, part, nullptr)) == 0; });
  return ready;
}

int sigtimedwait(const sigset_t* signals, siginfo_t* info, const timespec* span) {
  if (slow_clock == nullptr) return REAL(sigtimedwait)(signals, info, span);
  int signal = 0;
  wait_until(after(span), [&](timespec* part) {
    return (signal = REAL(sigtimedwait)(signals, info, part)) < 0 && errno == EAGAIN;
  });
  return signal;
}

// An early end is a spurious waking, which every caller must expect. The clock does not wait for such a
// sleeper, since the mutex may be held by a thread that waits for the clock.
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* until) {
  if (slow_clock == nullptr) return REAL(pthread_cond_clockwait)(condition, mutex, clock, until);
  const Nanos end = nanos_of(*until) - offset_of(clock);
  note_wait(end, false);
  const timespec part = timespec_of(read_real() + real_wait_for(end));
  const int result = REAL(pthread_cond_clockwait)(condition, mutex, CLOCK_MONOTONIC, &part);
  note_waking();
  return result == ETIMEDOUT && read_slow().now < end ? 0 : result;
}

// std::future waits on a futex until a time of the clock.
long syscall(long number, ...) noexcept {  // NOLINT(cert-dcl50-cpp)
  std::array<long, 6> words{};
  va_list list;
  va_start(list, number);
  for (long& word : words) word = va_arg(list, long);
  va_end(list);
  const long operation = words[1];
  if (slow_clock == nullptr || number != SYS_futex || (operation & FUTEX_CMD_MASK) != FUTEX_WAIT_BITSET ||
      words[3] == 0)
    return REAL(syscall)(number, words[0], words[1], words[2], words[3], words[4], words[5]);
  const clockid_t clock = (operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  long result = 0;
  wait_until(nanos_of(*std::bit_cast<const timespec*>(words[3])) - offset_of(clock), [&](timespec* part) {
    result = REAL(syscall)(number, words[0], FUTEX_WAIT | (operation & FUTEX_PRIVATE_FLAG), words[2], part);
    return result < 0 && errno == ETIMEDOUT;
  });
  return result;
}

// Asio's timer, which it sets again if that ends early.
int timerfd_settime(int fd, int flags, const itimerspec* timer, itimerspec* old) noexcept {
  const Nanos value = nanos_of(timer->it_value);
  if (slow_clock == nullptr || value == 0ns) return REAL(timerfd_settime)(fd, flags, timer, old);
  const Nanos end = (flags & TFD_TIMER_ABSTIME) != 0 ? value : after(value);
  const itimerspec part{.it_value = timespec_of(real_wait_for(end) + 1ns)};
  return REAL(timerfd_settime)(fd, 0, &part, old);
}

int timer_create(clockid_t clock, sigevent* event, timer_t* timer) noexcept {
  if (slow_clock == nullptr || event == nullptr || event->sigev_notify != SIGEV_SIGNAL)
    return REAL(timer_create)(clock, event, timer);
  ClockSlot& slot = slow_clock->claim_slot(getpid());
  slot.signal = event->sigev_signo;
  *timer = &slot;
  return 0;
}

int timer_settime(timer_t timer, int flags, const itimerspec* setting, itimerspec* old) noexcept {
  ClockSlot* slot = slot_of(timer);
  if (slot == nullptr) return REAL(timer_settime)(timer, flags, setting, old);
  slot->due = nanos_of(setting->it_value) == 0ns ? kEndOfTime : after(&setting->it_value);
  return 0;
}

int timer_delete(timer_t timer) noexcept {
  ClockSlot* slot = slot_of(timer);
  if (slot == nullptr) return REAL(timer_delete)(timer);
  slot->due = kEndOfTime;
  return 0;
}

// The kernel's own timers cannot be slowed. On loopback a drill's faults never set them off, and a stall of
// the machine must not.
int setsockopt(int fd, int level, int name, const void* value, socklen_t size) noexcept {
  const bool is_watchdog =
      (level == IPPROTO_TCP && name == TCP_USER_TIMEOUT) || (level == SOL_SOCKET && name == SO_KEEPALIVE);
  return slow_clock != nullptr && is_watchdog ? 0 : REAL(setsockopt)(fd, level, name, value, size);
}

int sendmmsg(int fd, mmsghdr* messages, unsigned count, int flags) {
  pay_for_cpu();
  return REAL(sendmmsg)(fd, messages, count, flags);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
