// Which sites should vote on each shard. Any choice is safe, so this is only a policy: shards are dealt to
// anchors by weight, and a panel is its anchor and the nearest live sites.
#pragma once

#include "membership/membership.h"

namespace ff {

// No weight or distance is known yet, so the sites get equal shares, and a panel is its anchor and the next
// sites in the list. `holders` is a site's seats, within which each forwarder gets the same mix of anchors.
PanelTable first_panels(size_t sites, PanelTerms terms, std::span<const Seat> holders);

// What a steward knows of the sites.
struct PanelFacts {
  SiteSet live;              // They have seats, and all their homes are heard.
  SiteSet steady;            // Those of them that have not been dead lately.
  SiteSet dark;              // Dead for so long that their clients' resets are out.
  SiteSet long_dark;         // Those of them that are not expected back soon.
  bool settled = false;      // Every home of a live site has caught up.
  bool deals_again = false;  // The anchors are to follow the weights.

  bool operator==(const PanelFacts&) const = default;
};

// Whether some site's share of the anchors is off its share of the weight by more than a tenth.
bool anchors_are_off(const Membership& membership);
// Whether the seatings have the round trips between all of these sites.
bool are_measured(const Membership& membership, SiteSet sites);

// One step from the membership's panels, which must be partial, toward the wanted ones. Dark sites' votes go
// first. If none does and all is settled, one vote of each panel may move to a nearer site.
PanelTable next_panels(const Membership& membership, const PanelFacts& facts);

}  // namespace ff
