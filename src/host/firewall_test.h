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

class FirewallTest {
 public:
  // Throws if the programs cannot be loaded.
  FirewallTest(std::vector<Service> services, Inheritance& inheritance);

  void set_services(const std::vector<Service>& services) { services_ = services; }
  // Judges the last packets and sends the next, if they are due.
  std::optional<NetworkFault> run(unsigned tun, Time now);

 private:
  struct Family {
    bool v4 = false;
    bpf::FirewallArrivals arrived{};
    std::string way{};  // The last packets' device. Empty if none was sent.
    unsigned misses = 0;
  };

  struct Way {
    IpAddress source;
    unsigned device = 0;
  };

  void take_turn(unsigned tun);
  std::optional<Way> choose_way(bool v4, const IpAddress& anycast);
  std::optional<NetworkFault> judge(Family& family) const;
  // Returns the name of their device.
  std::string send(bool v4);

  std::vector<Service> services_;
  BpfObject programs_;
  Netlink netlink_;
  std::array<Family, 2> families_{{{.v4 = true}, {.v4 = false}}};
  std::optional<NetworkFault> fault_;
  const uint32_t secret_ = randombytes_random();
  Time due_{};
  unsigned turns_ = 0;
};

}  // namespace ff
