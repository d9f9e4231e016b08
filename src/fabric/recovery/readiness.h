// A site whose homes have no votes needs a wide lookup for each player that it draws, beside its copy of the
// whole table. So a forwarder that starts leaves the players where they are until its site has caught up.
#pragma once

#include "fabric/cluster/seats.h"
#include "fabric/tables/pages.h"

namespace ff {

// Some home of this site lacks its votes, and a quorum of the other sites has theirs. All of a site's
// forwarders read that from the same view, so they draw its players together.
inline bool is_better_served_elsewhere(const Knowledge& node, const Seats& seats) {
  if (!node.peers.has_view()) return true;
  const auto is_ready = [&](SiteId site) {
    for (uint32_t index = 0; index < node.settings.shards; ++index) {
      if (!has_caught_up(node.peers, site, seats.config(static_cast<ShardId>(index)).seats[site]))
        return false;
    }
    return true;
  };
  return !is_ready(node.self.site) && node.settings.count_sites(is_ready) >= node.settings.roll().majority();
}

}  // namespace ff
