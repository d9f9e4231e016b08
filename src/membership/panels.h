// If every site votes on every connection, each new site adds to the cost of a connection and to its wait. So
// a shard may be voted on by a few sites only, its panel. Its connections then go to a site in the middle of
// those, its anchor, so that the votes are cast on the first packet's way.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "membership/quorum.h"

namespace ff {

constexpr size_t kFewestCopies = 3;  // Unless the sites are fewer.
constexpr size_t kMostCopiesByDefault = 7;
constexpr size_t kCopiesOfManySites = 5;  // If a fabric is founded with more. No two losses close a shard.

// What the operator asks for. A node's file counts only until etcd has them.
struct PanelTerms {
  // Or every site, if those are fewer. With 3 of Kestrel's 6 the median wait is a tenth. That is not the
  // default since a split, or two sites lost at once, then refuses more. Choose it if the wait matters more:
  // see journal/panels.md.
  size_t copies = kMostCopiesByDefault;
  // All shards share the panel with the least mean wait, and none has an anchor. With nearest placement on
  // Kestrel's links, that shortens the mean wait by a fifth. It is off since the loss of two of its three
  // sites then closes every shard. Turn it on if the fabric does not choose the site: see journal/panels.md.
  bool central = false;

  bool operator==(const PanelTerms&) const = default;
};

struct ShardPanel {
  Panel panel;
  std::optional<SiteId> anchor;

  bool operator==(const ShardPanel&) const = default;
};
using PanelTable = std::vector<ShardPanel>;  // By shard.

// As a membership's seatings have them. Empty if no site has been seated.
struct Panels {
  PanelTable table;
  std::vector<Panel> distinct;
  bool are_partial = false;         // Some panel is not just the roll.
  SiteSet in_all = SiteSet::all();  // These vote on every shard.

  std::optional<SiteId> anchor(ShardId shard) const {
    return are_partial ? table[shard].anchor : std::nullopt;
  }
  bool each_has_majority_in(SiteSet sites) const {
    return std::ranges::all_of(distinct, [&](Panel panel) { return panel.has_majority_in(sites); });
  }
};

}  // namespace ff
