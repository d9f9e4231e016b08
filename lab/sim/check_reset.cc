#include "lab/sim/check_reset.h"

#include <algorithm>

namespace ff::lab::sim {
namespace {

constexpr Duration kLongOutage = 1s;
// Packets in flight, and lost heartbeats on either side of an outage, blur its length by this much.
constexpr Duration kBlur = 100ms;
// A reset may come this long after the outage that allows it.
constexpr Duration kResetDeadline = 2s;

using Span = Outages::Span;
using Spans = Outages::Spans;

struct Stay {
  SiteId site = 0;
  Span span;
};

// A client is taken to be where its last packet went. A late copy is a stay of no length.
std::vector<Stay> stays_of(const Connection& connection, Time now, bool with_copies) {
  std::vector<Arrival> arrivals = connection.arrivals;
  std::ranges::stable_sort(arrivals, {}, &Arrival::at);
  std::vector<Stay> stays;
  std::optional<size_t> current;
  for (const Arrival& arrival : arrivals) {
    if (arrival.at > now) break;
    if (arrival.is_copy) {
      if (with_copies) stays.push_back({arrival.site, {arrival.at, arrival.at}});
    } else if (!current || stays[*current].site != arrival.site) {
      if (current) stays[*current].span.to = arrival.at;
      current = stays.size();
      stays.push_back({arrival.site, {arrival.at, now}});
    }
  }
  return stays;
}

std::optional<Span> overlap(const Span& a, const Span& b) {
  const Span both{std::max(a.from, b.from), std::min(a.to, b.to)};
  return both.from <= both.to ? std::optional(both) : std::nullopt;
}

Spans own_outages(const Outages& outages, const Connection& connection, Time now) {
  Spans found;
  for (const Stay& stay : stays_of(connection, now, /*with_copies=*/false)) {
    for (const Span& outage : outages.without_path(connection.server->host, stay.site)) {
      if (const std::optional<Span> both = overlap(stay.span, outage)) found.push_back(*both);
    }
  }
  return found;
}

// A path that is back for less than a heartbeat may never be seen to be.
Spans long_ones(const Spans& spans, Duration shortest) {
  Spans joined;
  for (const Span& span : spans) {
    if (joined.empty() || span.from - joined.back().to > kBlur) joined.push_back(span);
    joined.back().to = span.to;
  }
  std::erase_if(joined, [&](const Span& span) { return span.length() < shortest; });
  return joined;
}

bool allows(const Span& span, Time reset_at) {
  return span.from <= reset_at && reset_at <= span.to + kResetDeadline;
}

// From the first moment to the last at which the client was at `site` during `outage`.
std::optional<Span> presence(const std::vector<Stay>& stays, SiteId site, const Span& outage) {
  std::optional<Span> hull;
  for (const Stay& stay : stays) {
    const std::optional<Span> both = stay.site == site ? overlap(stay.span, outage) : std::nullopt;
    if (both) hull = hull ? Span{hull->from, std::max(hull->to, both->to)} : *both;
  }
  return hull;
}

}  // namespace

std::optional<Ground> ground_for_reset(const Plan& plan, const Outages& outages, const Connection& connection,
                                       Time reset_at, Time now) {
  const Duration shortest = plan.rough() ? kLongOutage - kBlur : kLongOutage;
  const size_t host = connection.server->host;
  for (const Span& outage : long_ones(own_outages(outages, connection, now), shortest)) {
    if (allows(outage, reset_at)) return Ground::kPathOut;
  }
  const std::vector<Stay> stays = stays_of(connection, now, /*with_copies=*/true);
  for (SiteId site = 0; site < plan.sites.size(); ++site) {
    for (const Span& outage : long_ones(outages.without_path(host, site), shortest)) {
      const std::optional<Span> met = presence(stays, site, outage);
      if (met && met->length() >= kLongOutage - kBlur && allows(*met, reset_at)) return Ground::kMetLongCut;
    }
  }
  for (const Span& lost : long_ones(outages.lost_to_majority(host), shortest)) {
    // The other sites learn of its return one trip later.
    const Span believed{lost.from, lost.to + plan.longest_delay() + kBlur};
    for (const Stay& stay : stays) {
      const std::optional<Span> met = overlap(stay.span, believed);
      const auto was_cut_off = [&](const Span& outage) { return overlap(outage, lost).has_value(); };
      if (met && allows(*met, reset_at) &&
          std::ranges::any_of(outages.without_path(host, stay.site), was_cut_off))
        return Ground::kHostLost;
    }
  }
  return std::nullopt;
}

Duration time_without_path(const Outages& outages, const Connection& connection, Time now) {
  Duration total{};
  for (const Span& span : own_outages(outages, connection, now)) total += span.length();
  return total;
}

}  // namespace ff::lab::sim
