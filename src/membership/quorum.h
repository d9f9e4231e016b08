// Two kinds of question are decided by counting sites. A shard's panel is the sites that vote on its tuples,
// and the roll is the sites that judge who lives. A panel is the whole roll, or a part of it.
#pragma once

#include "membership/site_set.h"

namespace ff {

struct Quorum {
  uint8_t size = 0;

  size_t majority() const { return size / 2U + 1; }
  // The fewest sites that meet every majority.
  size_t witnesses() const { return size - majority() + 1; }

  bool operator==(const Quorum&) const = default;
  void serialize(auto& archive) { archive(size); }
};

// Its size also counts the empty seats, which are no site's vote.
struct Panel : Quorum {
  SiteSet voters;

  static Panel of(SiteSet voters) { return {{static_cast<uint8_t>(voters.size())}, voters}; }
  bool has_majority_in(SiteSet sites) const { return (voters & sites).size() >= majority(); }
  bool has_empty_seats() const { return voters.size() < size; }

  bool operator==(const Panel&) const = default;
  void serialize(auto& archive) { archive(size, voters); }
};

struct Roll {
  SiteSet sites;
  Revision since = Revision::kNone;  // None for the sites that the fabric was founded with.

  size_t size() const { return sites.size(); }
  bool has(SiteId site) const { return sites.has(site); }
  size_t majority() const { return Panel::of(sites).majority(); }
  size_t witnesses() const { return Panel::of(sites).witnesses(); }

  bool operator==(const Roll&) const = default;
};

}  // namespace ff
