// Coincidences that long campaigns came upon, each played from a script on a calm network.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

TEST(Scripts, AMonitorThatIsNewerThanAHostsMembershipDoesNotTakeItForDead) {
  for (const size_t restarted : {0, 1}) {
    Stage stage(plan_with({2, 1, 1}));
    stage.connect();
    Host& host = stage.fleet.hosts.front();
    host.stall_watch();
    stage.restart(stage.forwarder(0, restarted));
    stage.pause({&host, &stage.forwarder(0, 1 - restarted)}, 700ms);
    stage.expect_all_go_on();
  }
}

TEST(Scripts, AFourthMonitorDoesNotTakeTheHostsThatChoseOthersForDead) {
  Stage stage(plan_with({4, 1, 1}));
  stage.connect();
  stage.fleet.hosts.front().stall_watch();
  stage.restart(stage.forwarder(0, 0));
  stage.pause({&stage.forwarder(0, 0), &stage.forwarder(0, 1), &stage.forwarder(0, 2), &stage.fleet.hosts[1]},
              700ms);
  stage.expect_all_go_on();
}

// It does not know the other site's new forwarder, which knows of no reason to report to it.
TEST(Scripts, AFourthMonitorWhoseMembershipLagsHearsFromARestartedSite) {
  Stage stage(plan_with({4, 1, 1}, 2ms));
  stage.forwarder(0, 2).crash();
  stage.run_for(3s);
  stage.pause({&stage.forwarder(0, 0), &stage.forwarder(0, 1)}, 300ms);  // So that it follows its own views.
  stage.connect();
  stage.forwarder(0, 3).stall_watch();
  stage.restart(stage.forwarder(2, 0));
  EXPECT_EQ(stage.fleet.forwarders[3].forwarder()->status().sites[2].health, Health::kAlive);
  stage.expect_all_go_on();
}

TEST(Scripts, ACutLinkIsBypassedThroughARelayThatTheMembershipLacks) {
  Stage stage(plan_with({1, 1, 1}));
  stage.connect();
  for (Process* process : stage.fleet.processes_of(0)) process->stall_watch();
  stage.restart(stage.forwarder(2, 0));
  stage.cut(0, 1);
  stage.run_for(5s);
  stage.expect_all_go_on();
}

TEST(Scripts, TheCrashOfARelayMakesNoSiteSuspect) {
  Stage stage(plan_with({1, 1, 2}));
  stage.cut(0, 1);
  stage.run_for(2s);
  const Forwarder& watcher = *stage.fleet.forwarders[1].forwarder();
  for (Process* relay : stage.fleet.forwarders_of(2)) {
    relay->crash();

    for (Duration waited{}; waited < 1s; waited += 10ms) {
      stage.run_for(10ms);
      ASSERT_EQ(watcher.status().sites[0].health, Health::kAlive) << relay->name();
    }
    relay->restart();
    stage.run_for(2s);
  }
}

// Else some shards lose two of their three homes, and their rebuild waits for the host that died.
TEST(Scripts, ANewForwarderWaitsForItsShareWhileAnotherSiteHasASilentHome) {
  Stage stage(plan_with({1, 2, 1}));
  stage.fleet.hosts.front().power_off();
  stage.forwarder(1, 1).crash();
  stage.run_for(500ms);
  stage.fleet.add_forwarder(0);
  stage.run_for(6s);
  stage.connect();
  stage.expect_all_go_on();
}

// The flood enters at a site whose own tables stay half empty.
TEST(Scripts, AFloodThatIsTooSlowToNoticeLeavesRoomForPlayers) {
  Plan plan = plan_with({1, 2, 1});
  plan.settings.max_flows = 1000;
  plan.traffic.udp = 0;
  Stage stage(plan);
  for (size_t count = 0; count < 2 * plan.settings.max_flows; ++count) {
    stage.players.send_forged(1, tcp::kSyn);
    stage.run_for(20ms);
  }
  stage.connect();
  stage.run_for(1s);  // They are owed an answer within 2 s.
  stage.expect_all_go_on();
}

TEST(Scripts, AStampThatStraggledCostsNoNewcomerItsPlace) {
  Plan plan = plan_with({1, 1, 1}, 130ms);
  plan.traffic.udp = 0;
  Stage stage(plan);
  stage.lag(0, Channel::kTable, 5s);
  stage.players.connect_newcomers(48);
  stage.run_for(500ms);
  stage.lag(0, Channel::kTable, {});
  stage.run_for(5s);
  stage.progress.require_new_connections();
}

// The dark site's host would hold a rebuild up, so at first the seats stay with the forwarders that died.
TEST(Scripts, ShardsWhoseHomesAllDiedAreServedAgain) {
  Plan plan = plan_with({2, 2, 1});
  plan.traffic.udp = 0;
  Stage stage(plan);
  stage.connect();
  for (Process* process : stage.fleet.processes_of(2)) process->power_off();
  stage.forwarder(0, 0).crash();
  stage.forwarder(1, 0).crash();
  stage.run_for(35s);
  stage.progress.require_open_connections_work();
}

TEST(Scripts, ReportsThatStraggleDoNotPutOffTheFence) {
  Stage stage(plan_with({1, 1, 1}));
  stage.run_for(1s);
  for (const SiteId site : {1, 2}) stage.world.network.link(site, 0).lag.fill(60s);
  stage.run_for(100ms);
  for (const SiteId site : {1, 2}) stage.cut(0, site);
  const Host& host = stage.fleet.hosts.front();
  stage.run_for(kFenceAfter + 1s);
  EXPECT_TRUE(host.agent() == nullptr || host.agent()->finished());
}

// Two sites of four keep the hosts from fencing themselves, but a tuple whose local home died has no route.
TEST(Scripts, ASilentClientIsNotDroppedWhileItsAnswersFindNoRoute) {
  Plan plan = plan_with({2, 2, 1, 1});
  plan.kind = Kind::kLong;  // Hosts in the sites with no forwarder may lose their connections.
  plan.traffic.udp = 0;
  Stage stage(plan);
  for (Client* client : stage.players.connect_newcomers(48)) client->fall_silent();
  stage.run_for(30s);
  stage.world.etcd.stop();
  for (SiteId site = 0; site < 4; ++site) stage.forwarder(site, 0).crash();
  stage.run_for(330s);
  EXPECT_EQ(stage.fleet.counters()[Counter::kResetVanishedClient], 0U);
}

TEST(Scripts, AnIngressWithoutEtcdFindsAShardWhoseHomesWereAllReplaced) {
  Stage stage(plan_with({1, 1, 2}));
  stage.forwarder(2, 1).stall_watch();
  for (SiteId site = 0; site < 3; ++site) stage.restart(stage.forwarder(site, 0));
  stage.connect();
  stage.expect_all_go_on();
}

TEST(Scripts, AClientThatKeepsTryingDoesNotKeepItsVotesSplit) {
  Plan plan = plan_with({1, 1, 1, 1});
  plan.traffic.udp = 0;
  Stage stage(plan);
  const auto table_lag = [&](SiteId from, SiteId to) -> Duration& {
    return stage.world.network.link(from, to).lag[static_cast<size_t>(Channel::kTable)];
  };
  // The first two sites vote for one host, and the last two for another.
  stage.forwarder(0, 0).stall_watch();
  stage.fleet.hosts[2].set_backend(0, 1, false);
  stage.run_for(1s);
  table_lag(0, 2) = table_lag(0, 3) = 60s;
  stage.players.connect_newcomers(96);
  stage.run_for(1s);
  stage.router.shift(0, 2);
  table_lag(0, 2) = table_lag(0, 3) = {};
  table_lag(2, 3) = 40ms;

  const std::deque<Connection>& connections = stage.world.history.connections();
  size_t seen = 0;
  size_t retried = 0;
  for (int tries = 0; tries < 4; ++tries) {
    retried = 0;
    for (const size_t end = connections.size(); seen < end; ++seen) {
      if (connections[seen].end != End::kRefused) continue;
      stage.players.reconnect(connections[seen]);
      ++retried;
    }
    ASSERT_TRUE(tries > 0 || retried > 0) << "no vote was split";
    stage.run_for(1s);
  }
  EXPECT_EQ(retried, 0U);
}

Plan udp_plan(size_t sites = 3) {
  Plan plan = plan_with(std::vector<size_t>(sites, 1));
  plan.traffic.udp = 1;
  return plan;
}

TEST(Scripts, AForwarderThatSleptOnARoundRefusesNoFlowThatOpenedElsewhere) {
  Stage stage(udp_plan());
  stage.lag(0, Channel::kTable, 10s);
  stage.players.connect_newcomers(48);
  stage.run_for(60ms);
  // The flows open on another host than was proposed, and the sleeper does not hear of it.
  for (const SiteId site : {1, 2})
    stage.world.network.link(site, 0).lag = stage.world.network.link(0, site).lag;
  for (Host& host : stage.fleet.hosts) {
    if (host.node().site != 1) host.set_backend(0, 0, true);
  }
  stage.router.shift(0, 1);
  stage.pause({&stage.forwarder(0, 0)}, 2s);
  stage.run_for(2s);
  stage.expect_all_go_on();
}

TEST(Scripts, AUdpFlowWhoseRoundWasOnlyTooSlowIsOpenedAndNotRefused) {
  Stage stage(udp_plan());
  for (SiteId site = 0; site < 3; ++site) stage.lag(site, Channel::kTunnel, 10s);
  stage.players.connect_newcomers(48);
  stage.run_for(880ms);
  for (SiteId site = 0; site < 3; ++site) stage.lag(site, Channel::kTunnel, {});
  stage.run_for(1s);
  stage.expect_all_go_on();
}

TEST(Scripts, AnIngressWithNoQuorumAwaitsAnAdmitThatIsOnItsWay) {
  Stage stage(udp_plan(4));
  stage.lag(0, Channel::kTunnel, 600ms);
  stage.players.connect_newcomers(48);
  stage.run_for(100ms);
  stage.router.shift(0, 1);
  for (const SiteId site : {2, 3}) stage.forwarder(site, 0).crash();
  stage.run_for(2s);
  stage.expect_all_go_on();
}

// The second site misses the flows' votes. Its rounds for them are denied, and then it can read no home.
TEST(Scripts, AnIngressAsksTheRivalBeforeItRefusesAUdpFlow) {
  Plan plan = plan_with({1, 1, 1}, 80ms);
  plan.traffic.udp = 1;
  Stage stage(plan);
  const auto lag_inbound = [&](Duration lag) {
    for (const SiteId site : {0, 2})
      stage.world.network.link(site, 1).lag[static_cast<size_t>(Channel::kTable)] = lag;
  };
  stage.fleet.hosts[2].set_backend(0, 0, true);
  stage.router.shift(1, 2);
  lag_inbound(60s);
  stage.run_for(1s);
  stage.connect();
  stage.fleet.hosts.back().set_backend(0, 0, true);
  lag_inbound({});
  stage.run_for(1s);
  stage.world.plan.convergence = 5s;
  stage.router.shift(1, 1);
  stage.run_for(140ms);
  stage.lag(1, Channel::kTable, 60s);
  stage.run_for(4s);
  stage.expect_all_go_on();
}

// Two of the three sites that are left propose different hosts for the same flows.
// Returns how many rounds went over to the other host.
size_t expect_answers_though_votes_are_split(uint64_t seed) {
  Stage stage(udp_plan(4), seed);
  stage.forwarder(3, 0).crash();
  stage.forwarder(0, 0).stall_watch();
  stage.fleet.hosts[2].set_backend(0, 1, false);
  stage.run_for(2s);
  stage.lag(0, Channel::kTable, 200ms);
  stage.players.connect_newcomers(96);
  stage.run_for(30ms);
  stage.router.shift(0, 1);
  stage.run_for(1970ms);
  for (const Connection& connection : stage.world.history.connections())
    EXPECT_TRUE(connection.established) << connection.name();
  return stage.fleet.counters()[Counter::kRoundSwitched];
}

TEST(Scripts, AUdpFlowWhoseVotesAreSplitIsAnsweredInTime) {
  size_t switched = 0;
  for (uint64_t seed = 1; seed <= 8; ++seed) switched += expect_answers_though_votes_are_split(seed);
  EXPECT_GT(switched, 0U) << "no vote was split";
}

}  // namespace
}  // namespace ff::lab::sim
