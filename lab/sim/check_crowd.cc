#include "lab/sim/check_crowd.h"

#include "lab/sim/check_answer.h"
#include "lab/sim/check_split.h"
#include "lab/sim/sending.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kCrowdsDelay = 1s;
constexpr Duration kDeadline = 2s;
constexpr Duration kQuickRouter = 500ms;
constexpr Duration kCalmAfter = 3s;

// Only a game's own timer resends often enough. No fabric wins back the time in which the connection had no
// path, or that a slow router takes.
void check_delay(const World& world, const Connection& connection) {
  if (!world.plan.traffic.retransmit || connection.server->died || connection.reset_by_fabric) return;
  const Duration worst = std::max(connection.streams[0].worst_delay, connection.streams[1].worst_delay);
  const Duration added = worst - path_delay(world.plan, connection, connection.server->site);
  if (added <= kCrowdsDelay) return;
  const Duration excused = time_without_path(world.plan, world.outages, connection, world.now()) +
                           std::max(Duration{}, world.plan.convergence - kQuickRouter);
  if (added > kCrowdsDelay + excused) {
    throw Violation(Breach::kLateDelivery, fmt::format("{} was {} ms late, of which {} are excused",
                                                       connection.name(), added / 1ms, excused / 1ms));
  }
}

void check_reset(const World& world, const Connection& connection, const Incident& incident) {
  if (!connection.server->died) return;
  const Duration wait =
      connection.ended.value_or(world.now()) - std::max(*connection.server->died, incident.at);
  if (wait > world.plan.grace() + kDeadline) {
    throw Violation(Breach::kLateReset, fmt::format("{} outlived {} by {} ms", connection.name(),
                                                    connection.server->name, wait / 1ms));
  }
}

// A stalled agent may have admitted a UDP flow that came as its stall began, or hold its tuple still. Such a
// flow is one of its clients, whose answer is due 7 s into the stall if the agent is not back before.
Time owed_after_stalls(const Outages& outages, const Connection& connection) {
  constexpr Duration kOpensWithin = 850ms;
  constexpr Duration kAvoidedWithin = 500ms;
  Time owed = connection.first_sent;
  for (size_t host = 0; host < outages.hosts() && !connection.flow.is_tcp(); ++host) {
    const std::optional<Span> stall = outages.last_stall(host);
    if (!stall) continue;
    const Connection* previous = connection.previous;
    const bool is_held = previous != nullptr && previous->server != nullptr && previous->server->host == host;
    if (connection.first_sent > stall->from - kOpensWithin &&
        (is_held || connection.first_sent < stall->from + kAvoidedWithin))
      owed = std::max(owed, std::min(stall->to, stall->from + Outages::kLongestBorneStall));
  }
  return owed;
}

void check_calm(const Outages& outages, const Connection& connection, const Incident& incident) {
  if (!connection.ended || connection.end != End::kRefused) return;
  if (outages.some_host_lacked_exits({connection.first_sent - kDeadline, *connection.ended})) return;
  if (*connection.ended < incident.began || connection.first_sent > incident.over + kCalmAfter) {
    const bool is_known = incident.has_lost_votes && *connection.ended >= incident.began;
    throw Violation(
        Breach::kCalmRefusal,
        fmt::format("{} was refused at {:.3f} s", connection.name(), in_seconds(*connection.ended)),
        is_known ? known_issue::kVotesLost : "");
  }
}

}  // namespace

void check_crowd(World& world, const Incident& incident, Time until) {
  for (const Connection& connection : world.history.connections()) {
    if (connection.first_sent >= until) break;
    Time owed = owed_after_stalls(world.outages, connection);
    if (!world.plan.has_one_fault()) owed = std::max(owed, incident.at);
    world.findings.check([&] { check_answer(world, connection, incident, owed); });
    world.findings.check([&] { check_calm(world.outages, connection, incident); });
    if (!connection.established) continue;
    world.findings.check([&] { check_delay(world, connection); });
    world.findings.check([&] { check_reset(world, connection, incident); });
    if (!incident.side.empty())
      world.findings.check([&] { check_split(world.plan, connection, incident, world.now()); });
  }
}

}  // namespace ff::lab::sim
