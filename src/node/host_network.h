// The routes that send the anycast addresses' packets through a forwarder's TUN device. Setting them up again
// changes nothing, so a restart disturbs no packet.
#pragma once

#include "io/tun.h"
#include "membership/service.h"

namespace ff {

// Whether IP forwarding is on for a family.
bool forwards(bool v4);

// Throws if the host does not forward packets, or would still send them elsewhere.
void route_players_to(const TunDevice& tun, const std::vector<Service>& services);

// An address that stands for the Internet when the kernel is asked for a route. Nothing is sent to it.
inline IpAddress any_player(bool v4) { return v4 ? IpAddress::v4(0x01000000) : IpAddress{{0x20}}; }

// For test packets: both ends of each service's ports, with each of its protocols. They have no client.
std::vector<Flow> sample_flows(const std::vector<Service>& services, bool v4);

}  // namespace ff
