// A packet that the kernel leaves to user space waits in a queue, and the flow's next one could overtake it.
// TCP mends that, but a game or QUIC takes it for loss. So a UDP flow's slot says when one of its packets was
// last left, and the process says up to when it has sent all such packets on. Until it has, the flow's
// packets are all left to it. This file compiles for both.
#pragma once

#include "packet/time.h"
#include "table/once.h"

namespace ff {

// What the kernel and the process tell each other about all flows, on CLOCK_BOOTTIME.
struct alignas(64) Handling {
  bool keeps_order() const { return load_once(sent_until_ns) != 0; }

  uint64_t sent_until_ns;  // 0 while the process is overloaded, and flows had better overtake it.
  uint64_t last_left_ns;
};

// It has 16 bits, and comes round in 4 s. An old one that seems new only sends a packet through user space.
struct LeftAt {
  // Only a datagram's first fragment names its flow, and the others may follow so much later.
  static constexpr uint64_t kFragmentsTakeNs = 30'000'000;

  static uint16_t ticks_of(uint64_t ns) { return static_cast<uint16_t>(ns >> 16); }
  static uint16_t between(uint16_t earlier, uint16_t later) { return later - earlier; }

  bool is_set() const { return load_once(ticks) != 0; }
  // Whether the process may still have that packet.
  bool is_pending(const Handling& handling, uint64_t now_ns) const {
    const uint16_t left = load_once(ticks);
    if (left == 0 || !handling.keeps_order()) return false;
    const uint16_t sent = ticks_of(load_once(handling.sent_until_ns));
    return between(sent, left) <= between(sent, ticks_of(now_ns + kFragmentsTakeNs) + 1);
  }

  void set(Handling& handling, uint64_t now_ns, bool is_fragment = false) {
    store_once(handling.last_left_ns, now_ns);
    const uint16_t fresh = ticks_of(now_ns + (is_fragment ? kFragmentsTakeNs : 0)) | 1;
    const uint16_t old = load_once(ticks);
    if (old == 0 || between(fresh, old) > ticks_of(kFragmentsTakeNs) + 2) store_once(ticks, fresh);
  }
  // A packet has passed in the kernel.
  void clear() {
    if (is_set()) store_once(ticks, uint16_t{0});
  }

  uint16_t ticks;
};

}  // namespace ff
