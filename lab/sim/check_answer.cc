#include "lab/sim/check_answer.h"

#include "fabric/timing.h"
#include "lab/rules/split_deadline.h"
#include "lab/sim/sending.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kLookup = 700ms;  // With its bar, on the longest links.

// The first dies with its ingress while its round is still on its way, and the router gives
// the second to that ingress too. Nobody else has a packet to answer.
bool loses_two_tries(const Plan& plan, const Connection& connection, const Incident& incident) {
  const std::vector<Arrival>& tries = connection.arrivals;
  return tries.size() > 2 && tries[1].is_lost && tries[0].at < incident.at &&
         incident.at < tries[0].at + 2 * plan.longest_delay();
}

// A second for the resend leaves too little for a round that fails, a lookup and a bar.
bool resends_into_a_lag(const Connection& connection, const Incident& incident) {
  const std::vector<Arrival>& tries = connection.arrivals;
  return tries.size() > 1 && tries[0].is_lost && tries[1].at < incident.lag_until &&
         incident.lag_from < tries[0].at + kMostAnswerTime;
}

Time sent_at(const Plan& plan, const Connection& connection, size_t try_number) {
  const Arrival& arrival = connection.arrivals[try_number];
  return arrival.at - path_delay(plan, connection, arrival.site);
}

// On a 5-tuple that a host beyond a split still holds, only a try that ends a newcomer's stay draws the
// error.
bool has_no_try_after_its_stay(const Plan& plan, const Connection& connection, const Division& division,
                               Time answered) {
  const std::vector<Arrival>& tries = connection.arrivals;
  if (connection.previous == nullptr || tries.empty() || tries[0].at < division.from) return false;
  const auto due = std::ranges::find_if(
      tries, [&](const Arrival& arrival) { return arrival.at >= tries[0].at + kNewcomersStay; });
  return due != tries.end() && tries[0].at + kNewcomersStay < division.until &&
         answered - due->at <= 4 * plan.longest_delay() + kBeat;
}

// On such a 5-tuple its stay begins anew at the site to which the router moves it.
bool moves_within_its_side(const Connection& connection, const Division& division, Time answered) {
  const std::vector<Arrival>& tries = connection.arrivals;
  if (connection.previous == nullptr || tries.empty() || tries[0].at < division.from) return false;
  const auto moved =
      std::ranges::find_if(tries, [&](const Arrival& next) { return next.site != tries[0].site; });
  return moved != tries.end() && moved->at < std::min(answered, division.until) &&
         division.side[moved->site] == division.side[tries[0].site] &&
         answered - moved->at <= kMostAnswerTime;
}

std::string_view known_issue_of(const Plan& plan, const Connection& connection, const Incident& incident,
                                Time answered) {
  if (connection.flow.is_tcp()) return {};
  if (resends_into_a_lag(connection, incident) &&
      answered - connection.first_sent <= kMostAnswerTime + kLookup)
    return known_issue::kSecondTryInALag;
  if (!incident.division) return {};
  std::vector<Try> tries;
  for (const Arrival& arrival : connection.arrivals) {
    if (arrival.at < answered) tries.push_back({arrival.at, arrival.site});
  }
  const size_t counts = try_that_counts(tries, *incident.division, connection.previous != nullptr);
  const bool is_known = counts > 0 && answered - sent_at(plan, connection, counts) <= kMostAnswerTime;
  if (is_known) return known_issue::kUnanswerableTry;
  if (moves_within_its_side(connection, *incident.division, answered)) return known_issue::kMovedWithinASide;
  return has_no_try_after_its_stay(plan, connection, *incident.division, answered)
             ? known_issue::kSparseFlowOnAHeldTuple
             : "";
}

}  // namespace

void check_answer(const World& world, const Connection& connection, const Incident& incident, Time owed) {
  const Plan& plan = world.plan;
  const Time answered = connection.established.value_or(connection.ended.value_or(world.now()));
  if (plan.has_one_fault() && loses_two_tries(plan, connection, incident))
    owed = std::max(owed, sent_at(plan, connection, 1));
  if (answered - owed > kMostAnswerTime) {
    throw Violation(Breach::kLateAnswer,
                    fmt::format("{} had no answer for {} ms", connection.name(), (answered - owed) / 1ms),
                    known_issue_of(plan, connection, incident, answered));
  }
}

}  // namespace ff::lab::sim
