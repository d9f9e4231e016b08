// The anycast routers: they follow the forwarders' announcements late, and spread a site's flows by ECMP.
#pragma once

#include <algorithm>

#include "lab/sim/fleet.h"

namespace ff::lab::sim {

class Router {
 public:
  Router(World& world, Fleet& fleet);

  // The forwarder for a player near `site`. Null if no route is known.
  ForwarderProcess* route(const Flow& flow, SiteId site);
  // Players near `from` are treated as if they were near `to`.
  void shift(SiteId from, SiteId to) { shifts_[from] = to; }

  // Where a packet from near `site` arrives, if `forwarder` gets it.
  Arrival arrival(SiteId site, const ForwarderProcess& forwarder, Time at) const;
  bool converged() const;

 private:
  struct Route {
    Announcement said = Announcement::kWithdrawn;
    Announcement heard = Announcement::kWithdrawn;
  };

  struct Staffing {
    std::optional<Time> none_since;  // No forwarder of the site has run.
    Time missed_until{};
  };

  Announcement best() const { return std::ranges::max(routes_, {}, &Route::heard).heard; }
  void note_staffing();
  void listen();

  World& world_;
  Fleet& fleet_;
  std::vector<Staffing> staffing_;
  std::vector<Route> routes_;  // In the fleet's order.
  std::vector<SiteId> shifts_;
};

}  // namespace ff::lab::sim
