// Finds the UDP flows that the host's NAT leads to an address which no longer answers ARP or neighbour
// discovery, as a stopped container's. Linux drops their datagrams, and its own errors are too soft and few.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "io/bpf_object.h"
#include "io/conntrack.h"
#include "io/netlink.h"
#include "kernel/host_maps.h"
#include "packet/time.h"

namespace ff {

class VanishedServers {
 public:
  explicit VanishedServers(const BpfObject& programs)
      : flows_(programs.map<bpf::UdpPeer, bpf::UdpFlow>("udp_flows_map")) {}

  // `servers` are addresses to which NAT has newly led a flow. A flow comes again only if its player has sent
  // again.
  std::vector<Flow> look(Netlink& netlink, std::span<const IpAddress> servers);

 private:
  struct Server {
    Time needed_at{};
    Neighbour state = Neighbour::kKnown;
  };
  struct Sender {
    Time since{};  // Its datagram has waited for the server's address since then.
    uint32_t told_of_ms = 0;
  };

  // False unless a datagram waits for one of them.
  bool read_neighbours(Netlink& netlink, Time now);
  std::vector<Flow> find_lost(Time read_at);

  BpfMap<bpf::UdpPeer, bpf::UdpFlow> flows_;
  Conntrack conntrack_;
  absl::flat_hash_map<IpAddress, Server> servers_;
  absl::flat_hash_map<Flow, Sender> senders_;
};

}  // namespace ff
