// Which late answers to a new UDP flow that meets a cut are a known issue. An ICMP error would also end a
// flow that has opened elsewhere, so no fabric may refuse a try that could be such a flow's packet. The drill
// and the simulator share this rule.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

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

// The try from which any fabric could answer within 2 s. It is the first, unless a client that sends once a
// second
//  - tries again at a minority before the router has left it: its packets between may have opened the flow;
//  - tries again in an even split too soon to show a stay, on a 5-tuple whose last flow a host beyond may
//    hold; or
//  - tries before an even split is suspected, when its round may win unheard, and again in the split.
inline size_t try_that_counts(std::span<const Try> tries, const Division& division, bool is_reused = false) {
  constexpr Duration kSparse = 800ms;
  constexpr Duration kRouterLeavesWithin = 1500ms;
  constexpr Duration kShortestStay = 975ms;
  constexpr Duration kLongCutKnownAfter = 1100ms;
  const Duration cut_known_within = 300ms + division.longest_trip;
  const Duration round_takes = 50ms + 4 * division.longest_trip;  // With its Admit.
  size_t counts = 0;
  for (size_t next = 1; next < tries.size() && tries[next].at - tries[next - 1].at >= kSparse; ++next) {
    const auto [at, site] = tries[next];
    if (at < division.from || at >= division.until) continue;
    const size_t own_side = 2 * static_cast<size_t>(std::ranges::count(division.side, division.side[site]));
    const bool passes_minority = own_side < division.side.size() && at < division.from + kRouterLeavesWithin;
    const bool was_undecided = site != tries[next - 1].site || tries.front().at > division.from - round_takes;
    const bool passes_split = own_side == division.side.size() && was_undecided &&
                              tries.front().at < division.from + cut_known_within;
    const bool shows_no_stay = at - division.longest_trip <
                               std::max(tries.front().at + kShortestStay, division.from + kLongCutKnownAfter);
    const bool is_too_soon = own_side == division.side.size() && is_reused && shows_no_stay;
    if (passes_minority || passes_split || is_too_soon) counts = next;
  }
  return counts;
}

}  // namespace ff::lab
