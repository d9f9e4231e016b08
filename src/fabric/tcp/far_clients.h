// How far away a client is, and may be after a gap. No packet shows that, so it is reckoned from the links.
#pragma once

#include "fabric/node.h"
#include "fabric/tables/client_timer.h"

namespace ff {

// Our reckoning of a timer, and of a gap's beginning, may be out by this much. Timers fire late, too.
constexpr Duration kTimerError = 120ms;
// An overloaded fabric raises one alarm after another, and repairs must not add to its load for long.
constexpr int64_t kRepairsAtOnce = 131'072;
constexpr int64_t kRepairsPerSecond = 1000;

inline Duration way_from(const Node& node, SiteId site) {
  return site < node.settings.sites ? node.peers.site(site).round_trip / 2 : Duration{};
}

// From the client to its site.
inline Duration access_of(const Node& node, const ClientTimer& timer, SiteId site) {
  return std::max(Duration{timer.trip} / 2 - way_from(node, site), Duration{});
}

// It may come back through any site.
inline Duration longest_way(const Node& node, const ClientTimer& timer, SiteId site) {
  return node.peers.longest_round_trip() / 2 + access_of(node, timer, site);
}

// For a client whose handshake has not been timed.
inline ClientTimer timer_of_links(const Node& node, SiteId site) {
  constexpr Duration kUsualAccessTrip = 30ms;
  return {.trip = ClientTimer::span_of(2 * way_from(node, site) + kUsualAccessTrip)};
}

}  // namespace ff
