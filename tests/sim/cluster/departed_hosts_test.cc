// A site that has no news from etcd still has a retired host in its membership, and nobody watches that host.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

struct StaleSite : Stage {
  explicit StaleSite(size_t stale_sites = 1, size_t sites = 3)
      : Stage(plan_with(std::vector<size_t>(sites, 1))) {
    for (SiteId site = 0; site < stale_sites; ++site) world.etcd.add_lag(site, 1h);
  }

  void reboot_host() {
    host.power_off();
    run_for(400ms);
    host.power_on();
    run_for(3s);
  }
  void expect_it_to_stay_dead(Duration span) {
    const auto revives = [&] {
      return std::ranges::count(fleet.forwarders.front().forwarder()->status().dead_nodes, old_life) == 0;
    };
    EXPECT_FALSE(world.timeline.run_until(revives, span));
    EXPECT_EQ(newcomers_turned_away(), 0U);
  }

  Process& host = *hosts_of(2).front();
  NodeId old_life = host.node().id;
};

TEST(DepartedHosts, StayDeadOnceTheyAreForgotten) {
  StaleSite stage;
  stage.reboot_host();
  stage.expect_it_to_stay_dead(kUdpIdle + 10s);
  ASSERT_TRUE(stage.world.etcd.latest().retired.empty());
  stage.restart(stage.forwarder(2, 0));
  stage.expect_it_to_stay_dead(1s);
}

TEST(DepartedHosts, StayDeadThoughTheirSiteGetsANewMonitor) {
  StaleSite stage(/*stale_sites=*/2);
  stage.reboot_host();
  stage.fleet.add_forwarder(2);
  stage.expect_it_to_stay_dead(3s);
}

TEST(DepartedHosts, StayDeadThoughTheirSiteGetsANewMonitorAndTheStaleOneHandsOver) {
  StaleSite stage;
  stage.reboot_host();
  stage.run_for(kUdpIdle + 10s);
  stage.restart(stage.forwarder(2, 0));
  stage.fleet.forwarders.front().hand_over();
  stage.expect_it_to_stay_dead(3s);
}

// As after `agent --leave` with an empty table.
TEST(DepartedHosts, AreDeadThoughTheyAreForgottenAtOnce) {
  StaleSite stage;
  stage.host.power_off();
  stage.world.etcd.apply(RetireHost{stage.old_life, /*has_stopped=*/true});
  stage.world.etcd.request(2, ForgetHost{stage.old_life});
  stage.run_for(1s);
  stage.expect_it_to_stay_dead(3s);
}

TEST(DepartedHosts, AreDeadToASiteThatWasCutOffUntilTheyWereForgotten) {
  StaleSite stage;
  const auto set_cuts = [&](int cuts) {
    for (const SiteId other : {1, 2})
      stage.world.network.link(0, other).cuts = stage.world.network.link(other, 0).cuts = cuts;
  };
  set_cuts(1);
  stage.host.power_off();
  stage.world.etcd.apply(RetireHost{stage.old_life, /*has_stopped=*/true});
  stage.world.etcd.request(2, ForgetHost{stage.old_life});
  stage.run_for(1s);
  set_cuts(0);
  stage.run_for(2s);
  stage.expect_it_to_stay_dead(3s);
}

// No process of that site has ever known them.
TEST(DepartedHosts, StayDeadWhenTheirDarkSiteComesBack) {
  StaleSite stage(/*stale_sites=*/1, /*sites=*/5);
  stage.darken(2);
  stage.run_for(kRetireAfter + kUdpIdle + 20s);
  ASSERT_TRUE(stage.world.etcd.latest().retired.empty());
  for (Process* process : stage.fleet.processes_of(2)) process->power_on();
  stage.run_for(3s);
  stage.expect_it_to_stay_dead(3s);
}

}  // namespace
}  // namespace ff::lab::sim
