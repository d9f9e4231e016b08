// The addresses, routes and rules that send the anycast addresses' packets through a node's TUN device.
// Setting them up again changes nothing, so a restart disturbs no packet.
#pragma once

#include "io/tun.h"
#include "membership/service.h"

namespace ff {

// On a forwarder's host. Throws if the host does not forward packets.
void route_players_to(const TunDevice& tun, const std::vector<Service>& services);
// Blackhole routes for the anycast addresses, which outlive the forwarder.
void drop_unclaimed_players(const std::vector<Service>& services);

// On an agent's host: the anycast addresses become local, and what is sent from them goes to `tun`.
void route_replies_to(const TunDevice& tun, const std::vector<Service>& services);
// Lets the replies that are written back to `tun` go on to the players. Throws if the host does not forward.
void forward_replies_from(const TunDevice& tun, const std::vector<Service>& services);
void remove_reply_routing(const std::string& interface);

}  // namespace ff
