// Where each thread stands in slowed time. A slowed clock alone would make every node that many times faster
// than a real core. So a node's thread sleeps off its CPU time before it reads the clock, sends or waits.
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "lab/fleet/preload/preload.h"

namespace ff::lab {
namespace {

constexpr Nanos kBetweenPayments = 100us;  // Of real time. Reading a CPU clock is a system call.
constexpr Nanos kMostAhead = 250us;
// A thread may make up for so long a wait for a core. After a longer one it was stopped, and makes up
// nothing.
constexpr Nanos kMostBehind = 5ms;
// While a node's threads together use more than their core, each gets no more than a third of it.
constexpr Nanos kNodeMostAhead = 5ms;
constexpr int kSharers = 3;
constexpr Nanos kBetweenLooksAtAStandingClock = 1ms;
constexpr Nanos kLongestWaitInOnePart = 25ms;

struct Thread {
  ClockSlot* slot = nullptr;
  Nanos paid_at{};  // In real time.
  Nanos cpu_paid{};
  Nanos position{};  // When a core of its own would have come this far.
};

bool has_one_core = false;
constinit std::atomic<Nanos> node_position{};
constinit thread_local Thread self;

void publish(Nanos due, bool is_timed) {
  if (slow_clock->has_one_pace()) return;
  if (self.slot == nullptr) self.slot = &slow_clock->claim_slot(gettid());
  self.slot->is_timed = is_timed;
  self.slot->due = due;
}

// Returns how far the node is ahead of its one core.
Nanos charge_node(Nanos used, Nanos now) {
  Nanos before = node_position;
  while (!node_position.compare_exchange_weak(before, std::max(before, now - kMostBehind) + used)) {
  }
  return before - now;
}

Nanos unless_stopped(Nanos position, Nanos now) { return position < now - kMostBehind ? now : position; }

}  // namespace

void limit_to_one_core() {
  has_one_core = true;
  pay_for_cpu();
}

void pay_for_cpu() {
  if (!has_one_core || read_real() - self.paid_at < kBetweenPayments) return;
  const int error = errno;
  const Nanos cpu = read_real(CLOCK_THREAD_CPUTIME_ID);
  const Nanos used = cpu - std::exchange(self.cpu_paid, cpu);
  const Nanos now = read_slow().now;
  const int sharers = charge_node(used, now) > kNodeMostAhead ? kSharers : 1;
  self.position =
      unless_stopped(self.position + used, now) + ((sharers - 1) * std::min(used, kNodeMostAhead));
  if (self.position > now + kMostAhead) {
    publish(self.position, true);
    while (read_slow().now < self.position) {
      const timespec wait = timespec_of(real_wait_for(self.position));
      REAL(nanosleep)(&wait, nullptr);
    }
    self.position = unless_stopped(self.position, read_slow().now);
  }
  publish(self.position, false);
  self.paid_at = read_real();
  errno = error;
}

void note_wait(Nanos end, bool is_timed) {
  pay_for_cpu();
  publish(end, is_timed);
}

// A thread of the lab or of etcd pays nothing. It stays due from its waking until it waits again.
void note_waking() {
  self.position = std::max(self.position, read_slow().now);
  publish(self.position, false);
}

Nanos real_wait_for(Nanos end) {
  const auto [now, factor, stands] = read_slow();
  if (end <= now) return 0ns;
  const Nanos left = stands ? std::max(end - now, kBetweenLooksAtAStandingClock) : end - now;
  if (slow_clock->has_one_pace() || left <= kLongestWaitInOnePart) return scaled(left, factor);
  // Even if the clock gathers speed as fast as it can, it will not have come further.
  return scaled(left, factor / (1 + (left / (1.0 * SharedClock::kFallTime))));
}

}  // namespace ff::lab
