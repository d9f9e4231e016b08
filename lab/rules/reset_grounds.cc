#include "lab/rules/reset_grounds.h"

#include <algorithm>

namespace ff::lab {
namespace {

// Packets in flight blur the ends of a stay, and of an outage as others see it, by this much.
constexpr Duration kBlur = 100ms;
constexpr Duration kShortestStay = 1s - kBlur;
// A reset may come this long after the outage that allows it.
constexpr Duration kResetDeadline = 2s;

// A forced reset is right only when the deadline leaves no more time to wait.
constexpr Duration kLastMoment = 1500ms;

std::optional<Span> overlap(const Span& a, const Span& b) {
  const Span both{std::max(a.from, b.from), std::min(a.to, b.to)};
  return both.from <= both.to ? std::optional(both) : std::nullopt;
}

Spans joined(Spans spans, Duration longest_lull) {
  std::ranges::sort(spans, {}, &Span::from);
  Spans all;
  for (const Span& span : spans) {
    if (all.empty() || span.from - all.back().to > longest_lull) all.push_back(span);
    all.back().to = std::max(all.back().to, span.to);
  }
  return all;
}

Spans long_ones(const Spans& spans, const OutageRule& rule) {
  Spans all = joined(spans, rule.longest_lull);
  for (Span& span : all) span.from = std::max(span.from, rule.counts_from);
  std::erase_if(all, [&](const Span& span) { return span.length() < rule.shortest; });
  return all;
}

bool allows(const Span& span, Time reset_at) {
  return span.from <= reset_at && reset_at - kResetDeadline <= span.to;
}

// From the first moment to the last at which the client was at `site` during `outage`.
std::optional<Span> presence(const Journey& journey, size_t site, const Span& outage) {
  std::optional<Span> hull;
  for (const Stay& stay : journey.stays) {
    const std::optional<Span> both = stay.site == site ? overlap(stay.span, outage) : std::nullopt;
    if (both) hull = hull ? Span{std::min(hull->from, both->from), std::max(hull->to, both->to)} : *both;
  }
  return hull;
}

// When at least this many sites of the roll had no way.
Spans lost_to(const Journey& journey, int sites, SiteSet roll = SiteSet::all()) {
  std::vector<std::pair<Time, int>> changes;
  for (SiteId site = 0; const Spans& spans : journey.without_path) {
    if (!roll.has(site++)) continue;
    for (const Span& span : joined(spans, {})) changes.insert(changes.end(), {{span.from, 1}, {span.to, -1}});
  }
  std::ranges::sort(changes);

  Spans lost;
  int without = 0;
  for (const auto& [at, change] : changes) {
    if (change < 0 && without == sites) lost.back().to = at;
    without += change;
    if (change > 0 && without == sites) lost.push_back({at, at});
  }
  return lost;
}

bool met_long_cut(const Journey& journey, const OutageRule& rule, Time reset_at) {
  for (size_t site = 0; site < journey.without_path.size(); ++site) {
    for (const Span& outage : long_ones(journey.without_path[site], rule)) {
      const std::optional<Span> met = presence(journey, site, outage);
      if (met && met->length() >= kShortestStay && allows(*met, reset_at)) return true;
    }
  }
  return false;
}

bool met_lost_host(const Journey& journey, const OutageRule& rule, Time reset_at) {
  Spans lost;
  for (const SiteSet roll :
       journey.rolls.empty() ? std::vector{SiteSet::first(journey.without_path.size())} : journey.rolls) {
    const auto majority = static_cast<int>(roll.size() / 2) + 1;
    std::ranges::copy(long_ones(lost_to(journey, majority, roll), rule), std::back_inserter(lost));
  }
  for (const Stay& stay : journey.stays) {
    for (const Span& outage : long_ones(journey.without_path[stay.site], rule)) {
      // The site learns of the host's return one trip later.
      const std::optional<Span> met =
          overlap(stay.span, {outage.from, outage.to + journey.longest_trip + kBlur});
      const auto is_then = [&](const Span& span) { return overlap(outage, span).has_value(); };
      if (met && allows(*met, reset_at) && std::ranges::any_of(lost, is_then)) return true;
    }
  }
  return false;
}

bool is_last_moment(const Span& outage, Time reset_at) {
  return allows(outage, reset_at) && reset_at >= outage.from + kLastMoment;
}

// The other sites time the outage from its start, since they cannot know that the flow has opened in it.
bool was_unheard(const Journey& journey, OutageRule rule, Time reset_at) {
  rule.counts_from = Time::min();
  // The wait for the last moment is over before a grace is.
  const auto is_due = [&](const Span& lost) {
    return rule.grace > Duration{} ? allows(lost, reset_at) : is_last_moment(lost, reset_at);
  };
  const int sites = static_cast<int>(journey.without_path.size());
  const int lost_by = met_lost_host(journey, rule, reset_at) ? sites / 2 + 1 : sites - 1;
  return std::ranges::any_of(long_ones(lost_to(journey, lost_by), rule), is_due);
}

// The grace is the host's, so it runs while the client is elsewhere too.
Journey after_grace(Journey journey, const OutageRule& rule, Time reset_at) {
  if (rule.grace == Duration{}) return journey;
  const auto shorten = [&](Spans& spans) {
    spans = joined(std::move(spans), rule.longest_lull);
    for (Span& span : spans) span.from += rule.grace;
    std::erase_if(spans, [&](const Span& span) { return span.from >= std::min(span.to, reset_at); });
  };
  std::ranges::for_each(journey.without_path, shorten);
  shorten(journey.without_exit);
  return journey;
}

}  // namespace

Spans own_outages(const Journey& journey) {
  Spans found = journey.without_exit;
  for (const Stay& stay : journey.stays) {
    if (stay.is_copy) continue;
    for (const Span& outage : journey.without_path[stay.site]) {
      if (const std::optional<Span> both = overlap(stay.span, outage)) found.push_back(*both);
    }
  }
  return joined(std::move(found), {});
}

std::optional<Ground> ground_for_reset(const Journey& journey, const OutageRule& rule, Time reset_at) {
  const Journey spared = after_grace(journey, rule, reset_at);
  const auto is_then = [&](const Span& outage) { return allows(outage, reset_at); };
  if (std::ranges::any_of(long_ones(spared.is_udp ? spared.without_exit : own_outages(spared), rule),
                          is_then))
    return Ground::kPathOut;
  // A UDP flow that is only cut off must wait, and go on.
  if (spared.is_udp) {
    if (met_lost_host(spared, rule, reset_at)) return Ground::kHostLost;
    return was_unheard(spared, rule, reset_at) ? std::optional(Ground::kUnheard) : std::nullopt;
  }
  if (met_lost_host(spared, rule, reset_at)) return Ground::kHostLost;
  return met_long_cut(spared, rule, reset_at) ? std::optional(Ground::kMetLongCut) : std::nullopt;
}

}  // namespace ff::lab
