// The routes that send the anycast addresses' packets through a forwarder's TUN device. Setting them up again
// changes nothing, so a restart disturbs no packet.
#pragma once

#include "io/tun.h"
#include "membership/service.h"

namespace ff {

// Throws if the host does not forward packets, or would still send them elsewhere.
void route_players_to(const TunDevice& tun, const std::vector<Service>& services);

}  // namespace ff
