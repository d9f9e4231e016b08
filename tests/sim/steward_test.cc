// The tidying of etcd must not depend on any one forwarder's living long.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

void expect_forgotten_while_the_leader_keeps_restarting(SiteId site, size_t host, Duration slower_each_time) {
  Stage stage(plan_with({1, 1, 1}));
  const size_t hosts = stage.world.etcd.latest().sites[site].hosts->size();
  stage.fleet.hosts[host].power_off();
  for (int restarts = 0; restarts < 5; ++restarts) {
    stage.run_for(60s);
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

// To the hosts it looks the same as a majority that is about to retire them.
TEST(KnownIssueFence, OpenConnectionsOutliveMinutesWithNoQuorum) {
  Plan plan = plan_with({1, 1, 1});
  plan.kind = Kind::kMixed;
  plan.traffic.longest_life = 24h;
  Stage stage(plan);
  const std::vector<Client*> clients = stage.players.connect_newcomers(12, 5s);
  stage.run_for(1s);
  for (const SiteId site : {0, 1}) stage.forwarder(site, 0).crash();
  stage.run_for(80s);
  ASSERT_EQ(stage.reset(), 0);
  stage.run_for(20s);
  expect_known_issue("fenced", [&] { EXPECT_EQ(stage.reset(), 0) << "the hosts have fenced themselves"; });
}

}  // namespace
}  // namespace ff::lab::sim
