#include "lab/sim/check_split.h"

#include "lab/rules/split_deadline.h"
#include "lab/sim/sending.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kGoesOnWithin = 1s;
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
  ResetDue due;
  std::optional<Violation> known;
  const auto judge = [&](Time until) {
    const auto waits_at = [&](Time at) {
      return at < std::min({incident.at + incident.cut, until, connection.ended.value_or(now)});
    };
    if (!waits_at(due.promised)) return;
    const std::string detail = fmt::format("{} was cut off at {:.3f} s, and not reset by {:.3f} s",
                                           connection.name(), in_seconds(since), in_seconds(due.promised));
    if (waits_at(due.at_the_latest)) throw Violation(Breach::kLateReset, detail);
    known.emplace(Breach::kLateReset, detail, known_issue::kSparseClientInASplit);
  };
  bool moved = false;
  SiteId site = connection.nearest_site;
  for (const Arrival& arrival : connection.arrivals) {
    if (arrival.at < incident.at) site = arrival.site;
    if (arrival.at < std::max(incident.at, *connection.established)) continue;
    // The last heartbeats are still on their way when the cut begins.
    const Time noticeable = incident.at + plan.grace() + plan.delay(connection.server->site, arrival.site);
    const bool is_across = crosses(connection, incident, arrival);
    // A site cannot tell whether a newcomer was cut off at its last site too.
    if (std::exchange(site, arrival.site) != arrival.site || !is_across) {
      judge(arrival.at);
      moved = true;
      since = Time::max();
      due = {};
    }
    if (!is_across) continue;
    if (since == Time::max())
      since = std::max({cut_off_since(incident.at, arrival.at, moved), *connection.established,
                        incident.at + plan.grace()});
    due.note_segment(noticeable, since, arrival.at, arrival.unmarked_ack);
  }
  judge(now);
  if (known) throw Violation(*known);
}

// A UDP flow gets no error, which check_safety.h sees to, and the split's end lets its next datagram through.
void check_goes_on(const Plan& plan, const Connection& connection, const Incident& incident, Time now) {
  const Time over = incident.at + incident.cut;
  const Stream& stream = connection.streams[static_cast<size_t>(Direction::kToServer)];
  const auto next = std::ranges::lower_bound(stream.written, over);
  if (next == stream.written.end() || connection.server->died) return;
  const Time due = *next + path_delay(plan, connection, connection.server->site) + kGoesOnWithin;
  const bool has_passed = std::cmp_greater(stream.delivered, next - stream.written.begin());
  if (has_passed ? stream.worst_delay > due - incident.at + kRepairSeen
                 : due < connection.ended.value_or(now)) {
    throw Violation(Breach::kLateDelivery, fmt::format("{} did not go on by {:.3f} s, after the split",
                                                       connection.name(), in_seconds(due)));
  }
}

}  // namespace

bool check_split(const Plan& plan, const Connection& connection, const Incident& incident, Time now) {
  if (!connection.established || connection.server == nullptr) return true;
  const bool is_whole = std::ranges::none_of(
      connection.arrivals, [&](const Arrival& arrival) { return crosses(connection, incident, arrival); });
  if (connection.flow.is_tcp()) {
    check_reset_in_time(plan, connection, incident, now);
  } else if (!is_whole) {
    check_goes_on(plan, connection, incident, now);
  }
  return is_whole;
}

}  // namespace ff::lab::sim
