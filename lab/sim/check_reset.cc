#include "lab/sim/check_reset.h"

#include <algorithm>
#include <ranges>

namespace ff::lab::sim {
namespace {

constexpr Duration kLongOutage = 1s;
// A path that is back for less than this may never be seen to be, and lost heartbeats add as much to an
// outage.
constexpr Duration kHeartbeats = 100ms;

Journey journey_of(const Plan& plan, const Outages& outages, const Connection& connection, Time now) {
  Journey journey{.without_path = outages.without_path(connection.server->host),
                  .longest_trip = plan.longest_delay(),
                  .is_udp = !connection.flow.is_tcp(),
                  .rolls = outages.rolls(),
                  .without_exit = outages.without_exit(connection.server->host)};
  std::vector<Arrival> arrivals = connection.arrivals;
  // A packet that is still on its way to the site that the client has left does not take it back there.
  Time next_at = Time::max();
  for (Arrival& arrival : arrivals | std::views::reverse) {
    if (!arrival.is_copy) arrival.at = next_at = std::min(arrival.at, next_at);
  }
  std::ranges::stable_sort(arrivals, {}, &Arrival::at);
  std::vector<Stay>& stays = journey.stays;
  std::optional<size_t> current;
  for (Arrival& arrival : arrivals) {
    if (arrival.at > now) break;
    // With no majority no site is better than another, so the fabric answers for sending a player across.
    if (arrival.is_diverted && !plan.rough()) arrival.site = arrival.meant_for;
    if (arrival.is_copy) {
      stays.push_back({arrival.site, {arrival.at, arrival.at}, true});
    } else if (!current || stays[*current].site != arrival.site) {
      if (current) stays[*current].span.to = arrival.at;
      current = stays.size();
      stays.push_back({arrival.site, {arrival.at, now}});
    }
  }
  return journey;
}

}  // namespace

std::optional<Ground> ground_for_reset(const Plan& plan, const Outages& outages, const Connection& connection,
                                       Time reset_at, Time now) {
  // A client on a rough network may hear of its acceptance long after the fact.
  const OutageRule rule =
      plan.rough() ? OutageRule{connection.first_sent, kLongOutage - kHeartbeats, kHeartbeats, plan.grace()}
                   : OutageRule{*connection.established, kLongOutage, kHeartbeats, plan.grace()};
  return lab::ground_for_reset(journey_of(plan, outages, connection, now), rule, reset_at);
}

Duration time_without_path(const Plan& plan, const Outages& outages, const Connection& connection, Time now) {
  Duration total{};
  for (const Span& span : own_outages(journey_of(plan, outages, connection, now))) total += span.length();
  return total;
}

}  // namespace ff::lab::sim
