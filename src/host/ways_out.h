// A game server's host answers its players itself, by whatever routes it has. The agent must know the devices
// that replies may leave by, the one at which players' packets should seem to arrive, and whether the way out
// has failed. This reads all that from the kernel, for each address family.
#pragma once

#include "host/exits.h"
#include "host/gateway_detour.h"
#include "host/gateway_watch.h"
#include "host/player_routes.h"
#include "host/usual_route.h"
#include "io/devices.h"
#include "kernel/host_maps.h"

namespace ff {

// Of one address family.
struct WayOut {
  bpf::Uplink uplink{};
  std::set<unsigned> usual_exits{};  // The devices of the usual route.
  std::set<unsigned> exits{};        // Those, and the others that may lead to players.
  std::optional<NextHop> detour{};   // The only hop that replies may take.
  std::string fault{};
};

class WaysOut {
 public:
  // `own` is the address of the fabric's socket. `uplink` names a device, or is empty.
  WaysOut(std::vector<IpAddress> anycast, const IpAddress& own, std::string uplink)
      : anycast_(std::move(anycast)), own_(own), uplink_(std::move(uplink)) {}

  // Gives the TUN device the anycast addresses, which replies are routed from. Returns IPv4's way and IPv6's.
  std::pair<WayOut, WayOut> look(unsigned tun, const std::map<unsigned, Device>& devices);
  void set_addresses(const std::vector<IpAddress>& anycast) { anycast_ = anycast; }
  PlayerRoutes& routes() { return routes_; }

 private:
  struct Family {
    bool v4;
    Exits exits{v4};
    GatewayWatch gateways{};
    GatewayDetour detour{v4};
    std::vector<NextHop> silent{};
    bpf::Uplink last{};  // Of the last usual route.
    bool had_default = false;
  };

  WayOut look_at(Family& family, unsigned tun, const std::map<unsigned, Device>& devices);
  WayOut follow_routes(Family& family, const IpAddress& anycast, unsigned named,
                       const std::map<unsigned, Device>& devices);
  std::string check_hops(Family& family, const UsualRoute& route, const IpAddress& anycast);
  unsigned guess_uplink(const std::set<unsigned>& exits, const std::map<unsigned, Device>& devices) const;

  std::vector<IpAddress> anycast_;
  const IpAddress own_;
  const std::string uplink_;
  Netlink netlink_;
  PlayerRoutes routes_;
  Family v4_{true};
  Family v6_{false};
};

}  // namespace ff
