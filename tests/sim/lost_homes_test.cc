// A host or a site dies while homes lose their votes.
#include <gtest/gtest.h>

#include "fabric/timing.h"
#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

constexpr std::string_view kRefused = "refused while a rebuild waits";

struct Loss : Routed {
  Loss(size_t sites, size_t crashes, bool whole_site)
      : Routed(punctual_plan(std::vector<size_t>(sites, 1), /*udp=*/0, 100ms, Kind::kMixed)) {
    connect();
    whole_site ? darken(2) : hosts_of(2).front()->power_off();
    for (SiteId site = 0; site < crashes; ++site) forwarder(site, 0).crash();
    run_for(200ms);
    for (SiteId site = 0; site < crashes; ++site) forwarder(site, 0).restart();
  }

  void expect_refusals() {
    EXPECT_FALSE(fleet.forwarders.front().forwarder()->status().awaited_hosts.empty());
    const size_t refused = newcomers_refused();
    expect_known_issue(kRefused, [&] { EXPECT_EQ(refused, 0U) << kRefused; });
  }
  void expect_refusals_to_end() {
    players.close_all();
    run_for(kRetireAfter + kRetirementWait + 5s);
    EXPECT_EQ(newcomers_turned_away(), 0U);
  }
};

TEST(KnownIssueLostHomes, ASitesDeathBesideACrashTurnsNoTcpClientAwayTenSecondsLater) {
  Loss stage(/*sites=*/3, /*crashes=*/1, /*whole_site=*/true);
  stage.run_for(10s);
  stage.expect_refusals();
  stage.expect_refusals_to_end();
}

TEST(KnownIssueLostHomes, AHostsDeathBesideCrashesTurnsNoTcpClientAwayTenSecondsLater) {
  Loss stage(/*sites=*/6, /*crashes=*/6, /*whole_site=*/false);
  stage.run_for(10s);
  stage.expect_refusals();
  stage.expect_refusals_to_end();
}

// A SYN that the dead host let in may be resent until then, and its UDP clients may send for longer.
TEST(LostHomes, TcpOpensAfterThreeMinutesAndNoSooner) {
  for (const bool whole_site : {true, false}) {
    SCOPED_TRACE(whole_site);
    Loss stage(whole_site ? 3 : 6, whole_site ? 1 : 6, whole_site);
    stage.run_for(3s);
    stage.players.close_all();
    stage.run_for(170s);
    EXPECT_EQ(stage.newcomers_refused(), 48U);
    stage.run_for(10s);
    EXPECT_FALSE(stage.fleet.forwarders.front().forwarder()->status().awaited_hosts.empty());
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
    stage.world.plan.traffic.udp = 1;
    EXPECT_EQ(stage.newcomers_refused(), 48U);
    stage.run_for(105s);
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
    stage.progress.require_open_connections_work();
  }
}

TEST(LostHomes, TcpStaysOpenThroughHandovers) {
  Loss stage(/*sites=*/3, /*crashes=*/1, /*whole_site=*/true);
  stage.run_for(3s);
  stage.players.close_all();
  stage.run_for(185s);
  for (const SiteId site : {0, 1, 0}) {
    stage.fleet.forwarders[site].hand_over();
    std::vector<Client*> clients;
    for (int step = 0; step < 20; ++step, stage.run_for(50ms))
      std::ranges::copy(stage.players.connect_newcomers(2), std::back_inserter(clients));
    stage.run_for(2s);
    EXPECT_EQ(Stage::refused_of(clients), 0U);
  }
  stage.world.plan.traffic.udp = 1;
  EXPECT_EQ(stage.newcomers_refused(), 48U);
}

// Only the dead site and the crashed home have voted, and the clients have not heard their servers. The
// safety checks throw if a resent SYN reaches a second one.
TEST(LostHomes, ASynThatOnlyTheLostHomesKnewReachesNoSecondServer) {
  Plan plan = punctual_plan({1, 1, 1}, /*udp=*/0, 100ms, Kind::kMixed);
  plan.traffic.retransmit.reset();
  Routed stage(std::move(plan));
  stage.place_in(2);
  stage.stay_at(0, {});
  auto send = std::move(stage.world.send_to_player);
  bool deaf = true;
  stage.world.send_to_player = [&](SiteId from, Bytes bytes) {
    if (!deaf) send(from, bytes);
  };
  for (const SiteId from : {0, 2})
    stage.world.network.link(from, 1).lag[static_cast<size_t>(Channel::kTable)] = 1h;
  const std::vector<Client*> clients = stage.players.connect_newcomers(48);
  stage.run_for(150ms);
  ASSERT_TRUE(
      std::ranges::all_of(clients, [](Client* client) { return client->connection().server != nullptr; }));
  stage.darken(2);
  stage.forwarder(0, 0).crash();
  for (const SiteId from : {0, 2})
    stage.world.network.link(from, 1).lag[static_cast<size_t>(Channel::kTable)] = 0s;
  stage.run_for(200ms);
  stage.forwarder(0, 0).restart();
  for (Host& host : stage.fleet.hosts) host.set_backend(0, 100, /*draining=*/false);
  stage.run_for(10s);
  deaf = false;
  stage.run_for(30s);
  for (Client* client : clients) EXPECT_FALSE(client->connection().established);
}

}  // namespace
}  // namespace ff::lab::sim
