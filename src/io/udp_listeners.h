// The UDP sockets in this network namespace. A kernel without `udp_diag` shows none.
#pragma once

#include <linux/inet_diag.h>
#include <netinet/tcp.h>

#include <optional>
#include <vector>

#include "io/descriptor.h"
#include "packet/address.h"

namespace ff {

struct UdpListener {
  uint32_t cookie = 0;  // Linux gives the next socket another.
  uint32_t user = 0;
  Endpoint peer;                      // It has a port if it is connected.
  std::array<uint32_t, 4> address{};  // As it is bound.
  bool is_v4 = false;

  // Linux may give a datagram to either.
  bool is_beside(const UdpListener& other) const {
    return peer.port == 0 && user == other.user && address == other.address && is_v4 == other.is_v4;
  }
};

class UdpListeners {
 public:
  UdpListeners();

  // It opens a socket, and looks for that.
  bool are_shown() const;
  // One that takes new clients' datagrams there, if they come in by that device.
  std::optional<UdpListener> find(const Endpoint& server, uint32_t device = 0) const;
  // At any address. These are slow, and the first is slower by as much as it finds more.
  std::vector<UdpListener> all_at(uint16_t port) const { return list(port, UINT32_MAX); }
  std::vector<UdpListener> unconnected_at(uint16_t port) const { return list(port, 1U << TCP_CLOSE); }

 private:
  std::vector<UdpListener> list(uint16_t port, uint32_t states) const;
  void ask(const inet_diag_req_v2& request, uint16_t flags, std::vector<UdpListener>& found) const;

  Descriptor socket_;
};

}  // namespace ff
