// When a new UDP flow that meets a split is owed its answer. An ICMP error would also end a flow that is
// being served beyond the split, so a flow that a host there may have gets none: it waits, and is owed an
// answer once it has a way to a majority again. The drill and the simulator share this rule.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "membership/site_set.h"
#include "packet/time.h"

namespace ff::lab {

// A packet that came before its client had an answer.
struct Try {
  Time at;
  size_t site = 0;
};

// The sites are in two groups, with no link between them.
struct Division {
  Time from;
  Time until;
  std::vector<bool> side;
  Duration longest_trip{};
};

// The position of the try from which the 2 s count, which is `tries.size()` if the flow is still waiting. A
// minority knows nothing of the hosts beyond it. A half knows that they lack the flow, unless its 5-tuple has
// been used before, or its round began before the split was suspected and may have won unheard, or most of
// its shard's `voters` are in the other half. With fewer copies, half of them there can seat a new voter.
inline size_t try_that_counts(std::span<const Try> tries, const Division& division, bool is_reused = false,
                              SiteSet voters = SiteSet::all()) {
  voters = voters & SiteSet::first(division.side.size());
  // A shorter wait leaves time enough for a round, and so costs nothing.
  constexpr Duration kHarmlessWait = 1300ms;
  const Duration cut_known_within = 300ms + division.longest_trip;
  const Duration round_takes = 50ms + 4 * division.longest_trip;  // With its Admit.
  const auto waits = [&](const Try& one) {
    if (one.at < division.from - round_takes || one.at >= division.until) return false;
    const size_t own_side =
        2 * static_cast<size_t>(std::ranges::count(division.side, division.side[one.site]));
    if (own_side != division.side.size()) return own_side < division.side.size();
    const size_t beyond =
        voters.count([&](SiteId site) { return division.side[site] != division.side[one.site]; });
    const size_t new_voters = voters.size() < division.side.size() ? 1 : 0;
    return is_reused || 2 * beyond + new_voters > voters.size() ||
           tries.front().at < division.from + cut_known_within;
  };
  const auto first = std::ranges::find_if(tries, waits);
  if (first == tries.end() || first->at - tries.front().at > kHarmlessWait) return 0;
  const auto freed = std::ranges::find_if_not(first, tries.end(), waits);
  const Time waits_until = freed != tries.end() ? freed->at : division.until;
  return waits_until - tries.front().at > kHarmlessWait ? static_cast<size_t>(freed - tries.begin()) : 0;
}

}  // namespace ff::lab
