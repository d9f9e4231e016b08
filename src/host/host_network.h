// The routes that send the anycast addresses' packets through a forwarder's TUN device. Setting them up again
// changes nothing, so a restart disturbs no packet.
#pragma once

#include "host/ever_seen.h"
#include "host/exits.h"
#include "host/machine_services.h"
#include "host/usual_route.h"
#include "io/netlink.h"
#include "io/network_watch.h"
#include "io/spot_checks.h"
#include "io/tun.h"
#include "membership/service.h"

namespace ff {

// Why a host that has no default route for a family cannot answer players, or nothing. One that has never had
// it is taken to use other routes, unless it has a default for the other family and no `exits` for this one.
std::string missing_default_fault(Netlink& netlink, bool v4, bool had_default,
                                  const std::set<unsigned>& exits);
// The same for one that has it.
std::string carrier_fault(const FoundRoute& route);

// A forwarder's way to its players, which its resets take and a reverse-path filter asks for.
class WayBack {
 public:
  explicit WayBack(const std::vector<Service>& services) : anycast_(addresses_of(services)) {}

  void set_services(const std::vector<Service>& services) { anycast_ = addresses_of(services); }
  std::optional<NetworkFault> check(unsigned tun);
  void serialize(Archive& archive) { archive(had_default_); }

 private:
  std::vector<IpAddress> anycast_;
  Netlink netlink_;
  // By whether the family is IPv4.
  std::array<EverSeen, 2> had_default_;
  std::array<Exits, 2> exits_{Exits(false), Exits(true)};
};

// Whether IP forwarding is on for a family.
bool forwards(bool v4);

class RoutesToTun {
 public:
  RoutesToTun(const TunDevice& tun, const std::vector<Service>& services)
      : tun_(tun), in_force_(addresses_of(services)) {}

  // Throws if the host does not forward packets, or would still send them elsewhere.
  void restore();
  // Returns why a proposed address cannot be routed, or an empty string. None is routed then.
  std::string set_services(const MachineServices& services);

 private:
  // True if it was not.
  bool route(const IpAddress& address, unsigned device);
  void unroute(const std::vector<IpAddress>& addresses, const std::vector<Service>& but, unsigned device);

  const TunDevice& tun_;
  Netlink netlink_;
  std::vector<IpAddress> in_force_;
  std::vector<IpAddress> proposed_;
  bool is_whole_ = false;
  SpotChecks checks_;
};

// For test packets: both ends of each service's ports, with each of its protocols. They have no client.
std::vector<Flow> sample_flows(const std::vector<Service>& services, bool v4);
std::vector<Flow> sample_flows(const Service& service, const IpAddress& address);

}  // namespace ff
