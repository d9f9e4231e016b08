// Carries players' packets between the gateways of a drill on several machines, in few datagrams. A packet
// travels while it would be on its player's link, so it is delayed only if that takes longer.
#pragma once

#include <deque>

#include "io/udp_socket.h"
#include "lab/traffic/breakdown.h"
#include "lab/traffic/world.h"

namespace ff::lab {

class Crosslink {
 public:
  // The socket is that of gateway number `own`.
  Crosslink(std::vector<Endpoint> gateways, uint32_t own, UdpSocket& socket, size_t datagram_bytes);

  // Takes a packet for another gateway's player, or for a forwarder beside another machine's gateway.
  bool carry(const World& world, const Transit& transit, Time now);
  // Queues on the socket what has waited long enough.
  void send_due(Time now);
  // The packets in a datagram from another gateway; none in any other. They are valid until the next call.
  std::span<const Transit> unpack(const Datagram& datagram, Time now);

  CrosslinkFigures figures() const;

 private:
  struct Peer {
    std::vector<uint8_t> waiting;  // The count of packets sent before, and then whole Transits.
    uint64_t sent = 0;
    uint64_t received = 0;
    uint64_t known_sent = 0;  // By the peer.
  };

  uint32_t gateway_beside(const IpAddress& address) const;
  void send(uint32_t gateway);

  std::vector<Endpoint> gateways_;
  uint32_t own_;
  UdpSocket& socket_;
  size_t datagram_bytes_;
  Duration period_;
  absl::flat_hash_map<Endpoint, uint32_t> numbers_;
  std::vector<uint32_t> beside_forwarder_;
  std::vector<Peer> peers_;
  std::deque<std::pair<Time, uint32_t>> turns_;  // When each peer for which packets wait is due.
  std::vector<Transit> unpacked_;
  Histogram lateness_;
};

}  // namespace ff::lab
