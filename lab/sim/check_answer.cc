#include "lab/sim/check_answer.h"

#include "lab/rules/split_deadline.h"
#include "lab/sim/sending.h"

namespace ff::lab::sim {
namespace {

// The first dies with its ingress while its round is still on its way, and the router gives
// the second to that ingress too. Nobody else has a packet to answer.
bool loses_two_tries(const Plan& plan, const Connection& connection, const Incident& incident) {
  const std::vector<Arrival>& tries = connection.arrivals;
  return tries.size() > 2 && tries[1].is_lost && tries[0].at < incident.at &&
         incident.at < tries[0].at + 2 * plan.longest_delay();
}

Time answer_owed_from(const Plan& plan, const Connection& connection, const Incident& incident,
                      Time answered) {
  std::vector<Try> tries;
  for (const Arrival& arrival : connection.arrivals) {
    if (arrival.at < answered) tries.push_back({arrival.at, arrival.site});
  }
  size_t counts = incident.division && !connection.flow.is_tcp()
                      ? try_that_counts(tries, *incident.division, connection.previous != nullptr)
                      : 0;
  if (loses_two_tries(plan, connection, incident)) counts = 1;
  if (counts == 0) return connection.first_sent;
  const Arrival& arrival = connection.arrivals[counts];
  return arrival.at - path_delay(plan, connection, arrival.site);
}

}  // namespace

void check_answer(const World& world, const Connection& connection, const Incident& incident, Time owed) {
  const Time answered = connection.established.value_or(connection.ended.value_or(world.now()));
  if (world.plan.has_one_fault())
    owed = std::max(owed, answer_owed_from(world.plan, connection, incident, answered));
  if (answered - owed > kMostAnswerTime) {
    throw Violation(Breach::kLateAnswer,
                    fmt::format("{} had no answer for {} ms", connection.name(), (answered - owed) / 1ms));
  }
}

}  // namespace ff::lab::sim
