#include "lab/sim/check_timing.h"

#include <absl/container/flat_hash_set.h>

#include "lab/sim/check_answer.h"
#include "lab/sim/check_split.h"
#include "lab/sim/sending.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kAddedDelay = 1s;
constexpr Duration kResetDeadline = 2s;
constexpr Duration kAftermath = 2s;
constexpr Duration kSynGap = 1s;

bool lost_its_server(const Connection& connection) {
  return connection.server != nullptr && connection.server->died;
}

// How long a slow router has kept the client at the lost site.
Duration stranded_for(const Connection& connection, const Incident& incident) {
  if (!incident.route_moves_at || std::ranges::none_of(connection.arrivals, &Arrival::is_lost)) return {};
  return *incident.route_moves_at - incident.at;
}

// Nothing moves during a stall, or while the host has no exit, so that time is allowed on top.
void check_delay(const World& world, const Connection& connection, const Incident& incident) {
  if (!connection.established || lost_its_server(connection)) return;
  const Plan& plan = world.plan;
  const Span life{connection.first_sent, connection.ended.value_or(world.now())};
  const Duration stall =
      std::max(incident.stall, world.outages.time_without_exit(connection.server->host, life));
  for (const Stream& stream : connection.streams) {
    const Duration added = stream.worst_delay - path_delay(plan, connection, connection.server->site);
    if (added > kAddedDelay + stall + stranded_for(connection, incident)) {
      throw Violation(Breach::kLateDelivery,
                      fmt::format("{} was {} ms late", connection.name(), added / 1ms));
    }
  }
}

void check_reset_in_time(const World& world, const Connection& connection, const Incident& incident) {
  if (!connection.established || !lost_its_server(connection)) return;
  const Duration wait = connection.ended.value_or(world.now()) - *connection.server->died;
  if (wait > world.plan.grace() + kResetDeadline + stranded_for(connection, incident)) {
    throw Violation(Breach::kLateReset, fmt::format("{} outlived {} by {} ms", connection.name(),
                                                    connection.server->name, wait / 1ms));
  }
}

// A stall can swallow one more SYN than a loss can, whatever the fabric does.
Time answer_owed_from(const Connection& connection, const Incident& incident) {
  if (stranded_for(connection, incident) > Duration{}) {
    const std::vector<Arrival>& tries = connection.arrivals;
    const auto lost = std::ranges::find_if(tries, &Arrival::is_lost);
    // A RST is the answer to a probe, and no try.
    const auto heard =
        std::find_if(lost, tries.end(), [](const Arrival& one) { return !one.is_lost && !one.is_reset; });
    return heard != tries.end() ? heard->at : Time::max();
  }
  const bool stalled = incident.stall > Duration{} && connection.first_sent < incident.at + incident.stall;
  return connection.first_sent + (stalled ? kSynGap : Duration{});
}

void check_calm(const World& world, const Connection& connection, const Incident& incident,
                absl::flat_hash_set<Flow>& stuck) {
  const Time now = world.now();
  const bool loss = incident.stall + incident.cut == Duration{};
  const Time over = std::max(incident.at + incident.stall + incident.cut, incident.lag_until);
  const bool calm = connection.ended.value_or(now) < std::min(incident.at, incident.lag_from) ||
                    connection.first_sent > over + kAftermath;
  const bool refused = connection.ended && connection.end == End::kRefused;
  if (refused && calm && !world.history.has_lost(connection.server_id) && !stuck.contains(connection.flow) &&
      !world.outages.some_host_lacked_exits({connection.first_sent - kAftermath, *connection.ended})) {
    throw Violation(Breach::kCalmRefusal, fmt::format("{} was refused in a calm", connection.name()));
  }
  if (lost_its_server(connection) || (loss && !calm && !connection.established))
    stuck.insert(connection.flow);
}

}  // namespace

void check_timing(World& world, const Incident& incident, Time until) {
  absl::flat_hash_set<Flow> stuck;  // Tuples that a vote may tie to a dead host.
  absl::flat_hash_set<Flow> half_open;
  for (const Connection& connection : world.history.connections()) {
    if (connection.first_sent >= until) break;
    // The server of a connection that was reset across a cut keeps its socket, and turns the next SYNs down.
    if (connection.server == nullptr || !half_open.contains(connection.flow)) {
      world.findings.check(
          [&] { check_answer(world, connection, incident, answer_owed_from(connection, incident)); });
      world.findings.check([&] { check_calm(world, connection, incident, stuck); });
    }
    if (connection.established) half_open.erase(connection.flow);
    if (world.plan.kind == Kind::kCut) {
      if (connection.reset_by_fabric && connection.flow.is_tcp()) half_open.insert(connection.flow);
      world.findings.check([&] {
        const bool whole = check_split(world.plan, connection, incident, world.now());
        if (whole && world.plan.traffic.retransmit) check_delay(world, connection, incident);
      });
      continue;
    }
    world.findings.check([&] { check_delay(world, connection, incident); });
    world.findings.check([&] { check_reset_in_time(world, connection, incident); });
  }
}

}  // namespace ff::lab::sim
