// Whether a game server's host has a route for its replies to a player.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "io/netlink.h"

namespace ff {

// Of one address family. With kByPlayer, the kernel is asked about each.
enum class Routing : uint8_t { kDefault, kByPlayer, kNone };

class PlayerRoutes {
 public:
  explicit PlayerRoutes(std::vector<IpAddress> anycast) : anycast_(std::move(anycast)) {}

  // Any thread may call these two.
  void set_silent_gateway(bool v4, const std::optional<IpAddress>& gateway) {
    const std::scoped_lock lock(mutex_);
    (v4 ? silent_v4_ : silent_v6_) = gateway;
  }
  void set_routing(bool v4, Routing routing) { (v4 ? v4_ : v6_) = routing; }

  bool is_by_player() const { return v4_ == Routing::kByPlayer || v6_ == Routing::kByPlayer; }

  bool reaches(const IpAddress& player) {
    const Routing routing = player.is_v4() ? v4_ : v6_;
    if (routing != Routing::kByPlayer) return routing == Routing::kDefault;
    const auto source = std::ranges::find(anycast_, player.is_v4(), &IpAddress::is_v4);
    const std::optional<FoundRoute> route =
        source != anycast_.end() ? netlink_.find_route(player, *source) : std::nullopt;
    if (!route || route->is_dark()) return false;
    const std::scoped_lock lock(mutex_);
    return !route->gateway || route->devices.size() > 1 ||
           route->gateway != (player.is_v4() ? silent_v4_ : silent_v6_);
  }

 private:
  const std::vector<IpAddress> anycast_;
  Netlink netlink_;
  std::mutex mutex_;
  std::optional<IpAddress> silent_v4_;
  std::optional<IpAddress> silent_v6_;
  std::atomic<Routing> v4_ = Routing::kDefault;
  std::atomic<Routing> v6_ = Routing::kDefault;
};

}  // namespace ff
