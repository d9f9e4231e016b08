// Whether the kernel has given up on a route's one gateway, and so drops what is sent that way.
#pragma once

#include "io/netlink.h"

namespace ff {

class GatewayWatch {
 public:
  // The gateway, from when it has failed until it answers.
  std::optional<IpAddress> find_silent(Netlink& netlink, const FoundRoute& route) {
    if (!route.gateway || route.devices.size() != 1) return silent_ = std::nullopt;
    const unsigned device = route.devices.front();
    const Neighbour state = netlink.find_neighbour(device, *route.gateway);
    if (state == Neighbour::kFailed) silent_ = route.gateway;
    if (state == Neighbour::kKnown || silent_ != route.gateway) silent_.reset();
    if (silent_) netlink.seek_neighbour(device, *silent_);  // A host that has closed may send it nothing.
    return silent_;
  }

 private:
  std::optional<IpAddress> silent_;
};

}  // namespace ff
