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
  // Runs until the host counts as stopped, or for that long.
  bool is_counted_while_it_runs(size_t host, Duration duration) {
    const auto is_counted = [&](const Retirement& one) { return one.host == ids[host] && !one.may_run_at; };
    for (const Time end = world.now() + duration; world.now() < end; run_for(100ms)) {
      if (std::ranges::any_of(world.etcd.latest().retired, is_counted))
        return fleet.hosts[host].running() && fleet.hosts[host].node().id == ids[host];
    }
    return false;
  }
  // Between the node and the forwarders of that number, or the only one of a site.
  void cut_from_forwarders(const Process& node, size_t number) {
    for (SiteId site = 0; site < 3; ++site) {
      const std::vector<Process*> forwarders = fleet.forwarders_of(site);
      cut_path(node, *forwarders[std::min(number, forwarders.size() - 1)]);
    }
  }
  void cut_path(const Process& a, const Process& b) {
    world.network.break_path(a.node(), b.node(), 1h);
    world.network.break_path(b.node(), a.node(), 1h);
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

// Only site 0 has a host left, and the others have monitors or have not.
TEST(Reprieves, ComeFromSitesWithNoLiveHost) {
  for (const bool has_monitor : {false, true}) {
    Outage stage;
    stage.world.findings.collect();  // The dead hosts' clients wait for etcd.
    stage.world.etcd.stop();
    for (const SiteId site : {1, 2}) stage.hosts_of(site).front()->power_off();
    has_monitor ? stage.reboot_forwarders({0, 1}) : stage.reboot_forwarders({0, 1, 2});
    if (has_monitor) stage.forwarder(1, 0).power_off();
    stage.run_for(kFenceAfter + 10s);
    EXPECT_EQ(stage.stopped_hosts(), 2U) << has_monitor;
  }
}

TEST(Reprieves, ReachAHostThatHasMissedTheForwardersIds) {
  Outage stage;
  stage.world.findings.collect();  // The cut ends the connections that cross it.
  for (Process* process : stage.fleet.processes_of(0)) process->stall_watch();
  stage.set_split(1, true);
  for (const SiteId site : {1, 2}) stage.restart(stage.forwarder(site, 0));
  stage.world.etcd.stop();
  stage.reboot_forwarders({0, 1, 2});
  stage.run_for(10s);
  stage.set_split(1, false);
  stage.run_for(kFenceAfter);
  EXPECT_EQ(stage.stopped_hosts(), 0U);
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
  EXPECT_FALSE(stage.is_counted_while_it_runs(1, kRetireAfter + 30s));
  EXPECT_EQ(stage.stopped_hosts(), 0U);
}

// Forwarder 0 of the first two sites is removed, but runs on without etcd. The first host has not read of
// that, and has no way to the other forwarders, so no steward can tell it to stop.
enum class Removed : uint8_t { kRunOn, kResume, kResumeApart, kReboot };

struct PastQuorum : Outage {
  explicit PastQuorum(Removed how, bool host_is_cut_off = true) : Outage({2, 2, 1}) {
    world.findings.collect();
    host().stall_watch();
    for (ForwarderProcess* forwarder : removed) {
      const NodeInfo node = forwarder->node();
      forwarder->lose_etcd();
      if (how != Removed::kRunOn) how == Removed::kReboot ? forwarder->power_off() : forwarder->crash();
      world.etcd.remove_forwarder(node);
      run_for(how == Removed::kResumeApart ? 5s : 0s);  // The second has read of the first one's removal.
    }
    run_for(5s);
    if (host_is_cut_off) cut_from_forwarders(host(), 1);
    if (how == Removed::kRunOn) return;
    for (ForwarderProcess* forwarder : removed)
      how == Removed::kReboot ? forwarder->power_on() : forwarder->restart();
  }
  std::array<ForwarderProcess*, 2> removed{&fleet.forwarders[0], &fleet.forwarders[2]};
  Host& host() { return fleet.hosts.front(); }
};

struct APastQuorum : testing::TestWithParam<Removed> {};
INSTANTIATE_TEST_SUITE_P(, APastQuorum,
                         testing::Values(Removed::kRunOn, Removed::kResume, Removed::kResumeApart,
                                         Removed::kReboot));

TEST_P(APastQuorum, KeepsASilentHostFromItsRetirementUntilItHasGone) {
  PastQuorum stage(GetParam());
  EXPECT_FALSE(stage.is_counted_while_it_runs(0, kRetireAfter + 30s));
  EXPECT_EQ(stage.stopped_hosts(), 0U);
  for (Process* forwarder : stage.removed) forwarder->power_off();
  EXPECT_FALSE(stage.is_counted_while_it_runs(0, kRetireAfter + 30s));
  EXPECT_EQ(stage.world.etcd.latest().retired.size(), 1U);
}

TEST_P(APastQuorum, KeepsARetiredHostFromCountingAsStopped) {
  PastQuorum stage(GetParam());
  stage.world.etcd.apply(RetireHost{stage.ids[0]});
  EXPECT_FALSE(stage.is_counted_while_it_runs(0, kRetireAfter + 30s));
  EXPECT_EQ(stage.stopped_hosts(), 0U);
}

TEST_P(APastQuorum, KeepsNoRetiredHostRunningThatAStewardReaches) {
  PastQuorum stage(GetParam(), /*host_is_cut_off=*/false);
  stage.host().dismiss();
  stage.run_for(kFenceAfter + 10s);
  EXPECT_EQ(stage.stopped_hosts(), 1U);
}

// The first host and forwarder 0 of the first two sites lose etcd and all the other forwarders. Each side is,
// to itself, a fabric in which the other side's machines have died.
struct TwoFabrics : Outage, testing::Test {  // NOLINT(misc-multiple-inheritance)
  TwoFabrics() : Outage({2, 2, 1}) {
    world.findings.collect();
    fleet.hosts.front().stall_watch();
    cut_from_forwarders(fleet.hosts.front(), 1);
    for (ForwarderProcess* forwarder : apart) {
      forwarder->lose_etcd();
      cut_from_forwarders(*forwarder, 1);
    }
  }
  bool counts_as_stopped() const {
    return std::ranges::any_of(world.etcd.latest().retired,
                               [&](const Retirement& one) { return one.host == ids[0] && !one.may_run_at; });
  }
  std::array<ForwarderProcess*, 2> apart{&fleet.forwarders[0], &fleet.forwarders[2]};
};

TEST_F(TwoFabrics, GiveAwayNoTuplesOfAHostThatRuns) {
  run_for(2 * kRetireAfter + 30s);
  ASSERT_EQ(stopped_hosts(), 0U);
  EXPECT_EQ(world.etcd.latest().retired.size(), 1U);
  EXPECT_FALSE(counts_as_stopped());
}

TEST_F(TwoFabrics, GiveAwayNoneOfAHostThatAnOperatorHasRetired) {
  world.etcd.apply(RetireHost{ids[0]});
  run_for(kRetireAfter + 30s);
  ASSERT_EQ(stopped_hosts(), 0U);
  EXPECT_FALSE(counts_as_stopped());
}

TEST_F(TwoFabrics, GiveThemAwayOnceADeadForwarderHasBeenRemoved) {
  const NodeInfo node = apart[1]->node();
  fleet.hosts.front().power_off();
  for (ForwarderProcess* forwarder : apart) forwarder->power_off();
  run_for(2 * kRetireAfter + 30s);
  ASSERT_FALSE(counts_as_stopped());
  world.etcd.remove_forwarder(node);
  run_for(kRetireAfter + 10s);
  EXPECT_TRUE(counts_as_stopped());
}

// The operator has said of forwarders that run that they have stopped.
TEST(KnownIssueTwoFabrics, GiveAwayNoTuplesOfAHostThatRuns) {
  PastQuorum stage(Removed::kRunOn);
  for (const Process* forwarder : stage.removed) stage.cut_from_forwarders(*forwarder, 1);
  const bool is_counted = stage.is_counted_while_it_runs(0, kRetireAfter + 30s);
  expect_known_issue("still runs", [&] { EXPECT_FALSE(is_counted) << "it still runs"; });
}

}  // namespace
}  // namespace ff::lab::sim
