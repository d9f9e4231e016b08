// Which sites should be on the roll. A site that never answers counts against every majority, so the roll
// follows the sites that run. Any choice is safe, so this is only a policy.
#pragma once

#include "membership/membership.h"

namespace ff {

// What a steward knows of the sites.
struct RollFacts {
  SiteSet live;      // They have seats, and all their homes are heard.
  SiteSet dark;      // Dead for so long that their clients' resets are out.
  SiteSet given_up;  // Those of them that have been dead for many minutes.
  SiteSet informed;  // They have read the membership's roll.
};

// The next write, if one is due.
std::optional<ChangeRoll> next_roll(const Membership& membership, const RollFacts& facts);

}  // namespace ff
