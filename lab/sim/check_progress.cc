#include "lab/sim/check_progress.h"

#include <algorithm>
#include <ranges>

#include "lab/rules/udp_flows.h"

namespace ff::lab::sim {
namespace {

using Obstacle = std::optional<std::string>;

constexpr Duration kRecovery = 10s;
// A rebuild waits for a host that was retired, since a copy of one of its SYNs may still come, and for its
// UDP flows to end unless their service has a time-out.
constexpr Duration kRecoveryAfterRetirement = 180s;
constexpr Duration kRecoveryAfterItsUdpFlows = kUdpFlowLasts + 20s;
constexpr Duration kExchange = 5s;
constexpr Duration kAnswer = 2s;
constexpr Duration kLastStraggler = kClientLinger;
constexpr Duration kDrain = 1500s;
constexpr size_t kNewcomers = 8;
constexpr size_t kRoomyTable = 1000;

Obstacle unready_forwarder(const ForwarderProcess& process, const Membership& membership, size_t hosts) {
  if (!process.running()) return "does not run";
  const ForwarderStatus status = process.forwarder()->status();
  if (status.revision != membership.revision) return "has an old membership";
  const std::vector<Seat>& seats = membership.sites[process.node().site].seating->seats;
  const auto held = std::ranges::count(seats, process.node().id, &Seat::holder);
  if (held == 0 || std::cmp_not_equal(status.seats, held)) return "is not seated";
  if (status.seats_caught_up != status.seats) return "has not caught up";
  for (size_t site = 0; site < status.sites.size(); ++site) {
    if (!membership.site_record.members.has(static_cast<SiteId>(site))) continue;
    const SiteStatus& peer = status.sites[site];
    if (peer.health != Health::kAlive) return fmt::format("does not hear s{}", site);
    if (!peer.settled) return fmt::format("does not see s{} settled", site);
  }
  if (status.hosts_accepting != hosts)
    return fmt::format("sees {} hosts of {}", status.hosts_accepting, hosts);
  return std::nullopt;
}

}  // namespace

void Progress::require_ready() {
  const auto any_retired = [this] { return !world_.etcd.latest().retired.empty(); };
  // Seats may wait for the last retired host to be forgotten, and then have 2 s.
  const Time began = world_.now();
  Time from = began;
  const auto ready_or_late = [&] {
    if (any_retired()) from = world_.now();
    return !unready() || world_.now() >= began + kRecovery;
  };
  world_.timeline.run_until(ready_or_late, kRecovery);
  const Duration after_retirement = world_.plan.settings.services.front().udp_timeout
                                        ? kRecoveryAfterRetirement
                                        : kRecoveryAfterItsUdpFlows;
  await(Breach::kNoRecovery,
        any_retired() ? after_retirement : std::max(Duration{}, from + 2s - (began + kRecovery)),
        [this] { return unready(); });
}

void Progress::require_started() {
  require_ready();
  if (!world_.plan.has_panels()) return;
  await(Breach::kNoRecovery, kRecovery, [this]() -> Obstacle {
    if (Obstacle obstacle = unready()) return obstacle;
    return fleet_.forwarders.front().forwarder()->status().panels_in_place ? Obstacle() : "votes still move";
  });
}

void Progress::require_servers_resets_arrive(Time until) {
  await(Breach::kHang, kAnswer, [&]() -> Obstacle {
    for (const Connection& one : world_.history.connections()) {
      if (one.established && !one.ended && one.server_aborted && *one.server_aborted < until &&
          !one.server->died)
        return one.name() + " has not had its server's RST";
    }
    return std::nullopt;
  });
}

void Progress::require_open_connections_work() {
  std::vector<Client*> open;
  for (Client& client : players_.clients()) {
    if (client.connection().established && !client.connection().ended) open.push_back(&client);
  }
  for (Host& host : fleet_.hosts) host.hurry_servers();
  for (Client* client : open) client->begin_exchange();
  await(Breach::kHang, kExchange, [&]() -> Obstacle {
    const auto hung = std::ranges::find_if_not(open, &Client::exchanged);
    if (hung == open.end()) return std::nullopt;
    return (*hung)->connection().name() + " neither works nor is reset";
  });
}

void Progress::require_new_connections() { require_accepted(players_.connect_newcomers(kNewcomers)); }

void Progress::require_empty_tables() {
  players_.close_all();
  world_.timeline.run_for(kLastStraggler);
  for (Client& client : players_.clients()) client.leave(End::kVanished);
  await(Breach::kNoRecovery, kDrain, [this] { return leftovers(); });
  require_accepted(players_.connect_again());
}

Obstacle Progress::unready() const {
  const auto is_member = [&](const Process& process) {
    return world_.etcd.latest().site_record.members.has(process.node().site);
  };
  const auto hosts = static_cast<size_t>(std::ranges::count_if(fleet_.hosts, is_member));
  for (const Host& host : fleet_.hosts | std::views::filter(is_member)) {
    if (!host.running() || !host.agent()->status().in_touch) return host.name() + " is out of touch";
  }
  for (const ForwarderProcess& process : fleet_.forwarders | std::views::filter(is_member)) {
    if (const Obstacle obstacle = unready_forwarder(process, world_.etcd.latest(), hosts)) {
      return process.name() + " " + *obstacle;
    }
  }
  if (!router_.converged()) return "a forwarder is not announced";
  return std::nullopt;
}

Obstacle Progress::leftovers() const {
  if (!world_.etcd.latest().retired.empty()) return "a retired host is not forgotten";
  for (const Host& host : fleet_.hosts) {
    const size_t holds = host.running() ? host.agent()->status().holds : 0;
    if (holds > 0) return fmt::format("{} has {} holds", host.name(), holds);
  }
  for (const ForwarderProcess& process : fleet_.forwarders) {
    const size_t votes = process.running() ? process.forwarder()->status().votes : 0;
    if (votes > 0) return fmt::format("{} has {} votes", process.name(), votes);
  }
  return std::nullopt;
}

void Progress::await(Breach breach, Duration patience, absl::FunctionRef<Obstacle()> obstacle) {
  Obstacle last;
  if (!world_.timeline.run_until([&] { return !(last = obstacle()); }, patience)) {
    throw Violation(breach, last.value_or(""));
  }
}

void Progress::require_accepted(const std::vector<Client*>& clients) {
  const bool may_be_refused = world_.plan.settings.max_flows < kRoomyTable;
  await(Breach::kCalmRefusal, kAnswer, [&]() -> Obstacle {
    for (const Client* client : clients) {
      const Connection& connection = client->connection();
      if (connection.established || (connection.ended && may_be_refused)) continue;
      return connection.name() + (connection.ended ? " was refused" : " had no answer") + " after the faults";
    }
    return std::nullopt;
  });
}

}  // namespace ff::lab::sim
