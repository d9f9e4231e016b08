// Carries the nodes' datagrams between the machines of a drill, in one bundle for each machine, for networks
// that bear few datagrams. Nodes then have loopback addresses, and the trunk listens at those of the other
// machines' nodes. The time that it takes is charged to the fabric.
#pragma once

#include <mutex>
#include <thread>

#include "io/poller.h"
#include "io/udp_socket.h"
#include "lab/net/relay.h"

namespace ff::lab {

struct TrunkStop {
  Endpoint address;
  size_t machine = 0;
};

class Trunk {
 public:
  static constexpr int kOverheadBytes = 20;  // Of a bundle with one datagram.
  static constexpr Duration kUsualGap = 60us;

  // `ends` has each machine's trunk. All machines list the stops in one order.
  // A trunk that talks to all the others sends, and gets, about one bundle in each `gap`.
  Trunk(std::vector<Endpoint> ends, size_t own, std::vector<TrunkStop> stops, size_t bundle_bytes,
        Duration gap = kUsualGap);

  // Since the start: the datagrams that were lost on their way here, and how long the others took.
  RelayFigures figures() const;

 private:
  struct Bundle {
    std::vector<uint8_t> bytes;
    uint64_t sent = 0;  // Datagrams, since the start.
  };
  struct Tally {
    uint64_t received = 0;
    uint64_t known_sent = 0;
  };

  void run_outward(const std::stop_token& stop);
  void pack(uint16_t stop, Bytes datagram, Time now);
  void send(size_t machine);
  void run_inward(const std::stop_token& stop);
  void unpack(const Datagram& bundle, Time now);

  const std::vector<Endpoint> ends_;
  const size_t own_;
  const std::vector<TrunkStop> stops_;
  const size_t bundle_bytes_;
  const Duration gap_;

  std::vector<std::pair<uint16_t, UdpSocket>> inlets_;  // With their stops' numbers.
  Poller poller_;
  UdpSocket to_machines_;
  std::vector<Bundle> bundles_;

  UdpSocket from_machines_;
  UdpSocket to_nodes_;
  mutable std::mutex mutex_;  // For the next two.
  std::vector<Tally> tallies_;
  RelayFigures figures_;

  std::jthread outward_;
  std::jthread inward_;
};

}  // namespace ff::lab
