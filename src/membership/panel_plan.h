// Which sites should vote on each shard. Shards are dealt to anchors by weight, unless a map of networks
// gives them to a site. A panel is its anchor and the nearest live sites. Any choice is safe, so long as a
// panel grows and strikes only when rule 11 allows.
#pragma once

#include "membership/membership.h"

namespace ff {

class NetworkMap;

// No weight or distance is known yet, so the sites get equal shares, and a panel is its anchor and the next
// sites in the list. `holders` is a site's seats, within which each forwarder gets the same mix of anchors.
PanelTable first_panels(size_t sites, PanelTerms terms, std::span<const Seat> holders,
                        const NetworkMap* networks = nullptr);

// What a steward knows of the sites.
struct PanelFacts {
  SiteSet live;              // They have seats, and all their homes are heard.
  SiteSet steady;            // Those of them that have not been dead lately.
  SiteSet dark;              // Dead for so long that their clients' resets are out.
  SiteSet long_dark;         // Those of them that are not expected back soon.
  bool settled = false;      // Every home of a live site has caught up.
  bool deals_again = false;  // The anchors are to follow the weights.
  // Each of their homes has caught up in the newest seating, and is whole if its panel has an empty seat.
  // Unlike the rest, this bears on safety.
  SiteSet whole{};
  PanelTerms terms{};
  SiteSet behind{};  // Live sites of which some home has not caught up.
  const NetworkMap* networks = nullptr;

  bool operator==(const PanelFacts&) const = default;
};

// Whether some site's share of the anchors is off its share of the weight by more than a tenth.
bool anchors_are_off(const Membership& membership, const NetworkMap* networks = nullptr);
// Whether the seatings have the round trips between all of these sites.
bool are_measured(const Membership& membership, SiteSet sites);

// The fabric's terms. If etcd has none, they are a node's `own`, though no panel shrinks for those.
PanelTerms terms_in_force(const Membership& membership, PanelTerms own);

// One step from the membership's panels toward the wanted ones. Empty seats are struck and dark sites' votes
// moved first. If there are none and all is settled, each panel may change by one seat.
PanelTable next_panels(const Membership& membership, const PanelFacts& facts);

}  // namespace ff
