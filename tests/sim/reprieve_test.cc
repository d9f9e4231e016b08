// Rule 10: forwarders that wait for etcd keep the hosts running, but never one that a steward may retire.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/known_issue.h"
#include "tests/sim/steered.h"
#include "tests/sim/unanswered.h"

namespace ff::lab::sim {
namespace {

struct Outage : Steered {
  explicit Outage(const std::vector<size_t>& forwarders = {1, 1, 1})
      : Steered(punctual_plan(forwarders, /*udp=*/0.3, 1s, Kind::kMixed)) {
    players.connect_newcomers(24, 5s);
    run_for(3s);
    for (const Host& host : fleet.hosts) ids.push_back(host.node().id);
  }

  void reboot_forwarders(std::initializer_list<SiteId> sites) {
    for (const SiteId site : sites) {
      for (Process* forwarder : fleet.forwarders_of(site)) {
        forwarder->power_off();
        forwarder->power_on();
      }
    }
  }
  size_t stopped_hosts() const {
    size_t stopped = 0;
    for (size_t index = 0; index < ids.size(); ++index) {
      const Host& host = fleet.hosts[index];
      stopped += host.running() && host.node().id == ids[index] ? 0 : 1;
    }
    return stopped;
  }
  void expect_all_to_outlast_the_fence() {
    run_for(kFenceAfter + 30s);
    ASSERT_EQ(stopped_hosts(), 0U);
    EXPECT_EQ(unanswered(*this), 0);
    world.etcd.start();
    run_for(5s);
    EXPECT_EQ(reset(), 0);
    EXPECT_EQ(newcomers_turned_away(), 0U);
  }
  // Returns when the host counts as stopped, or at the end.
  void expect_not_to_be_counted_while_it_runs(size_t host, Duration duration) {
    const auto is_counted = [&](const Retirement& one) { return one.host == ids[host] && !one.may_run_at; };
    for (const Time end = world.now() + duration; world.now() < end; run_for(100ms)) {
      if (std::ranges::none_of(world.etcd.latest().retired, is_counted)) continue;
      EXPECT_NE(fleet.hosts[host].node().id, ids[host]) << "it still runs";
      return;
    }
  }

  std::vector<NodeId> ids;
};

TEST(Reprieves, PlayersOutlastTheRebootOfMostSitesForwardersInALongOutageOfEtcd) {
  Outage stage;
  stage.world.etcd.stop();
  stage.reboot_forwarders({0, 1});
  stage.expect_all_to_outlast_the_fence();
}

TEST(Reprieves, AndOfEveryForwarderAgainAndAgain) {
  Outage stage({2, 1, 1});
  stage.world.etcd.stop();
  for (int round = 0; round < 3; ++round) {
    stage.reboot_forwarders({0, 1, 2});
    stage.run_for(20s);
  }
  stage.expect_all_to_outlast_the_fence();
}

TEST(Reprieves, AndAnAgentsRestartOrHandoverAfterThat) {
  Outage stage;
  stage.world.etcd.stop();
  stage.reboot_forwarders({0, 1, 2});
  stage.run_for(20s);
  stage.restart(stage.fleet.hosts.front());
  stage.fleet.hosts.back().hand_over();
  stage.expect_all_to_outlast_the_fence();
}

TEST(Reprieves, SitesWithAndWithoutMonitorsCountTogether) {
  Outage stage({1, 1, 1, 1, 1});
  stage.world.etcd.stop();
  stage.darken(4);
  stage.reboot_forwarders({0, 1});
  stage.run_for(kFenceAfter + 30s);
  EXPECT_EQ(stage.stopped_hosts(), 1U);
}

TEST(Reprieves, AMinorityGivesNone) {
  Outage stage;
  stage.set_split(1, true);
  stage.reboot_forwarders({0});
  stage.run_for(kFenceAfter + 1s);
  EXPECT_EQ(stage.stopped_hosts(), stage.hosts_of(0).size());
}

// The steward's site has etcd, and has heard from the others that they know of the retirement.
TEST(Reprieves, PutOffTheEndOfAHostThatAnOperatorHasRetired) {
  Outage stage;
  stage.world.findings.collect();  // The operator has ended live connections.
  Host& host = stage.fleet.hosts[1];
  host.stall_watch();
  stage.world.etcd.apply(RetireHost{host.node().id});
  stage.run_for(5s);
  stage.world.etcd.serves = [](SiteId site) { return site == 2; };
  stage.world.etcd.stop();
  stage.reboot_forwarders({0, 1});
  stage.expect_not_to_be_counted_while_it_runs(1, kRetireAfter + 30s);
  EXPECT_EQ(stage.stopped_hosts(), 0U);
}

// Only the retired host still takes them for members, and no monitor tells them that their sites have one.
TEST(Reprieves, RemovedForwardersGiveNone) {
  Outage stage({2, 2, 2});
  stage.world.findings.collect();
  Host& host = stage.fleet.hosts.front();
  host.stall_watch();
  stage.world.etcd.apply(RetireHost{host.node().id});
  for (SiteId site = 0; site < 3; ++site) {
    stage.world.etcd.remove_forwarder(stage.forwarder(site, 0).node());
    stage.forwarder(site, 0).power_off();
  }
  stage.run_for(5s);
  stage.world.etcd.stop();
  for (SiteId site = 0; site < 3; ++site) stage.forwarder(site, 0).power_on();
  stage.run_for(kFenceAfter - 15s);
  EXPECT_EQ(host.agent()->lease_need(), LeaseNeed::kRenew) << "its fence has been put off";
}

// Each was removed before the next one's last membership, so together they make no quorum of monitors.
TEST(Reprieves, NorDoRemovedForwardersThatHaveResumed) {
  Outage stage({2, 2, 2});
  stage.world.findings.collect();
  Host& host = stage.fleet.hosts.front();
  host.stall_watch();
  for (SiteId site = 0; site < 2; ++site) {
    const NodeInfo removed = stage.forwarder(site, 0).node();
    stage.forwarder(site, 0).crash();
    stage.world.etcd.remove_forwarder(removed);
    stage.run_for(5s);
  }
  stage.world.etcd.apply(RetireHost{host.node().id});
  stage.run_for(5s);
  stage.world.etcd.stop();
  for (SiteId site = 0; site < 2; ++site) stage.forwarder(site, 0).restart();
  stage.run_for(kFenceAfter - 15s);
  ASSERT_TRUE(stage.forwarder(0, 0).running() && stage.forwarder(1, 0).running());
  EXPECT_EQ(host.agent()->lease_need(), LeaseNeed::kRenew) << "its fence has been put off";
}

// They hear each other, as the forwarders of a fabric do that has lost etcd and its third site.
size_t hosts_stopped_beside_a_past_quorum(bool resume, bool is_cut_off) {
  Outage stage({2, 2, 2});
  stage.world.findings.collect();
  Host& host = stage.fleet.hosts.front();
  host.stall_watch();
  for (SiteId site = 0; site < 2; ++site) {
    Process& forwarder = stage.forwarder(site, 0);
    stage.world.etcd.remove_forwarder(forwarder.node());
    resume ? forwarder.crash() : forwarder.stall_watch();
  }
  host.dismiss();
  stage.run_for(5s);
  stage.world.etcd.stop();
  for (SiteId site = 0; resume && site < 2; ++site) stage.forwarder(site, 0).restart();
  for (SiteId site = 0; is_cut_off && site < 3; ++site) {
    for (size_t number = site < 2 ? 1 : 0; number < 2; ++number)
      stage.world.network.break_path(stage.forwarder(site, number).node(), host.node(), 1h);
  }
  stage.run_for(kFenceAfter + 10s);
  return stage.stopped_hosts();
}

TEST(APastQuorum, KeepsNoRetiredHostRunningThatAStewardReaches) {
  for (const bool resume : {false, true})
    EXPECT_EQ(hosts_stopped_beside_a_past_quorum(resume, /*is_cut_off=*/false), 1U) << resume;
}

TEST(KnownIssuePastQuorum, KeepsNoRetiredHostRunning) {
  for (const bool resume : {false, true}) {
    const size_t stopped = hosts_stopped_beside_a_past_quorum(resume, /*is_cut_off=*/true);
    expect_known_issue("still runs", [&] { EXPECT_EQ(stopped, 1U) << "it still runs"; });
  }
}

}  // namespace
}  // namespace ff::lab::sim
