// A calm simulated fabric, on which a test plays its own script.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <iostream>

#include "lab/sim/check_progress.h"
#include "lab/sim/sending.h"

namespace ff::lab::sim {

// The first site has two hosts.
inline Plan plan_with(const std::vector<size_t>& forwarders, Duration one_way = 20ms) {
  Random random(1);
  Plan plan = draw_plan(random, Kind::kStall);
  plan.settings.sites = forwarders.size();
  plan.settings.shards = 8;
  plan.settings.mapping = {};
  plan.later_maps.clear();
  plan.settings.panels = {.copies = kMaxSites};
  Service& service = plan.settings.services.front();
  service = {service.name, service.addresses, service.protocols, service.ports};
  plan.isn_steps.reset();
  plan.ledgers = true;
  plan.traffic.marks = true;
  plan.backends_per_host = 1;
  plan.convergence = 100ms;
  plan.traffic.udp = 0.3;
  plan.sites.clear();
  for (size_t site = 0; site < forwarders.size(); ++site) {
    plan.sites.push_back(
        {forwarders[site], site == 0 ? 2U : 1U, std::vector<Duration>(forwarders.size(), one_way)});
    plan.sites.back().delay_to[site] = 100us;
  }
  return plan;
}

inline Plan without_named_shortcuts(Plan plan) {
  plan.settings.forgone |= forgone_by_environment();
  if (plan.host_settings) plan.host_settings->forgone = plan.settings.forgone;
  return plan;
}

// The safety checks throw from within run_for(). With TRACE set in the environment, the run is printed.
// WITHOUT turns the shortcuts that it names off.
struct Stage {
  explicit Stage(Plan plan, uint64_t seed = 1)
      : world(seed, without_named_shortcuts(std::move(plan)),
              std::getenv("TRACE") != nullptr ? &std::cout : nullptr) {
    players.settle();
    progress.require_started();
  }

  void run_for(Duration duration) { world.timeline.run_for(duration); }
  Process& forwarder(SiteId site, size_t number) { return *fleet.forwarders_of(site).at(number); }
  std::vector<Process*> hosts_of(SiteId site) {
    std::vector<Process*> hosts;
    for (Host& host : fleet.hosts) {
      if (host.node().site == site) hosts.push_back(&host);
    }
    return hosts;
  }
  // How many connections the fabric has reset.
  ptrdiff_t reset() const {
    return std::ranges::count_if(world.history.connections(), &Connection::reset_by_fabric);
  }
  void connect() {
    players.connect_newcomers(48);
    run_for(1s);
  }
  void darken(SiteId site) {
    for (Process* process : fleet.processes_of(site)) process->power_off();
  }
  size_t newcomers_turned_away() {
    const std::vector<Client*> clients = players.connect_newcomers(48);
    run_for(2s);
    return static_cast<size_t>(
        std::ranges::count_if(clients, [](Client* client) { return !client->connection().established; }));
  }
  // Like the last, but one that hangs fails the test.
  size_t newcomers_refused() {
    const std::vector<Client*> clients = players.connect_newcomers(48);
    run_for(2s);
    return refused_of(clients);
  }
  static size_t refused_of(const std::vector<Client*>& clients) {
    size_t refused = 0;
    for (const Client* client : clients) {
      const Connection& one = client->connection();
      if (one.established) continue;
      EXPECT_EQ(one.end, End::kRefused) << one.name() << " has no answer";
      ++refused;
    }
    return refused;
  }
  void restart(Process& process) {
    process.crash();
    process.restart();
    run_for(3s);
  }
  void kill_every_forwarder(Duration down_for) {
    for (Process& process : fleet.forwarders) process.crash();
    run_for(down_for);
    for (Process& process : fleet.forwarders) process.restart();
  }
  // With their kernels, so that a host is as silent as a dead one.
  void pause(const std::vector<Process*>& processes, Duration duration) {
    for (Process* process : processes) process->freeze();
    run_for(duration);
    for (Process* process : processes) process->thaw();
  }
  // As when their sockets overflow.
  void pause_and_lose_datagrams(const std::vector<Process*>& processes, Duration duration) {
    for (Process* process : processes) process->set_unplugged(true);
    pause(processes, duration);
    for (Process* process : processes) process->set_unplugged(false);
  }
  void cut(SiteId a, SiteId b) { world.network.link(a, b).cuts = world.network.link(b, a).cuts = 1; }
  void lag(SiteId from, Channel channel, Duration extra) {
    for (SiteId to = 0; to < world.plan.sites.size(); ++to)
      world.network.link(from, to).lag[static_cast<size_t>(channel)] = extra;
  }
  // The UDP flows that begin now at a held-up site would otherwise open through another.
  void lose_what_is_passed_on(SiteId site) {
    world.timeline.after(250ms, [this, site] { lag(site, Channel::kTunnel, 1h); });
    world.timeline.after(600ms, [this, site] { lag(site, Channel::kTunnel, 0s); });
  }
  // A RST of the tuple's previous connection turns up at the first forwarder.
  void stray_reset(const Connection& connection) {
    PacketSpace space;
    const Bytes packet = build_tcp(space, connection.flow, Direction::kToServer, {.flags = tcp::kRst});
    world.history.note_sent(packet, nullptr);
    fleet.forwarders.front().receive_from_player(copy_of(packet));
  }
  void expect_all_go_on() {
    progress.require_open_connections_work();
    for (const Connection& connection : world.history.connections()) {
      // Game servers close some connections themselves.
      ASSERT_TRUE(connection.established && connection.end == End::kClosed) << connection.name();
    }
  }

  World world;
  Fleet fleet{world};
  Router router{world, fleet};
  Players players{world, router};
  Progress progress{world, fleet, router, players};
};

}  // namespace ff::lab::sim
