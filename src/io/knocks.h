// Lets a peer end a loop's rest. Whatever comes to a UDP socket wakes all who wait on it, so a knock is
// steered to a second socket with the same address, and a resting loop waits on that one alone. The datagrams
// that matter keep their socket and their order.
#pragma once

#include "io/udp_socket.h"

namespace ff {

class Knocks {
 public:
  // A socket that takes from `main` every datagram of exactly `bytes`.
  static Descriptor bind_beside(const UdpSocket& main, size_t bytes);
  explicit Knocks(Descriptor bound) : socket_(std::move(bound), {.batch = 16}) {}

  // Readable from a knock until clear().
  int fd() const { return socket_.fd(); }
  void clear() { socket_.receive(); }

 private:
  UdpSocket socket_;
};

}  // namespace ff
