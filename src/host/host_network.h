// The routes that send the anycast addresses' packets through a forwarder's TUN device. Setting them up again
// changes nothing, so a restart disturbs no packet.
#pragma once

#include "host/ever_seen.h"
#include "host/exits.h"
#include "host/usual_route.h"
#include "io/netlink.h"
#include "io/network_watch.h"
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

  std::optional<NetworkFault> check(unsigned tun);
  void serialize(Archive& archive) { archive(had_default_); }

 private:
  const std::vector<IpAddress> anycast_;
  Netlink netlink_;
  // By whether the family is IPv4.
  std::array<EverSeen, 2> had_default_;
  std::array<Exits, 2> exits_{Exits(false), Exits(true)};
};

// Whether IP forwarding is on for a family.
bool forwards(bool v4);

// Throws if the host does not forward packets, or would still send them elsewhere.
void route_players_to(const TunDevice& tun, const std::vector<Service>& services);

// For test packets: both ends of each service's ports, with each of its protocols. They have no client.
std::vector<Flow> sample_flows(const std::vector<Service>& services, bool v4);

}  // namespace ff
