#include "lab/sim/check_split.h"

#include "lab/rules/split_deadline.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kRepairSeen = 250ms;  // By then a heartbeat has crossed the longest link.

bool crosses(const Connection& connection, const Incident& incident, const Arrival& arrival) {
  const auto is_across = [&](SiteId site) {
    return incident.side[site] != incident.side[connection.server->site];
  };
  return !incident.side.empty() && incident.at <= arrival.at &&
         arrival.at < incident.at + incident.cut + kRepairSeen && is_across(arrival.site) &&
         is_across(arrival.meant_for);
}

void check_reset_in_time(const Plan& plan, const Connection& connection, const Incident& incident, Time now) {
  Time since = Time::max();
  Time due = Time::max();
  Time first_seen = Time::max();
  bool moved = false;
  SiteId site = connection.nearest_site;
  for (const Arrival& arrival : connection.arrivals) {
    if (arrival.at > due) break;
    if (arrival.at < incident.at) site = arrival.site;
    if (arrival.at < std::max(incident.at, *connection.established)) continue;
    // The last heartbeats are still on their way when the cut begins.
    const Time noticeable = incident.at + plan.delay(connection.server->site, arrival.site);
    const bool is_across = crosses(connection, incident, arrival);
    // A site cannot tell whether a newcomer was cut off at its last site too.
    if (std::exchange(site, arrival.site) != arrival.site || !is_across) {
      moved = true;
      since = due = first_seen = Time::max();
    }
    if (!is_across) continue;
    if (since == Time::max())
      since = std::max(cut_off_since(incident.at, arrival.at, moved), *connection.established);
    due = std::min(
        due, reset_due(noticeable, since, arrival.at, !connection.flow.is_tcp(), first_seen).value_or(due));
  }

  if (due < incident.at + incident.cut && connection.ended.value_or(now) > due) {
    throw Violation(Breach::kLateReset, fmt::format("{} was cut off at {:.3f} s, and not reset by {:.3f} s",
                                                    connection.name(), in_seconds(since), in_seconds(due)));
  }
}

}  // namespace

bool check_split(const Plan& plan, const Connection& connection, const Incident& incident, Time now) {
  if (!connection.established || connection.server == nullptr) return true;
  check_reset_in_time(plan, connection, incident, now);
  return std::ranges::none_of(connection.arrivals,
                              [&](const Arrival& arrival) { return crosses(connection, incident, arrival); });
}

}  // namespace ff::lab::sim
