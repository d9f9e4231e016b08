// The source ports of a forwarder's tunnels. Its sockets keep them from other programs.
#pragma once

#include "io/socket_address.h"
#include "io/udp_socket.h"
#include "wire/tunnel.h"

namespace ff {

class TunnelPorts {
 public:
  explicit TunnelPorts(const Endpoint& own) : ports_{own.port} {
    for (uint16_t number = 1; number < kTunnelPorts; ++number) {
      sockets_[number] = UdpSocket::bind({own.address, 0}, {.buffer_bytes = kQueueBytes});
      SocketAddress bound{};
      socklen_t size = sizeof(bound);
      checked(getsockname(sockets_[number].get(), &bound.any, &size), "cannot read a socket's address");
      ports_[number] = bound.endpoint().port;
    }
  }

  const std::array<uint16_t, kTunnelPorts>& ports() const { return ports_; }

 private:
  static constexpr size_t kQueueBytes = 2;  // Nothing is sent or read.

  std::array<uint16_t, kTunnelPorts> ports_;
  std::array<Descriptor, kTunnelPorts> sockets_;
};

}  // namespace ff
