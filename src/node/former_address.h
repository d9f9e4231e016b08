// Where an agent was before it moved within its machine. The others send there until etcd has told them of
// the move, which can take longer than they wait for a silent host.
#pragma once

#include <optional>

#include "io/poller.h"
#include "io/udp_socket.h"
#include "packet/time.h"

namespace ff {

class FormerAddress {
 public:
  explicit FormerAddress(const std::optional<Endpoint>& address) {
    if (address) socket_.emplace(*address);
  }

  void wake(Poller& poller, uint32_t token) const {
    if (socket_) poller.watch(socket_->fd(), token);
  }

  // It gives the address up once nobody sends there.
  std::span<const Datagram> receive(Time now) {
    if (!socket_) return {};
    const std::span<const Datagram> batch = socket_->receive();
    if (!batch.empty() || !used_at_) used_at_ = now;
    if (now - *used_at_ < kUnusedAfter) return batch;
    socket_.reset();
    return {};
  }
  bool drained() const { return !socket_ || socket_->drained(); }

 private:
  static constexpr Duration kUnusedAfter = 5s;

  std::optional<UdpSocket> socket_;
  std::optional<Time> used_at_;
};

}  // namespace ff
