// Hosts behind a source check, whose replies leave through forwarders.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/known_issue.h"
#include "tests/sim/steered.h"
#include "tests/sim/unanswered.h"

namespace ff::lab::sim {
namespace {

// All players come in at site 0, and their servers are in site 1.
struct Clouded : Steered {
  static Plan plan_for(SiteSet exit_sites, Duration one_way, bool has_lanes) {
    Plan plan = plan_with({2, 3, 2, 2}, one_way);
    plan.settings.exit_sites = exit_sites;
    plan.settings.small_fabric_nodes = has_lanes ? 0 : 48;
    plan.traffic.longest_life = 1h;
    plan.traffic.longest_write_gap = 100ms;
    plan.traffic.streamed = 0.5;
    plan.traffic.retransmit.reset();
    return plan;
  }

  Clouded(uint64_t seed, SiteSet exit_sites, Duration one_way = 20ms)
      : Clouded(plan_for(exit_sites, one_way, seed % 2 == 0), seed) {}
  Clouded(Plan plan, uint64_t seed) : Steered(std::move(plan), seed) {
    place_in(1);
    stay_at(0, {});
    connect();
    run_for(3s + 7ms * seed);
  }

  Duration added_delay() {
    Duration added{};
    for (const Connection& connection : world.history.connections()) {
      const Duration direct = path_delay(world.plan, connection, 1);
      const auto& [sent, replies] = connection.streams;
      const SiteId exit = world.plan.settings.exit_sites.has(1) ? 1 : 2;
      const Duration by_exit = world.plan.delay(1, exit) + path_delay(world.plan, connection, exit);
      added = std::max({added, sent.worst_delay - direct, replies.worst_delay - by_exit});
    }
    return added;
  }

  void expect_all_in_time() {
    run_for(4s);
    EXPECT_EQ(reset(), 0);
    const Duration added = added_delay();
    EXPECT_LE(added / 1ms, 1000);
    std::cout << "worst added delay: " << added / 1ms << " ms\n";
    expect_all_go_on();
  }
};

struct CloudedWithoutEtcd : Clouded {
  static Plan plan(uint64_t seed, SiteSet exit_sites) {
    Plan plan = plan_for(exit_sites, 20ms, seed % 2 == 0);
    return plan;
  }

  CloudedWithoutEtcd(uint64_t seed, SiteSet exit_sites) : Clouded(plan(seed, exit_sites), seed) {
    world.etcd.stop();
  }

  void expect_all_go_on_until_etcd_is_back() {
    run_for(6s);
    EXPECT_EQ(unanswered(*this), 0);
    world.etcd.start();
    run_for(3s);
    EXPECT_EQ(unanswered(*this), 0);
    EXPECT_EQ(reset(), 0);
  }
};

using AnExit = Seeded;
INSTANTIATE_TEST_SUITE_P(Seeds, AnExit, ten_seeds());

TEST_P(AnExit, MayDie) {
  Clouded stage(GetParam(), SiteSet::all());
  stage.forwarder(1, GetParam() % 3).power_off();
  stage.expect_all_in_time();
}

TEST_P(AnExit, MayDieWithAllOfItsHostsMonitors) {
  Clouded stage(GetParam(), SiteSet::all());
  for (Process* forwarder : stage.fleet.forwarders_of(1)) forwarder->power_off();
  stage.expect_all_in_time();
  EXPECT_EQ(stage.newcomers_turned_away(), 0);
}

TEST_P(AnExit, MayDieWithItsFarSite) {
  Clouded stage(GetParam(), SiteSet::only(2) | SiteSet::only(3), 70ms);
  stage.darken(2 + GetParam() / 2 % 2);
  stage.expect_all_in_time();
}

TEST(KnownIssueExits, TcpIsInTimeThoughItsDeadExitWasFarAway) {
  Duration added{};
  for (const SiteId site : {2, 3}) {
    Clouded stage(3, SiteSet::only(2) | SiteSet::only(3), 100ms);
    stage.darken(site);
    stage.run_for(4s);
    added = std::max(added, stage.added_delay());
  }
  expect_known_issue("added", [&] { EXPECT_LE(added / 1ms, 1000); });
}

TEST_P(AnExit, MayBeCutOffFromItsHost) {
  Clouded stage(GetParam(), SiteSet::all());
  for (Process* forwarder : stage.fleet.forwarders_of(1))
    stage.world.network.break_path(stage.hosts_of(1).front()->node(), forwarder->node(), 1h);
  stage.expect_all_in_time();
}

TEST_P(AnExit, ThatIsTheLastMayPauseForASecond) {
  Clouded stage(GetParam(), SiteSet::only(2));
  stage.pause(stage.fleet.processes_of(2), kOutageAllowed);
  stage.run_for(4s);
  EXPECT_EQ(stage.reset(), 0);
  stage.expect_all_go_on();
}

TEST_P(AnExit, ThatWasTheLastLeavesNobodyWaiting) {
  Clouded stage(GetParam(), SiteSet::only(2));
  stage.world.findings.collect();  // The judge knows only of direct replies.
  stage.darken(2);
  const std::vector<Client*> newcomers = stage.players.connect_newcomers(24);
  stage.run_for(kAnswerDue);
  for (const Connection& connection : stage.world.history.connections())
    EXPECT_TRUE(connection.ended) << connection.name();
  EXPECT_EQ(stage.newcomers_refused(), 48);
}

TEST_P(AnExit, ThatWasTheLastAndItsHostsMonitorLeavesNobodyWaiting) {
  Clouded stage(GetParam(), SiteSet::only(1));
  stage.world.findings.collect();
  for (Process* forwarder : stage.fleet.forwarders_of(1)) forwarder->power_off();
  stage.run_for(kAnswerDue);
  for (const Connection& connection : stage.world.history.connections())
    EXPECT_TRUE(connection.ended) << connection.name();
  EXPECT_EQ(stage.newcomers_refused(), 48);
}

TEST_P(AnExit, ThatIsTheLastAndItsHostsMonitorMayPauseForASecond) {
  Clouded stage(GetParam(), SiteSet::only(1));
  stage.pause(stage.fleet.forwarders_of(1), kOutageAllowed);
  stage.run_for(4s);
  EXPECT_EQ(stage.reset(), 0);
  stage.expect_all_go_on();
}

TEST_P(AnExit, MayRestartWithoutEtcdBesideEveryOtherForwarder) {
  CloudedWithoutEtcd stage(GetParam(), SiteSet::all());
  stage.kill_every_forwarder(0ms);
  stage.expect_all_go_on_until_etcd_is_back();
}

// Only one of them comes back, and it need not be the one that the host asked last.
TEST_P(AnExit, ThatIsTheLastMayRestartWithoutEtcd) {
  for (const SiteId site : {1, 2}) {
    CloudedWithoutEtcd stage(GetParam(), SiteSet::only(site));
    Process& survivor = stage.forwarder(site, GetParam() / 2 % 2);
    stage.restart(survivor);
    for (Process* forwarder : stage.fleet.forwarders_of(site)) {
      if (forwarder != &survivor) forwarder->power_off();
    }
    stage.expect_all_go_on_until_etcd_is_back();
  }
}

// Its queue grows slowly, so that its answers never pause.
TEST(ALaggingExit, IsLeft) {
  Clouded stage(1, SiteSet::all());
  stage.world.findings.collect();
  Network& network = stage.world.network;
  const size_t exit = network.machine_of(stage.forwarder(1, 0).node());
  network.lateness = [&, began = stage.world.now()](size_t /*from*/, size_t to) {
    return to == exit ? (stage.world.now() - began) / 2 : Duration{};
  };
  stage.run_for(6s);
  for (int round = 0; round < 3; ++round) EXPECT_EQ(unanswered(stage), 0) << round;
}

TEST(APausedExit, SendsNoReplyThatHasWaitedLong) {
  Clouded stage(1, SiteSet::all());
  stage.pause(stage.fleet.forwarders_of(1), 2s);
  size_t late = 0;
  auto send = std::move(stage.world.send_to_player);
  stage.world.send_to_player = [&](SiteId from, Bytes packet) {
    late += from == 1 ? 1 : 0;
    send(from, packet);
  };
  stage.run_for(50us);
  EXPECT_EQ(late, 0);
  uint64_t dropped = 0;
  for (const ForwarderProcess& process : stage.fleet.forwarders)
    dropped += process.forwarder()->status().counters[Counter::kDropTooOld];
  EXPECT_GT(dropped, 0);
}

}  // namespace
}  // namespace ff::lab::sim
