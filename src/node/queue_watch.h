// An overloaded node misses packets that have reached its machine, and must not take that for their senders'
// silence. This watches the node's own queues for the signs: the kernel has dropped a datagram, or they have
// not been empty for long. The second sign stands for a TUN device too, whose drops nobody is told of.
#pragma once

#include "fabric/base/timing.h"
#include "io/udp_socket.h"

namespace ff {

class QueueWatch {
 public:
  // After each pass. `drained` says whether it has left every queue empty.
  bool is_overloaded(const UdpSocket& socket, bool drained, Time now) {
    const bool stands = now - emptied_at_ > kSuspectAfter;
    if (drained) emptied_at_ = now;
    if (now < counted_at_ + kBeat) return stands;
    counted_at_ = now;
    const uint64_t drops = socket.receive_drops();
    if (std::exchange(drops_, drops) != drops) dropped_at_ = now;
    return has_dropped(now) || stands;
  }
  // Whether the call with this time found the first sign.
  bool has_dropped(Time now) const { return dropped_at_ == now; }

 private:
  Time emptied_at_{};
  Time counted_at_{};
  Time dropped_at_{};
  uint64_t drops_ = 0;
};

}  // namespace ff
