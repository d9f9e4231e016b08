// Nodes that seldom get a core must not take each other's lateness for faults, or make more work of it.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

Plan plan_with_a_large_site() {
  Plan plan = plan_with({16, 1, 1});
  plan.settings.shards = 16;
  return plan;
}

size_t datagrams_in(Stage& stage, Duration span) {
  const size_t before = stage.world.network.datagrams_sent();
  stage.run_for(span);
  return stage.world.network.datagrams_sent() - before;
}

TEST(Starvation, ResetsNobodyThoughSomeNodesWaitMuchLongerThanOthers) {
  Stage stage(plan_with({2, 2, 2}));
  stage.connect();
  const Time end = stage.world.now() + 8s;
  for (Process& forwarder : stage.fleet.forwarders) forwarder.starve(90ms, 1ms, end);
  for (Process& host : stage.fleet.hosts) host.starve(1900ms, 1ms, end);
  stage.run_for(10s);
  EXPECT_EQ(stage.reset(), 0);
  EXPECT_EQ(stage.newcomers_turned_away(), 0);
}

// Site 0 has the servers, and dies. The other forwarders wait for their cores, for `wait` each time. Returns
// how long it takes to reset every client.
Duration resets_take(Duration wait, size_t each = 1) {
  Plan plan = punctual_plan({each, each, each}, /*udp=*/0);
  plan.settings.shards = std::max<uint32_t>(plan.settings.shards, std::bit_ceil(each));
  Steered stage(plan);
  stage.place_in(0);
  stage.stay_at(2, {});
  stage.players.connect_newcomers(48, std::nullopt);
  stage.run_for(1s);
  for (const SiteId site : {1, 2}) {
    for (Process* forwarder : stage.fleet.forwarders_of(site))
      forwarder->starve(wait, 1ms, stage.world.now() + 30s);
  }
  stage.run_for(2s);
  const Time died = stage.world.now();
  const auto is_open = [](const Connection& one) { return !one.ended; };
  const ptrdiff_t open = std::ranges::count_if(stage.world.history.connections(), is_open);
  EXPECT_GT(open, 40);
  stage.darken(0);
  EXPECT_TRUE(stage.world.timeline.run_until([&] { return stage.reset() == open; }, 20s));
  return stage.world.now() - died;
}

TEST(StarvedMonitors, ResetADeadSitesClientsInTime) {
  EXPECT_LE(resets_take(15ms), kAnswerDue);
  EXPECT_LE(resets_take(45ms), kAnswerDue);
}

TEST(StarvedMonitors, AreNoLaterInALargeFabric) {
  EXPECT_LE(resets_take(45ms, 24) / 1ms, (resets_take(45ms) + 2 * kBeat) / 1ms);
}

// Behind plain ECMP, each change of a site's routes hashes all of its players anew.
TEST(KnownIssueStalls, AForwardersStallMovesNoSiblingsPlayers) {
  Routed stage(punctual_plan({8, 1, 1}, /*udp=*/0));
  stage.stay_at(0, {});
  stage.players.connect_newcomers(160, 100ms);
  stage.run_for(2s);
  const auto lookups = [&] { return stage.fleet.counters()[Counter::kLookupLocal]; };
  const uint64_t before = lookups();
  stage.pause({&stage.forwarder(0, 5)}, 400ms);
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 0);
  expect_known_issue("moved too",
                     [&] { EXPECT_LE(lookups() - before, 2 * 160 / 8) << "the others moved too"; });
}

// For a second after a site has lowered its route, a pause in a client's packets may hide a visit elsewhere.
TEST(KnownIssueStalls, ASplitJustAfterALagResetsItsClientsInTime) {
  const auto left_open = [](Duration lag) {
    Steered stage(punctual_plan({1, 1, 1, 1}, /*udp=*/0, 400ms, Kind::kMixed));
    stage.place_in(0);
    stage.stay_at(2, {});
    stage.players.connect_newcomers(24, 400ms);
    stage.run_for(2s);
    stage.lag(2, Channel::kTable, lag);
    stage.players.connect_newcomers(48, std::nullopt);
    stage.run_for(400ms);
    stage.lag(2, Channel::kTable, {});
    stage.set_split(2, true);
    stage.run_for(kAnswerDue);
    const auto first = stage.world.history.connections().begin();
    return std::count_if(first, first + 24, [](const Connection& one) { return !one.ended; });
  };
  EXPECT_EQ(left_open({}), 0);
  const ptrdiff_t late = left_open(500ms);
  expect_known_issue("reset late", [&] { EXPECT_EQ(late, 0) << "some were reset late"; });
}

TEST(Starvation, StutteringMonitorsFenceNoHost) {
  Plan plan = plan_with({1, 1, 1});
  plan.traffic.longest_life = 1h;
  Stage stage(plan);
  stage.players.connect_newcomers(12, 5s);
  stage.run_for(1s);
  const Time end = stage.world.now() + kFenceAfter + 5s;
  for (const SiteId site : {0, 1}) stage.forwarder(site, 0).starve(250ms, 50ms, end);
  stage.run_for(kFenceAfter + 6s);
  EXPECT_EQ(stage.reset(), 0);
  EXPECT_TRUE(stage.world.etcd.latest().retired.empty());
}

TEST(Starvation, ANodeThatHearsNoMonitorRecruitsNoMore) {
  Stage stage(plan_with_a_large_site());
  const size_t calm = datagrams_in(stage, 1s);
  const NodeInfo deaf = stage.hosts_of(0).front()->node();
  for (const Process& forwarder : stage.fleet.forwarders)
    stage.world.network.break_path(forwarder.node(), deaf, 10s);
  stage.run_for(4s);
  EXPECT_LT(datagrams_in(stage, 1s), calm * 3 / 2);
}

// Each change of a route may move all of its site's flows, which would be more work for the slow.
TEST(Starvation, OnlyADelayOfTheFlowTableChannelAloneLowersARoute) {
  for (const bool alone : {true, false}) {
    Stage stage(plan_with({1, 1, 1, 1, 1}));
    stage.lag(0, Channel::kTable, 500ms);
    if (!alone) stage.lag(0, Channel::kTunnel, 500ms);
    stage.players.connect_newcomers(48);
    const auto lowered = [&] { return stage.fleet.forwarders[0].announcement() != Announcement::kPreferred; };
    EXPECT_EQ(stage.world.timeline.run_until(lowered, 2s), alone);
  }
}

TEST(Starvation, ASiteThatLosesARackOfMonitorsIsNotTakenForDead) {
  Stage stage(plan_with_a_large_site());
  for (size_t number = 0; number < 8; ++number) stage.forwarder(0, number).crash();
  const auto is_dead = [&] {
    return stage.fleet.forwarders.back().forwarder()->status().sites[0].health == Health::kDead;
  };
  EXPECT_FALSE(stage.world.timeline.run_until(is_dead, 3s));
}

TEST(Starvation, ForwardersStillStepInForMonitorsThatAreGone) {
  Stage stage(plan_with_a_large_site());
  for (size_t number = 0; number < 7; ++number) stage.forwarder(0, number).crash();
  stage.run_for(6s);
  stage.connect();
  for (Process* host : stage.hosts_of(0)) host->power_off();
  stage.run_for(2s);
  EXPECT_GT(stage.reset(), 0);
  EXPECT_EQ(stage.newcomers_turned_away(), 0);
}

}  // namespace
}  // namespace ff::lab::sim
