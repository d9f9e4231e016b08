// Two kinds of question are decided by counting sites. A shard's panel is the sites that vote on its tuples,
// and the roll is the sites that judge who lives. The roll is every site, and a panel may be fewer.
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

  bool operator==(const Panel&) const = default;
  void serialize(auto& archive) { archive(size, voters); }
};

}  // namespace ff
