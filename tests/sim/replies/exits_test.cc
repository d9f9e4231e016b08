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
  Clouded(Plan plan, uint64_t seed, SiteSet source_checks = {}) : Steered(std::move(plan), seed) {
    world.network.check_sources_at(source_checks);
    // What the host has found out before the checks began no longer holds.
    if (!source_checks.empty()) restart(*hosts_of(1).front());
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
    plan.saves_etcd = false;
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

TEST(Exits, AnAgentThatHasJustStartedSendsItsFirstReplies) {
  Clouded stage(1, SiteSet::only(2));
  Process& host = *stage.hosts_of(1).front();
  stage.world.etcd.claim({0, kGamePort}, host.node().id);
  stage.world.plan.traffic.udp = 0;
  stage.run_for(1s);
  host.crash();
  const std::vector<Client*> clients = stage.players.connect_newcomers(24);
  stage.run_for(60ms);
  host.restart();
  stage.run_for(800ms);
  const auto waiting =
      std::ranges::count_if(clients, [](Client* client) { return !client->connection().established; });
  EXPECT_EQ(waiting, 0);
}

// Once only two sites are left, nothing can prove again that site 0 has a source check.
TEST(Exits, ThatHaveFailedAreLeftUntilAProbeGetsOut) {
  Plan plan = plan_with({2, 2, 1});
  plan.settings.exit_sites = SiteSet::only(2);
  plan.settings.tests_replies = true;
  plan.traffic = Clouded::plan_for({}, 20ms, /*has_lanes=*/false).traffic;
  Clouded stage(plan, 1);
  stage.world.network.check_sources_at(SiteSet::only(0));
  stage.run_for(5s);
  stage.darken(2);
  stage.run_for(20s);
  EXPECT_EQ(stage.reset(), 0);
  stage.expect_all_go_on();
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

TEST_P(AnExit, ThatWasTheLastIsReplacedByAnotherSitesForwarder) {
  Clouded stage(GetParam(), SiteSet::only(2));
  stage.darken(2);
  stage.expect_all_in_time();
  EXPECT_EQ(stage.newcomers_turned_away(), 0);
}

TEST_P(AnExit, ThatWasTheLastAndItsHostsMonitorIsReplacedToo) {
  Clouded stage(GetParam(), SiteSet::only(1));
  for (Process* forwarder : stage.fleet.forwarders_of(1)) forwarder->power_off();
  stage.expect_all_in_time();
  EXPECT_EQ(stage.newcomers_turned_away(), 0);
}

TEST_P(AnExit, ThatIsAcrossAnEvenSplitIsReplacedOnTheHostsSide) {
  Clouded stage(GetParam(), SiteSet::only(3));
  stage.set_split(2, true);
  stage.run_for(3s);
  EXPECT_EQ(unanswered(stage), 0);
  EXPECT_EQ(stage.reset(), 0);
}

// The host's monitors fail first, so its last view has the forwarder that stands by for alive.
TEST_P(AnExit, IsFoundThoughTheHostsViewIsOld) {
  for (const size_t dead : {0, 1}) {
    Clouded stage(GetParam(), SiteSet::all());
    stage.world.plan.convergence = 100ms;
    for (Process* forwarder : stage.fleet.forwarders_of(1)) forwarder->power_off();
    stage.run_for(300ms);
    for (const SiteId site : {0, 2, 3}) stage.forwarder(site, dead).power_off();
    stage.run_for(3s);
    EXPECT_EQ(stage.reset(), 0);
    EXPECT_EQ(unanswered(stage), 0);
  }
}

TEST_P(AnExit, ThatIsTheLastAndPausesForLongEndsNoYoungFlow) {
  Clouded stage(GetParam(), SiteSet::only(3));
  for (Process* forwarder : stage.fleet.forwarders_of(3)) forwarder->freeze();
  const std::vector<Client*> newcomers = stage.players.connect_newcomers(48);
  stage.run_for(2s);
  for (Process* forwarder : stage.fleet.forwarders_of(3)) forwarder->thaw();
  stage.run_for(2s);
  EXPECT_EQ(Stage::refused_of(newcomers), 0);
  EXPECT_EQ(stage.reset(), 0);
}

// Site 2 has the host's exits, and of the other sites' forwarders only those of site 3 can send its replies.
struct AmongSourceChecks : Clouded {
  static Plan plan(uint64_t seed) {
    Plan plan = plan_for(SiteSet::only(2), 20ms, seed % 2 == 0);
    plan.settings.tests_replies = true;
    plan.sites[1].delay_to[3] = plan.sites[3].delay_to[1] = 30ms;
    return plan;
  }
  static SiteSet checked() { return SiteSet::first(2); }

  explicit AmongSourceChecks(uint64_t seed) : Clouded(plan(seed), seed, checked()) {}
};

using ALastResort = Seeded;
INSTANTIATE_TEST_SUITE_P(Seeds, ALastResort, ten_seeds());

TEST_P(ALastResort, BehindASourceCheckIsPassedOver) {
  AmongSourceChecks stage(GetParam());
  stage.darken(2);
  stage.expect_all_in_time();
}

// No two sites are left whose probes could prove a check.
TEST_P(ALastResort, ThatWorksIsKeptThroughAHandoverAndFoundAfterARestart) {
  AmongSourceChecks stage(GetParam());
  stage.darken(2);
  stage.run_for(15s);
  auto& host = static_cast<Host&>(*stage.hosts_of(1).front());
  host.hand_over();
  stage.run_for(1s);
  host.crash();
  host.restart();
  stage.run_for(1s);
  EXPECT_EQ(unanswered(stage), 0);
  EXPECT_EQ(stage.reset(), 0);
  EXPECT_EQ(stage.newcomers_turned_away(), 0);
}

TEST_P(ALastResort, TakesOverFromAnExitThatGetsASourceCheck) {
  AmongSourceChecks stage(GetParam());
  stage.world.network.check_sources_at(SiteSet::first(3));
  stage.run_for(4s);
  EXPECT_EQ(unanswered(stage), 0);
  EXPECT_EQ(stage.reset(), 0);
}

TEST_P(ALastResort, IsLeftWhenAnExitOfTheHostsChoiceIsBack) {
  Clouded stage(GetParam(), SiteSet::only(2));
  stage.pause(stage.fleet.forwarders_of(2), 3s);
  stage.run_for(2s);
  SiteSet senders;
  auto send = std::move(stage.world.send_to_player);
  stage.world.send_to_player = [&](SiteId from, Bytes packet) {
    if (!stage.world.history.made_by_fabric(packet)) senders.add(from);
    send(from, packet);
  };
  EXPECT_EQ(unanswered(stage), 0);
  EXPECT_EQ(senders.bits(), SiteSet::only(2).bits());
}

// Players come in at site 3, whose forwarders could send their replies, or else their resets.
TEST(AHostThatTestsNoReplies, LeavesNobodyWaitingBehindAFilteredLastResort) {
  Plan plan = AmongSourceChecks::plan(1);
  plan.settings.tests_replies = false;
  plan.settings.tests_last_resorts = true;
  Clouded stage(plan, 1, AmongSourceChecks::checked());
  stage.stay_at(3, 1s);
  ASSERT_EQ(unanswered(stage), 0);
  stage.darken(2);
  stage.run_for(3s);
  EXPECT_EQ(unanswered(stage), 0);
  EXPECT_EQ(stage.reset(), 0);
}

// The host's last words of the outage are held up on their way, and come once the clients have new sessions.
TEST(AHostWithNoRouteToPlayers, EndsNoSessionThatBeginsAfterItsRouteIsBack) {
  Steered stage(punctual_plan({1, 1, 1}, /*udp=*/1));
  stage.place_in(1);
  stage.stay_at(0, {});
  stage.connect();
  stage.world.findings.collect();  // The judge does not know of this fault.
  auto& host = static_cast<Host&>(*stage.hosts_of(1).front());
  host.set_route_to_players(false);
  stage.run_for(1100ms);
  while (stage.reset() == 0) stage.run_for(10ms);
  stage.world.network.link(1, 0).lag[static_cast<size_t>(Channel::kTunnel)] = 1s;
  stage.run_for(300ms);
  stage.lag(1, Channel::kTunnel, 0s);
  ASSERT_EQ(stage.reset(), 48);
  host.set_route_to_players(true);
  for (size_t old = 0; old < 48; ++old) stage.players.reconnect(stage.world.history.connections()[old]);
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 48);
  EXPECT_EQ(std::ranges::count_if(stage.world.history.connections(),
                                  [](const Connection& one) { return one.established && !one.ended; }),
            48);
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
