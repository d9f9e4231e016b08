// Whether players' packets get through a forwarder's host. Packets like theirs are put in at the device of
// the default route, and looked for at the TUN device, where they end.
#pragma once

#include <sodium.h>

#include "io/bpf_object.h"
#include "io/netlink.h"
#include "io/network_watch.h"
#include "kernel/firewall_maps.h"
#include "packet/time.h"

namespace ff {

struct AddressOrder {
  bool operator()(const IpAddress& a, const IpAddress& b) const { return a.bytes < b.bytes; }
};
using FlowsByAddress = std::map<IpAddress, std::vector<Flow>, AddressOrder>;

class FirewallTest {
 public:
  // Throws if the programs cannot be loaded.
  FirewallTest(const std::vector<Service>& services, Inheritance& inheritance);

  void set_services(const std::vector<Service>& services);
  // Judges the last packets and sends the next, if they are due. The addresses take turns.
  std::optional<NetworkFault> run(unsigned tun, Time now);
  // Why the firewall would keep out the players of an address that `proposed` adds or changes, or an empty
  // string. Those addresses must be routed to `tun`.
  std::string obstacle_to(const std::vector<Service>& proposed, unsigned tun);

 private:
  struct Trial {
    IpAddress address;
    std::vector<Flow> flows;
    bpf::FirewallArrivals before{};
    std::string way{};  // The last packets' device. Empty if none was sent.
    unsigned misses = 0;
    bool has_syns = false;

    std::string complaint() const;
  };

  struct Way {
    IpAddress source;
    unsigned device = 0;
  };

  void fill_batch();
  // Returns when all have passed, or the rest have failed.
  void try_at_once(std::vector<Trial>& trials, unsigned tun);
  // Leaves only those whose packets have not arrived.
  void judge(std::vector<Trial>& trials) const;
  void send(std::vector<Trial>& trials, unsigned tun);
  std::optional<Way> choose_way(bool v4, const IpAddress& anycast);
  // Returns the name of the device by which that family's packets will come, if there is one.
  std::string prepare_sender(const IpAddress& anycast, Endpoint& source);
  void inject(Flow flow, const Endpoint& source) const;

  FlowsByAddress flows_;  // In force, by address.
  BpfObject programs_;
  Netlink netlink_;
  std::vector<Trial> batch_;
  IpAddress last_tried_;
  const uint32_t secret_ = randombytes_random();
  Time due_{};
  unsigned turns_ = 0;
};

}  // namespace ff
