// The tidying of etcd must not depend on any one forwarder's living long.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/known_issue.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

void expect_forgotten_while_the_leader_keeps_restarting(SiteId site, size_t host, Duration slower_each_time) {
  Stage stage(plan_with({1, 1, 1}));
  const size_t hosts = stage.world.etcd.latest().sites[site].hosts->size();
  stage.fleet.hosts[host].power_off();
  for (int restarts = 0; restarts < 7; ++restarts) {
    stage.run_for(restarts == 6 ? 80s : 60s);
    stage.forwarder(0, 0).crash();
    stage.run_for(restarts * slower_each_time);
    stage.forwarder(0, 0).restart();
  }
  EXPECT_EQ(stage.world.etcd.latest().sites[site].hosts->size(), hosts - 1);
  EXPECT_TRUE(stage.world.etcd.latest().retired.empty());
}

TEST(Steward, ADeadHostIsRetiredAndForgottenThoughTheLeaderKeepsRestarting) {
  for (const Duration slower : {0ms, 300ms}) expect_forgotten_while_the_leader_keeps_restarting(2, 3, slower);
}

TEST(Steward, ADeadHostIsRetiredAndForgottenThoughItsOnlyMonitorKeepsRestarting) {
  for (const Duration slower : {0ms, 300ms}) expect_forgotten_while_the_leader_keeps_restarting(0, 0, slower);
}

// The parameters are the forwarder of the first site that has no etcd, and for how long its sibling is down.
class WithoutEtcd : public testing::TestWithParam<std::tuple<size_t, int>> {};

TEST_P(WithoutEtcd, OneForwarderDoesNotKeepItsSiteFromVoting) {
  Plan plan = plan_with({3, 3, 3});
  plan.settings.shards = 64;
  Stage stage(plan);
  stage.connect();
  static_cast<ForwarderProcess&>(stage.forwarder(0, std::get<0>(GetParam()))).lose_etcd();
  stage.forwarder(0, 1).crash();
  stage.run_for(1ms * std::get<1>(GetParam()));
  stage.forwarder(0, 1).restart();
  stage.run_for(15s);
  stage.darken(2);
  stage.run_for(10s);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Steward, WithoutEtcd,
                         testing::Combine(testing::Values(0U, 2U), testing::Values(100, 3000, 10'000)));

TEST(Steward, ASiteWithOneForwarderWithoutEtcdIsSaidToVote) {
  Stage stage(plan_with({3, 3, 3}));
  stage.fleet.forwarders.front().lose_etcd();
  stage.restart(stage.forwarder(0, 1));
  stage.darken(2);
  stage.run_for(10s);
  ASSERT_EQ(stage.newcomers_turned_away(), 0U);
  const ForwarderStatus status = stage.fleet.forwarders[3].forwarder()->status();
  EXPECT_TRUE(status.sites[0].settled);
}

TEST(Steward, ASiteIsSaidToVoteOnceItsForwarderWithoutEtcdHasFilledItsNewSeatsAndNoSooner) {
  Stage stage(plan_with({3, 1, 1}));
  ForwarderProcess& lagging = stage.fleet.forwarders[0];
  lagging.lose_etcd();
  stage.fleet.forwarders[1].crash();
  stage.run_for(kDeadAfter + 3 * kBeat);
  const auto is_said_to_vote = [&] {
    return stage.fleet.forwarders[3].forwarder()->status().sites[0].settled;
  };
  ASSERT_TRUE(stage.world.timeline.run_until(is_said_to_vote, 10s));
  const Seating& seating = *stage.world.etcd.latest().sites[0].seating;
  EXPECT_EQ(lagging.forwarder()->status().seats_caught_up,
            std::ranges::count(seating.seats, lagging.node().id, &Seat::holder));
}

// The fourth restarts, and needs new seats.
TEST(Steward, ASiteWhoseMonitorsAllLackEtcdGoesOnVoting) {
  const auto play = [](size_t without_etcd) {
    Stage stage(plan_with({4, 1, 1}));
    for (size_t number = 0; number < without_etcd; ++number)
      static_cast<ForwarderProcess&>(stage.forwarder(0, number)).lose_etcd();
    stage.restart(stage.forwarder(0, 3));
    stage.run_for(15s);
    stage.darken(2);
    stage.run_for(10s);
    return stage.newcomers_refused();
  };
  EXPECT_EQ(play(2), 0U);
  EXPECT_EQ(play(3), 0U);
}

TEST(Steward, ASiteWhoseMonitorsAllLackEtcdIsSaidToVoteOnceItsSeatsAreFilled) {
  Stage stage(plan_with({4, 1, 1}));
  for (size_t number = 0; number < 3; ++number) stage.fleet.forwarders[number].lose_etcd();
  stage.forwarder(0, 3).crash();
  stage.forwarder(0, 3).restart();
  const auto is_said_to_vote = [&] {
    return stage.fleet.forwarders[4].forwarder()->status().sites[0].settled;
  };
  ASSERT_TRUE(stage.world.timeline.run_until([&] { return !is_said_to_vote(); }, 2s));
  ASSERT_TRUE(stage.world.timeline.run_until(is_said_to_vote, 15s));
  size_t filled = 0;
  for (size_t number = 0; number < 4; ++number)
    filled += stage.fleet.forwarders[number].forwarder()->status().seats_caught_up;
  EXPECT_EQ(filled, stage.world.plan.settings.shards);
}

TEST(Steward, ASiteWithADeadForwarderInItsSeatsIsNotSaidToVote) {
  Stage stage(plan_with({2, 2, 2}));
  stage.world.etcd.stop();
  stage.forwarder(1, 1).crash();
  stage.run_for(5s);
  const ForwarderStatus status = stage.fleet.forwarders.front().forwarder()->status();
  EXPECT_FALSE(status.sites[1].settled);
  EXPECT_TRUE(status.sites[2].settled);
}

TEST(Steward, ADeadHostIsRetiredInTimeThoughEveryForwarderRestartsInTurn) {
  Stage stage(plan_with({1, 1, 1}));
  stage.fleet.hosts.front().power_off();
  stage.run_for(90s);
  for (Process& forwarder : stage.fleet.forwarders) stage.restart(forwarder);
  stage.run_for(21s);
  EXPECT_TRUE(stage.world.etcd.latest().retired.empty());
  stage.run_for(24s);
  EXPECT_EQ(stage.world.etcd.latest().retired.size(), 1U);
}

TEST(Steward, AHostThatAnOperatorRetiredIsForgottenInTimeThoughEveryForwarderKeepsRestartingInTurn) {
  Stage stage(plan_with({1, 1, 1}));
  const NodeId host = stage.fleet.hosts.front().node().id;
  stage.fleet.hosts.front().power_off();
  stage.world.etcd.apply(RetireHost{host});
  const Time stops_at = stage.world.now() + kRetireAfter;
  for (int round = 0; round < 6; ++round) {
    stage.run_for(60s);
    for (Process& forwarder : stage.fleet.forwarders) stage.restart(forwarder);
  }
  stage.run_for(stops_at + kUdpIdle - 1s - stage.world.now());
  EXPECT_EQ(stage.world.etcd.latest().retired.size(), 1U);
  stage.run_for(10s);
  EXPECT_TRUE(stage.world.etcd.latest().retired.empty());
}

// The answers tell of a silence that has ended, and come in the next one.
TEST(Steward, ALateAnswerAddsNoEarlierSilenceToAHosts) {
  Stage stage(plan_with({1, 1, 1}));
  Process& host = *stage.hosts_of(1).front();
  const auto lag = [&](Duration by) {
    for (const SiteId from : {1, 2})
      stage.world.network.link(from, 0).lag[static_cast<size_t>(Channel::kTable)] = by;
  };
  host.pause();
  stage.run_for(20s);
  lag(15s);
  stage.restart(stage.forwarder(0, 0));
  lag(0s);
  host.resume();
  stage.run_for(3s);
  host.power_off();
  stage.run_for(kRetireAfter - 1s);
  EXPECT_TRUE(stage.world.etcd.latest().retired.empty());
}

// Nobody that runs knows whether the host has been heard meanwhile.
TEST(KnownIssueSteward, ADeadHostIsRetiredInTimeThoughEveryForwarderRestartsAtOnce) {
  Stage stage(plan_with({1, 1, 1}));
  stage.fleet.hosts.front().power_off();
  stage.run_for(90s);
  stage.kill_every_forwarder(0ms);
  stage.run_for(54s);
  expect_known_issue("began again", [&] {
    EXPECT_EQ(stage.world.etcd.latest().retired.size(), 1U) << "the wait began again";
  });
}

}  // namespace
}  // namespace ff::lab::sim
