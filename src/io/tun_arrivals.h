// A TUN device says neither when a packet came nor how long its queue is. A reader that never finds the queue
// empty would take its packets to be ever older, and drop young ones. So such a reader sends dated markers
// through the queue: whatever it reads after one came no earlier.
#pragma once

#include "io/arrival_bound.h"
#include "io/tun.h"

namespace ff {

class TunArrivals {
 public:
  struct Batch {
    std::span<const MutableBytes> packets;  // Valid until the next receive().
    Time received;                          // None of them reached the kernel earlier.
  };

  // The device has so many `queues`, and did not exist before `created`.
  TunArrivals(TunDevice& tun, size_t queues, Time created);

  Batch receive(Time now);
  void serialize(Archive& archive) { archive(bound_); }

 private:
  void send_markers(Time now);

  TunDevice& tun_;
  size_t queues_;
  ArrivalBound bound_;
  Descriptor socket_;
  Time marked_at_{};
  uint16_t port_ = 0;
  std::vector<MutableBytes> packets_;
};

}  // namespace ff
