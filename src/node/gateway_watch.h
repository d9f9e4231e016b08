// Whether the kernel has given up on a route's one gateway, and so drops what is sent that way.
#pragma once

#include <algorithm>

#include "io/clock.h"
#include "io/netlink.h"

namespace ff {

class GatewayWatch {
 public:
  // The gateway, from when it has failed until it answers.
  std::optional<IpAddress> find_silent(Netlink& netlink, const FoundRoute& route) {
    if (!route.gateway || route.devices.size() != 1) {
      sought_since_ = Time::max();
      return silent_ = std::nullopt;
    }
    const unsigned device = route.devices.front();
    const Neighbour state = netlink.find_neighbour(device, *route.gateway);
    const Time now = clock_now();
    sought_since_ = state == Neighbour::kSought ? std::min(sought_since_, now) : Time::max();
    // The next packet has the kernel seek it again, so on a busy host a failure is over before it is seen.
    if (state == Neighbour::kFailed || sought_since_ < now - kLongestSearch) silent_ = route.gateway;
    if (state == Neighbour::kKnown || silent_ != route.gateway) silent_.reset();
    if (silent_) netlink.seek_neighbour(device, *silent_);  // A host that has closed may send it nothing.
    return silent_;
  }

 private:
  static constexpr Duration kLongestSearch = 1500ms;  // Linux asks once a second, and sends it nothing else.

  Time sought_since_ = Time::max();
  std::optional<IpAddress> silent_;
};

}  // namespace ff
