// Rule 10: a host stops before anybody counts it as stopped, and no sooner than it must.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/known_issue.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

Plan lasting_plan() {
  Plan plan = plan_with({1, 1, 1});
  plan.kind = Kind::kMixed;
  plan.traffic.longest_life = 24h;
  return plan;
}

struct FenceStage : Stage {
  FenceStage() : Stage(lasting_plan()) {
    players.connect_newcomers(12, 5s);
    run_for(1s);
  }

  void lose_quorum() {
    for (const SiteId site : {0, 1}) forwarder(site, 0).crash();
  }
  void regain_quorum() {
    for (const SiteId site : {0, 1}) forwarder(site, 0).restart();
  }
  size_t leases() const {
    size_t held = 0;
    for (const SiteMembers& site : world.etcd.latest().sites)
      held += std::ranges::count_if(*site.hosts, [](const HostRecord& host) { return host.lease.is_held(); });
    return held;
  }
  bool counts_as_stopped(NodeId host) const {
    return std::ranges::any_of(world.etcd.latest().retired,
                               [&](const Retirement& one) { return one.host == host && !one.may_run_at; });
  }
  // Returns when it is counted so, or after five minutes.
  void expect_to_stop_before_it_is_counted(const Host& host) {
    const NodeId id = host.node().id;
    const Time end = world.now() + 5min;
    while (!counts_as_stopped(id) && world.now() < end) run_for(100ms);
    EXPECT_TRUE(counts_as_stopped(id));
    EXPECT_NE(host.node().id, id) << "it still runs";
  }
  void expect_nobody_has_noticed() {
    run_for(5s);
    EXPECT_EQ(reset(), 0);
    EXPECT_TRUE(world.etcd.latest().retired.empty());
    EXPECT_EQ(leases(), 0U);
    EXPECT_EQ(newcomers_turned_away(), 0U);
    progress.require_open_connections_work();
  }
};

TEST(Fence, OpenConnectionsOutliveMinutesWithNoQuorum) {
  FenceStage stage;
  stage.lose_quorum();
  stage.run_for(80s);
  ASSERT_EQ(stage.reset(), 0);
  stage.run_for(20s);
  ASSERT_EQ(stage.reset(), 0) << "the hosts have fenced themselves";
  stage.run_for(5min);
  stage.regain_quorum();
  stage.expect_nobody_has_noticed();
}

TEST(Fence, OpenConnectionsOutliveMinutesWithNoForwarder) {
  FenceStage stage;
  stage.kill_every_forwarder(100s);
  stage.run_for(5s);
  for (const Host& host : stage.fleet.hosts) EXPECT_TRUE(host.running());
  EXPECT_TRUE(stage.world.etcd.latest().retired.empty());
  EXPECT_EQ(stage.reset(), 0);
}

TEST(Fence, ALeaseOutlastsAnAgentsRestartAndMostOfAMinuteWithoutEtcd) {
  FenceStage stage;
  stage.lose_quorum();
  stage.run_for(100s);
  stage.restart(stage.fleet.hosts.front());
  stage.fleet.hosts.back().hand_over();
  stage.world.etcd.stop();
  stage.run_for(55s);
  stage.world.etcd.start();
  stage.run_for(60s);
  stage.regain_quorum();
  stage.expect_nobody_has_noticed();
}

TEST(Fence, AHostThatReachesOnlyEtcdIsRetiredAsSoonAsADeadOne) {
  FenceStage stage;
  Host& host = stage.fleet.hosts.front();
  const Time began = stage.world.now();
  host.set_unplugged(true);
  stage.expect_to_stop_before_it_is_counted(host);
  EXPECT_LT(stage.world.now() - began, kRetireAfter + 5s);
}

TEST(Fence, AHostThatMissesItsRetirementStopsBeforeItIsCounted) {
  FenceStage stage;
  Host& host = stage.fleet.hosts.front();
  host.set_unplugged(true);
  host.stall_watch();
  stage.expect_to_stop_before_it_is_counted(host);
}

TEST(Fence, ALeaseThatIsOverDoesNotPutOffARetirement) {
  FenceStage stage;
  stage.lose_quorum();
  stage.run_for(40s);
  ASSERT_EQ(stage.leases(), stage.fleet.hosts.size());
  stage.regain_quorum();
  stage.run_for(5s);
  const NodeId id = stage.fleet.hosts.front().node().id;
  stage.fleet.hosts.front().power_off();
  stage.run_for(kRetireAfter + 5s);
  EXPECT_TRUE(stage.counts_as_stopped(id));
}

// The twin of the next: the site's nodes hear the same, and the others are about to give its tuples away.
TEST(Fence, AnIsolatedSitesHostStopsBeforeItIsCounted) {
  FenceStage stage;
  for (const SiteId site : {0, 1}) stage.cut(2, site);
  stage.expect_to_stop_before_it_is_counted(stage.fleet.hosts.back());
}

TEST(KnownIssueFence, TheLastSiteKeepsItsConnectionsWithoutEtcd) {
  FenceStage stage;
  const Host& host = stage.fleet.hosts.back();
  const NodeId id = host.node().id;
  for (const SiteId site : {0, 1}) stage.darken(site);
  stage.world.etcd.lose_leader();
  stage.run_for(80s);
  ASSERT_EQ(host.node().id, id);
  stage.run_for(20s);
  expect_known_issue("fenced", [&] { EXPECT_EQ(host.node().id, id) << "the host has fenced itself"; });
}

}  // namespace
}  // namespace ff::lab::sim
