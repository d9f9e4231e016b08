// A forwarder whose site is cut off lowers its route, which saves the players whose servers are elsewhere.
// But nearest placement gives most players a server in the site itself, and to send those away resets them.
// So Stakes weighs the two, and counts each newcomer who has been refused meanwhile as one that would be
// saved.
#pragma once

#include "fabric/cluster/own_route.h"
#include "fabric/offload/route_cache.h"

namespace ff {

class Stakes {
 public:
  Stakes(const Knowledge& node, const RouteCache& routes, OwnRoute& own_route);

  void tick();

  void serialize(Archive& archive) { archive(trouble_); }

 private:
  struct Trouble {
    Time began{};  // On the awake clock.
    uint64_t refused_before = 0;
    uint64_t all = 0;
    uint64_t tcp_here = 0;  // Placed in this site, as are the next.
    uint64_t udp_here = 0;
  };

  Trouble count_players() const;
  uint64_t refused() const;

  const Knowledge& node_;
  const RouteCache& routes_;
  OwnRoute& own_route_;
  std::optional<Trouble> trouble_;
};

}  // namespace ff
