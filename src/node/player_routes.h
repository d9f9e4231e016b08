// Whether a game server's host has a route for its replies to a player.
#pragma once

#include <algorithm>
#include <atomic>

#include "io/netlink.h"

namespace ff {

class PlayerRoutes {
 public:
  explicit PlayerRoutes(std::vector<IpAddress> anycast) : anycast_(std::move(anycast)) {}

  // Any thread may call this.
  void set_has_default(bool v4, bool has) { (v4 ? has_v4_ : has_v6_) = has; }

  // Only a family with no default route costs a question to the kernel.
  bool reaches(const IpAddress& player) {
    if (player.is_v4() ? has_v4_ : has_v6_) return true;
    const auto source = std::ranges::find(anycast_, player.is_v4(), &IpAddress::is_v4);
    return source != anycast_.end() && netlink_.find_route(player, *source).has_value();
  }

 private:
  const std::vector<IpAddress> anycast_;
  Netlink netlink_;
  std::atomic<bool> has_v4_ = true;
  std::atomic<bool> has_v6_ = true;
};

}  // namespace ff
