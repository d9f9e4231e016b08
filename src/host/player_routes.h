// Whether a game server's host has a route for its replies to a player. The thread that watches the network
// writes here, and the packet thread asks.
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

  void set_addresses(const std::vector<IpAddress>& anycast) {
    const std::scoped_lock lock(mutex_);
    anycast_ = anycast;
  }
  // `silent` are the next hops whose gateways have failed.
  void set(bool v4, Routing routing, std::vector<NextHop> silent = {}) {
    const std::scoped_lock lock(mutex_);
    (v4 ? silent_v4_ : silent_v6_) = std::move(silent);
    (v4 ? v4_ : v6_) = routing;
  }
  // Whatever the routing, the kernel is asked about the players in these networks.
  void set_holes(bool v4, std::vector<Prefix> holes) {
    std::ranges::sort(holes, {}, [](const Prefix& hole) { return std::pair(hole.address.bytes, hole.bits); });
    Ranges ranges;
    for (const Prefix& hole : holes) {
      if (ranges.empty() || ranges.back().second < hole.address.bytes)
        ranges.emplace_back(hole.address.bytes, hole.last().bytes);
    }
    const std::scoped_lock lock(mutex_);
    (v4 ? holes_v4_ : holes_v6_).swap(ranges);
    has_holes_ = !holes_v4_.empty() || !holes_v6_.empty();
  }

  // This one goes the other way.
  void set_replies_seem_lost(bool seem_lost) { seem_lost_.store(seem_lost, std::memory_order_relaxed); }
  bool replies_seem_lost() const { return seem_lost_; }

  bool is_by_player() const { return has_holes_ || v4_ == Routing::kByPlayer || v6_ == Routing::kByPlayer; }

  bool reaches(const IpAddress& player) {
    const Routing routing = player.is_v4() ? v4_ : v6_;
    if (routing == Routing::kNone) return false;
    if (routing == Routing::kDefault && !has_holes_) return true;
    const std::scoped_lock lock(mutex_);
    if (routing == Routing::kDefault) return !is_in_a_hole(player) || is_reached_from_any(player);
    const auto source = std::ranges::find(anycast_, player.is_v4(), &IpAddress::is_v4);
    const std::optional<FoundRoute> route =
        source != anycast_.end() ? netlink_.find_route(player, *source) : std::nullopt;
    return route && has_sound_hop(*route, player.is_v4() ? silent_v4_ : silent_v6_);
  }

  static bool is_sound(const NextHop& hop, const RouteEntry& route, const std::vector<NextHop>& silent) {
    return std::ranges::count(route.dark, hop) + std::ranges::count(silent, hop) == 0;
  }
  static bool has_sound_hop(const RouteEntry& route, const std::vector<NextHop>& silent) {
    return std::ranges::any_of(route.hops, [&](const NextHop& hop) { return is_sound(hop, route, silent); });
  }

 private:
  using Range = std::pair<decltype(IpAddress::bytes), decltype(IpAddress::bytes)>;  // Its first and last.
  using Ranges = std::vector<Range>;                                                // In order, and apart.

  bool is_in_a_hole(const IpAddress& player) const {
    const Ranges& holes = player.is_v4() ? holes_v4_ : holes_v6_;
    const auto hole = std::ranges::lower_bound(holes, player.bytes, {}, &Range::second);
    return hole != holes.end() && hole->first <= player.bytes;
  }
  // A rule may keep a hole to one game's address, and the others' players must go on.
  bool is_reached_from_any(const IpAddress& player) {
    return std::ranges::any_of(anycast_, [&](const IpAddress& source) {
      return source.is_v4() == player.is_v4() && netlink_.find_route(player, source);
    });
  }

  std::vector<IpAddress> anycast_;
  Netlink netlink_;
  std::mutex mutex_;
  std::vector<NextHop> silent_v4_;
  std::vector<NextHop> silent_v6_;
  Ranges holes_v4_;
  Ranges holes_v6_;
  std::atomic<bool> has_holes_ = false;
  std::atomic<bool> seem_lost_ = false;
  std::atomic<Routing> v4_ = Routing::kDefault;
  std::atomic<Routing> v6_ = Routing::kDefault;
};

}  // namespace ff
