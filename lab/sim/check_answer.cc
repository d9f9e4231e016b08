#include "lab/sim/check_answer.h"

#include "lab/rules/split_deadline.h"
#include "lab/sim/sending.h"
#include "table/key.h"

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

bool may_be_a_silent_hosts(const Connection& connection, const Incident& incident) {
  return connection.previous != nullptr || was_opening_at(incident.at, connection.first_sent) ||
         (incident.began <= incident.at && was_opening_at(incident.began, connection.first_sent));
}

Time sent_at(const Plan& plan, const Connection& connection, size_t try_number) {
  const Arrival& arrival = connection.arrivals[try_number];
  return arrival.at - path_delay(plan, connection, arrival.site);
}

// A UDP flow that waits in a split is owed its answer from its first try with a way to a majority.
Time owed_beside(const Division& division, const World& world, const Connection& connection, Time answered) {
  std::vector<Try> tries;
  for (const Arrival& arrival : connection.arrivals) {
    if (arrival.at < answered) tries.push_back({arrival.at, arrival.site});
  }
  const Plan& plan = world.plan;
  // While a tuple moves, it needs both of its panels. A split may keep the latest step from its ingress.
  size_t counts = 0;
  for (const Time at : {division.from, std::max(division.from, connection.first_sent)}) {
    const Hasher hasher(plan.settings.keys.hash_seed, plan.settings.shards, world.etcd.mapping_at(at));
    hasher.each_key(connection.flow, [&](const Key& key) {
      counts = std::max(counts, try_that_counts(tries, division, connection.previous != nullptr,
                                                world.etcd.voters_at(division.from, key.shard)));
    });
  }
  if (counts == 0) return connection.first_sent;
  return counts < tries.size() ? sent_at(plan, connection, counts) : division.until;
}

}  // namespace

void check_answer(const World& world, const Connection& connection, const Incident& incident, Time owed) {
  const Plan& plan = world.plan;
  const Time answered = connection.established.value_or(connection.ended.value_or(world.now()));
  if (plan.has_one_fault() && loses_two_tries(plan, connection, incident))
    owed = std::max(owed, sent_at(plan, connection, 1));
  const bool is_udp = !connection.flow.is_tcp();
  if (is_udp && incident.division)
    owed = std::max(owed, owed_beside(*incident.division, world, connection, answered));
  if (is_udp && plan.grace() > Duration{} && may_be_a_silent_hosts(connection, incident))
    owed = std::max(owed, incident.at + plan.grace());
  if (answered - owed <= kMostAnswerTime) return;
  const bool is_known = is_udp && resends_into_a_lag(connection, incident) &&
                        answered - connection.first_sent <= kMostAnswerTime + kLookup;
  throw Violation(Breach::kLateAnswer,
                  fmt::format("{} had no answer for {} ms", connection.name(), (answered - owed) / 1ms),
                  is_known ? known_issue::kSecondTryInALag : "");
}

}  // namespace ff::lab::sim
