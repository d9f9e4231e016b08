// The kernel holds a UDP flow back while this process may have one of its packets: see table/left_at.h. After
// each pass of the packet loop, this tells the kernel how far the process has come.
#pragma once

#include <algorithm>

#include "table/shared_slots.h"

namespace ff {

class PathOrder {
 public:
  // A packet is in its queue so long after the kernel has noted it.
  static constexpr Duration kQueuedWithin = 250us;
  // Behind a lasting queue no busy flow would ever return to the kernel, and so the overload would not end.
  static constexpr Duration kLongestBacklog = 100ms;

  // What has been read may wait for about `batch` before it is sent.
  explicit PathOrder(Duration batch) : lag_(kQueuedWithin + 2 * batch) {}

  // For a pass that has sent what it read. Returns when another would let a flow return to the kernel.
  Time on_pass(Handling& handling, Time began, bool drained, Time now) {
    backlog_since_ = drained ? Time::max() : std::min(backlog_since_, now);
    if (!drained) {
      if (now - backlog_since_ >= kLongestBacklog) store_once(handling.sent_until_ns, uint64_t{0});
      return Time::max();
    }
    store_once(handling.sent_until_ns, SlotTime::ns_of(began - lag_));
    // A slot's time is rounded, by less than this.
    const Time due = Time{Duration{load_once(handling.last_left_ns) / 1000}} + lag_ + 140us;
    return due > began ? due : Time::max();
  }

 private:
  Duration lag_;
  Time backlog_since_ = Time::max();
};

}  // namespace ff
