// Whether a game server's host has a route for its replies to a player. The thread that watches the network
// writes here, and the packet thread asks.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "fabric/base/ports.h"
#include "io/netlink.h"

namespace ff {

// Of one address family. With kByPlayer, the kernel is asked about each.
enum class Routing : uint8_t { kDefault, kByPlayer, kNone };

class PlayerRoutes {
 public:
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
  // A mark may lead the replies round those.
  void set_routes_by_marks(bool has_marks) { has_marks_ = has_marks; }

  // This one goes the other way.
  void set_replies_seem_lost(bool seem_lost) { seem_lost_.store(seem_lost, std::memory_order_relaxed); }
  bool replies_seem_lost() const { return seem_lost_; }

  bool is_by_player() const { return has_holes_ || v4_ == Routing::kByPlayer || v6_ == Routing::kByPlayer; }

  ReplyRoute reply_route(const Flow& flow) {
    const IpAddress& player = flow.client.address;
    const Routing routing = player.is_v4() ? v4_ : v6_;
    if (routing == Routing::kNone) return ReplyRoute::kNone;
    if (routing == Routing::kDefault && !has_holes_) return ReplyRoute::kFound;
    const std::scoped_lock lock(mutex_);
    if (routing == Routing::kDefault && !is_in_a_hole(player)) return ReplyRoute::kFound;
    const std::optional<FoundRoute> route = netlink_.find_route(player, flow.service.address);
    if (routing == Routing::kDefault)
      return route ? ReplyRoute::kFound : (has_marks_ ? ReplyRoute::kOnlyIfMarked : ReplyRoute::kNone);
    return route && has_sound_hop(*route, player.is_v4() ? silent_v4_ : silent_v6_) ? ReplyRoute::kFound
                                                                                    : ReplyRoute::kNone;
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

  Netlink netlink_;
  std::mutex mutex_;
  std::vector<NextHop> silent_v4_;
  std::vector<NextHop> silent_v6_;
  Ranges holes_v4_;
  Ranges holes_v6_;
  std::atomic<bool> has_holes_ = false;
  std::atomic<bool> has_marks_ = false;
  std::atomic<bool> seem_lost_ = false;
  std::atomic<Routing> v4_ = Routing::kDefault;
  std::atomic<Routing> v6_ = Routing::kDefault;
};

}  // namespace ff
