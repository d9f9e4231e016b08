// A starved node's socket can hold many seconds of datagrams, while the kernel drops the fresh ones. TCP
// would take its time-outs from those round trips, and stay silent for minutes after the shortage. So
// players' packets that are known to be that old are dropped unopened, which also lets the node catch up.
#pragma once

#include <deque>

#include "fabric/base/timing.h"
#include "io/udp_socket.h"
#include "node/unread_datagrams.h"
#include "wire/kernel_echo.h"

namespace ff {

class Backlog {
 public:
  // After each receive(), which began at `now`.
  void note_batch(const UdpSocket& socket, Time now) {
    batch_came_by_ = marks_.empty() ? now : marks_.front().at;
    if (socket.drained()) return marks_.clear();
    taken_ += socket.batch_queue_bytes();
    while (!marks_.empty() && marks_.front().end <= taken_) marks_.pop_front();
    if (marks_.empty() || now - marks_.back().at >= kBeat)
      marks_.push_back({now, taken_ + socket.waiting_queue_bytes()});
  }

  // Of the last batch, since a read first found it in the socket. What has come during a pause has only just
  // begun to wait, since it may be of any age.
  Duration wait(Time now) const { return now - batch_came_by_; }

  // From what is left of the last batch, which a starved node may take seconds over.
  void drop_stale(UnreadDatagrams& unread, Time now) {
    if (wait(now) > kLongestWait) drops_ += unread.drop_if(is_of_tunnel);
  }
  uint64_t drops() const { return drops_; }

 private:
  static constexpr Duration kLongestWait = kDeadAfter;  // A pause that must cost nothing is shorter.

  struct Mark {
    Time at;
    uint64_t end;  // Of what the socket then held, as `taken_` counts.
  };

  static bool is_of_tunnel(Bytes datagram) {
    return datagram.size() > kKnockBytes && Channel{datagram[kChannelOffset]} == Channel::kTunnel &&
           !KernelEcho::is(datagram);
  }

  std::deque<Mark> marks_;
  Time batch_came_by_{};
  uint64_t taken_ = 0;  // In bytes of the kernel's queue.
  uint64_t drops_ = 0;
};

}  // namespace ff
