// A second fault that strikes while the fabric is still dealing with the first.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

Plan tcp_plan(const std::vector<size_t>& forwarders, Duration one_way = 20ms) {
  Plan plan = plan_with(forwarders, one_way);
  plan.traffic.udp = 0;
  plan.convergence = 500ms;
  return plan;
}

void connect_silent_clients(Stage& stage) {
  for (Client* client : stage.players.connect_newcomers(96)) client->fall_silent();
  stage.run_for(3s);
}

void darken(Stage& stage, SiteId site) {
  for (Process* process : stage.fleet.processes_of(site)) process->power_off();
}

void expect_resets_in_time(Stage& stage, Time not_before = {}) {
  stage.run_for(4s);
  size_t orphans = 0;
  for (const Connection& connection : stage.world.history.connections()) {
    if (connection.server == nullptr || !connection.server->died) continue;
    ++orphans;
    ASSERT_TRUE(connection.ended) << connection.name();
    ASSERT_LE((*connection.ended - std::max(*connection.server->died, not_before)) / 1ms, 2000)
        << connection.name() << " was reset late";
  }
  EXPECT_GT(orphans, 0U);
}

// A second fault may hide whether the host has been silent throughout. Each script that takes this has a twin
// in false_deaths_test.cc, which looks the same to the other sites, and in which a reset would be wrong.
enum class CountFrom : uint8_t { kDeath, kSecondFault };

void expect_resets_in_time(Stage& stage, CountFrom from, Duration router = {}) {
  expect_resets_in_time(stage, from == CountFrom::kDeath ? Time{} : stage.world.now() + router);
}

void expect_no_byte_overdue(Stage& stage) {
  size_t survivors = 0;
  for (const Connection& connection : stage.world.history.connections()) {
    if (connection.ended || connection.server->died) continue;
    ++survivors;
    const Stream& sent = connection.streams[static_cast<size_t>(Direction::kToServer)];
    if (sent.delivered == sent.written.size()) continue;
    EXPECT_LT((stage.world.now() - sent.written[sent.delivered]) / 1ms, 1000) << connection.name();
  }
  EXPECT_GT(survivors, 0U);
}

void lose_a_host_and_then(SiteId site, CountFrom from) {
  for (Duration apart = 100ms; apart <= 1500ms; apart += 100ms) {
    SCOPED_TRACE(apart / 1ms);
    Stage stage(tcp_plan({2, 2, 2, 2, 2}, 60ms));
    connect_silent_clients(stage);
    stage.fleet.hosts.front().power_off();
    stage.run_for(apart);
    darken(stage, site);
    // Sooner, the site's own verdict is in time. Later, the host has had its own.
    expect_resets_in_time(stage, apart > 500ms && apart < 1200ms ? from : CountFrom::kDeath);
  }
}

TEST(TwoFaults, TheLossOfASiteThatAwaitsAVerdictDelaysNoReset) { lose_a_host_and_then(1, CountFrom::kDeath); }

TEST(TwoFaults, AHostThatDiesJustBeforeItsSiteIsResetWithTheSite) {
  lose_a_host_and_then(0, CountFrom::kSecondFault);
}

// The new monitors, or the woken ones, have not watched the host fall silent.
// The site's new monitors speak before its old hosts are known to be retired, so a home may take those for
// alive and drop its notes, while the other homes still rely on it.
TEST(TwoFaults, ASiteThatRebootsBeforeItsVerdictLeavesNoClientHanging) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Plan plan = tcp_plan({1, 1, 1, 1, 1, 1});
    plan.convergence = 100ms;
    plan.sites[0].delay_to[3] = plan.sites[3].delay_to[0] = 2ms;
    Stage stage(plan, seed);
    stage.players.connect_newcomers(96, std::nullopt);
    stage.run_for(1s);
    darken(stage, 0);
    stage.run_for(900ms);
    stage.world.etcd.add_lag(3, 100ms);
    for (Process* process : stage.fleet.processes_of(0)) process->power_on();
    expect_resets_in_time(stage);
  }
}

void lose_a_host_as_its_monitors_restart(CountFrom from) {
  for (Duration apart = 0ms; apart <= 1000ms; apart += 200ms) {
    for (const Duration down : {400ms, 900ms}) {
      SCOPED_TRACE(fmt::format("{} ms apart, {} ms down", apart / 1ms, down / 1ms));
      Stage stage(tcp_plan({1, 1, 1}));
      connect_silent_clients(stage);
      stage.fleet.hosts.front().power_off();
      stage.run_for(apart);
      stage.forwarder(0, 0).crash();
      stage.run_for(down);
      stage.forwarder(0, 0).restart();
      expect_resets_in_time(stage, apart + down > 400ms ? from : CountFrom::kDeath);
    }
  }
}

TEST(TwoFaults, AHostThatDiesAsItsMonitorsRestartIsResetByTheNewOnes) {
  lose_a_host_as_its_monitors_restart(CountFrom::kSecondFault);
}

TEST(TwoFaults, AHostThatDiesAsItsSiteStallsIsResetInTime) {
  Stage stage(tcp_plan({2, 2, 2}));
  connect_silent_clients(stage);
  stage.fleet.hosts.front().power_off();
  stage.pause(stage.fleet.processes_of(0), 950ms);
  expect_resets_in_time(stage);
}

// It wakes to the host's last beats, which have waited in its socket.
TEST(TwoFaults, AHostThatDiesWhileAMonitorSleepsIsResetInTime) {
  for (const size_t forwarders : {1, 2}) {
    for (const Duration sleeps_on : {500ms, 900ms, 1100ms}) {
      SCOPED_TRACE(fmt::format("{} forwarders, {} ms", forwarders, sleeps_on / 1ms));
      Stage stage(tcp_plan({forwarders, 1, 1}));
      connect_silent_clients(stage);
      stage.forwarder(0, 0).pause();
      stage.run_for(100ms);
      stage.fleet.hosts.front().power_off();
      stage.run_for(sleeps_on);
      stage.forwarder(0, 0).resume();
      expect_resets_in_time(stage);
    }
  }
}

// The monitor that wakes is the only one left, and the host's last beat is old but younger than the pause.
TEST(TwoFaults, AHostsShortStallIsNotLengthenedByAMonitorsPause) {
  Stage stage(tcp_plan({2, 1, 1}));
  stage.connect();
  stage.forwarder(0, 0).pause();
  stage.run_for(1s);
  stage.fleet.hosts.front().freeze();
  stage.run_for(350ms);
  stage.forwarder(0, 0).resume();
  stage.forwarder(0, 1).pause();
  stage.run_for(600ms);
  stage.fleet.hosts.front().thaw();
  stage.forwarder(0, 1).resume();
  stage.run_for(2s);
  stage.expect_all_go_on();
}

// The other sites are silent for well over a second, but the way to their hosts is cut for less.
TEST(TwoFaults, AShortCutIsNotLengthenedByTheLossOfForwardersBeyondIt) {
  for (Duration whole_for = 200ms; whole_for <= 600ms; whole_for += 100ms) {
    Stage stage(tcp_plan({1, 1, 1}));
    for (const SiteId site : {0, 2}) stage.router.shift(site, 1);
    stage.connect();
    for (Process& forwarder : stage.fleet.forwarders) forwarder.crash();
    stage.forwarder(0, 0).restart();
    stage.run_for(600ms + whole_for);
    for (const SiteId site : {1, 2}) stage.cut(0, site);
    stage.run_for(850ms);
    for (const SiteId site : {1, 2})
      stage.world.network.link(0, site).cuts = stage.world.network.link(site, 0).cuts = 0;
    stage.run_for(1s);
    EXPECT_EQ(stage.reset(), 0) << whole_for / 1ms;
  }
}

// The first fault leaves a bare majority, and the second none.
class SiteLossWithNoMajorityLeft : public testing::TestWithParam<size_t> {};

TEST_P(SiteLossWithNoMajorityLeft, ResetsSilentClientsInTime) {
  for (const Duration apart : {300ms, 700ms, 3000ms}) {
    SCOPED_TRACE(apart / 1ms);
    Stage stage(tcp_plan(std::vector<size_t>(GetParam(), 2)));
    connect_silent_clients(stage);
    for (SiteId site = 1; site < GetParam() - stage.world.plan.settings.roll().majority() + 1; ++site)
      darken(stage, site);
    stage.run_for(apart);
    darken(stage, 0);
    // If the first sites have no verdict yet, only a stay tells their clients from the next test's. That
    // takes 2.2 s: the router's 500 ms, as long again if an answer was lost meanwhile, the stay, and three
    // trips.
    expect_resets_in_time(stage, apart < 1s ? stage.world.now() + 200ms : Time{});
  }
}

// The same silences, but the sites are only cut off. The clients have had a whole path, and pass by for 800
// ms just when a dead site's clients would first be seen.
TEST(TwoFaults, ASplitInTwoStepsSparesClientsThatPassBy) {
  Plan plan = tcp_plan(std::vector<size_t>(6, 2));
  plan.kind = Kind::kMixed;
  Stage stage(plan);
  stage.world.plan.convergence = 10s;
  const auto route_to = [&](SiteId to) {
    for (SiteId from = 0; from < 6; ++from) stage.router.shift(from, to);
  };
  route_to(1);
  connect_silent_clients(stage);
  const auto cut_off = [&](SiteId site) {
    for (const SiteId far : {3, 4, 5}) stage.cut(site, far);
  };
  for (const SiteId site : {1, 2}) cut_off(site);
  stage.run_for(700ms);
  cut_off(0);
  stage.run_for(500ms);
  route_to(3);
  stage.run_for(800ms);
  route_to(1);
  stage.run_for(2s);
  size_t whole = 0;
  for (const Connection& connection : stage.world.history.connections()) {
    if (connection.server->site != 1) continue;
    ++whole;
    EXPECT_FALSE(connection.reset_by_fabric) << connection.name();
  }
  EXPECT_GT(whole, 0U);
}

INSTANTIATE_TEST_SUITE_P(TwoFaults, SiteLossWithNoMajorityLeft, testing::Values(3, 4, 6));

void lose_a_site_and_anothers_forwarders(CountFrom from) {
  for (const size_t sites : {3, 4}) {
    Stage stage(tcp_plan(std::vector<size_t>(sites, 1)));
    connect_silent_clients(stage);
    darken(stage, 0);
    stage.forwarder(1, 0).crash();
    expect_resets_in_time(stage, from, stage.world.plan.convergence + 100ms);
  }
}

// With no majority, only their stay at a running forwarder can end them, and it begins when a probe finds
// them there.
TEST(TwoFaults, ASiteThatDiesWithAnothersForwardersIsResetByItsClientsStay) {
  lose_a_site_and_anothers_forwarders(CountFrom::kSecondFault);
}

void send_everybody_to(Stage& stage, SiteId site) {
  for (SiteId from = 0; from < stage.world.plan.sites.size(); ++from) stage.router.shift(from, site);
}

// The router leaves the dark site only in time for the last probe that can count.
void darken_under_everybody(Stage& stage, Duration routed_on_after) {
  stage.world.plan.convergence = 10s;
  send_everybody_to(stage, 0);
  darken(stage, 0);
  stage.run_for(routed_on_after);
  send_everybody_to(stage, 1);
}

TEST(TwoFaults, ALateAnswerToAProbeDoesNotWaitForTheSlowestHomes) {
  Stage stage(tcp_plan(std::vector<size_t>(6, 1)));
  connect_silent_clients(stage);
  for (const SiteId site : {4, 5}) stage.lag(site, Channel::kTable, 3s);
  darken_under_everybody(stage, 1500ms);
  expect_resets_in_time(stage);
}

// The witnesses name it before anybody has introduced it.
TEST(TwoFaults, AHostThatTheIngressHasNotHeardOfIsNotTakenForDead) {
  Stage stage(tcp_plan({1, 1, 1, 1}));
  stage.forwarder(1, 0).stall_watch();
  stage.fleet.add_host(0);
  send_everybody_to(stage, 2);
  stage.run_for(2s);
  for (const SiteId site : {0, 3}) stage.lag(site, Channel::kTable, 50ms);
  stage.lag(1, Channel::kTunnel, 3s);  // So its questions about the host go unanswered.
  stage.connect();
  send_everybody_to(stage, 1);
  stage.run_for(1s);
  stage.lag(1, Channel::kTunnel, {});
  stage.forwarder(1, 0).resume_watch();
  stage.run_for(3s);
  stage.expect_all_go_on();
}

TEST(TwoFaults, ALaggingIngressGivesUpOnTheHomesPunctually) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Stage stage(tcp_plan(std::vector<size_t>(5, 1), 120ms), seed);
    connect_silent_clients(stage);
    stage.lag(1, Channel::kTable, 3s);
    darken_under_everybody(stage, 900ms);
    expect_resets_in_time(stage);
  }
}

// The quorum needs the site that lags, and a bar lapses before an answer on that channel could come.
TEST(TwoFaults, NewUdpFlowsAreAnsweredThoughOneSiteIsDarkAndAnotherLags) {
  for (const Duration lag : {400ms, 600ms, 900ms}) {
    for (const Duration dark_for : {0ms, 300ms}) {
      SCOPED_TRACE(fmt::format("{} ms of lag, {} ms dark", lag / 1ms, dark_for / 1ms));
      Plan plan = plan_with({1, 1, 1});
      plan.traffic.udp = 1;
      Stage stage(plan);
      stage.world.plan.convergence = 1h;
      send_everybody_to(stage, 1);
      darken(stage, 0);
      stage.lag(1, Channel::kTable, lag);
      stage.lag(2, Channel::kTable, lag);
      stage.run_for(dark_for);
      stage.players.connect_newcomers(48);
      stage.run_for(2s);
      EXPECT_TRUE(std::ranges::all_of(stage.world.history.connections(), [](const Connection& connection) {
        return connection.established || connection.ended;
      }));
    }
  }
}

// The second round then reaches them less than 500 ms after the first.
TEST(TwoFaults, ClientsWhoseFirstProbeWasSlowNeedNotWaitForTheThird) {
  Stage stage(tcp_plan(std::vector<size_t>(5, 1), 60ms));
  connect_silent_clients(stage);
  stage.lag(1, Channel::kTable, 3s);
  const std::vector<SitePlan> usual = stage.world.plan.sites;
  for (SitePlan& site : stage.world.plan.sites) {
    for (Duration& delay : site.delay_to) delay += 80ms;
  }
  darken_under_everybody(stage, 700ms);
  stage.world.plan.sites = usual;
  expect_resets_in_time(stage);
}

TEST(TwoFaults, AnIngressThatHasLoweredItsRouteForLagResetsAtTheVerdict) {
  Stage stage(tcp_plan(std::vector<size_t>(5, 1), 80ms));
  connect_silent_clients(stage);
  stage.world.plan.convergence = 10s;
  send_everybody_to(stage, 1);
  stage.lag(1, Channel::kTable, 3s);
  stage.players.connect_newcomers(8);
  stage.run_for(1s);
  ASSERT_EQ(stage.fleet.forwarders[1].announcement(), Announcement::kLastResort);
  darken(stage, 0);
  expect_resets_in_time(stage);
}

// Any two of them may be an ingress and its backstop, and also a shard's first two probers.
void lose_a_site_and_two_of_its_probers(CountFrom from) {
  for (SiteId first = 1; first < 6; ++first) {
    for (SiteId second = first + 1; second < 6; ++second) {
      SCOPED_TRACE(fmt::format("sites {} and {}", first, second));
      Stage stage(tcp_plan(std::vector<size_t>(6, 1)));
      connect_silent_clients(stage);
      darken(stage, 0);
      stage.run_for(400ms);
      stage.forwarder(first, 0).crash();
      stage.forwarder(second, 0).crash();
      expect_resets_in_time(stage, from);
    }
  }
}

TEST(TwoFaults, TheNextHomeProbesInPlaceOfTwoThatFail) {
  lose_a_site_and_two_of_its_probers(CountFrom::kSecondFault);
}

TEST(KnownIssueDeadlines, ADeathThatASecondFaultHidesIsResetInTime) {
  expect_known_issue("was reset late", [] { lose_a_host_and_then(0, CountFrom::kDeath); });
  for (const auto play : {lose_a_host_as_its_monitors_restart, lose_a_site_and_anothers_forwarders,
                          lose_a_site_and_two_of_its_probers})
    expect_known_issue("was reset late", [&] { play(CountFrom::kDeath); });
}

// Resets across a cut of over a second are then allowed.
Plan with_long_outages(Plan plan) {
  plan.kind = Kind::kMixed;
  return plan;
}

// Its monitors wake to the dead site's last reports. With three sites, the verdict needs their word.
TEST(TwoFaults, ASiteThatDiesWhileAnotherSleepsIsResetInTime) {
  for (const Duration sleeps_on : {900ms, 1200ms}) {
    SCOPED_TRACE(sleeps_on / 1ms);
    Stage stage(with_long_outages(tcp_plan({2, 2, 2})));
    connect_silent_clients(stage);
    stage.world.timeline.after(600ms, [&] { darken(stage, 0); });
    stage.pause(stage.fleet.processes_of(1), 600ms + sleeps_on);
    expect_resets_in_time(stage);
  }
}

TEST(TwoFaults, TheDeathOfTheOnlyBypassIsNotTakenForIsolation) {
  Stage stage(with_long_outages(tcp_plan({2, 2, 2})));
  connect_silent_clients(stage);
  stage.cut(1, 2);
  stage.run_for(1s);
  darken(stage, 0);
  expect_resets_in_time(stage);
}

// The far half hears its two sites fall silent one after the other, as if they had died.
TEST(TwoFaults, ASplitThatFollowsACrashEndsNoUdpFlowWhosePathIsWhole) {
  Plan plan = with_long_outages(plan_with({1, 1, 1, 1}));
  plan.traffic.udp = 1;
  Stage stage(plan);
  send_everybody_to(stage, 0);
  connect_silent_clients(stage);
  stage.world.plan.convergence = 10s;
  stage.forwarder(1, 0).crash();
  stage.run_for(400ms);
  for (const SiteId near : {0, 1}) {
    for (const SiteId far : {2, 3}) stage.cut(near, far);
  }
  stage.run_for(3s);
  size_t whole = 0;
  for (const Connection& connection : stage.world.history.connections()) {
    if (connection.server->site != 0) continue;
    ++whole;
    EXPECT_FALSE(connection.ended && connection.end == End::kReset) << connection.name();
  }
  EXPECT_GT(whole, 0U);
}

// Stock TCP's next resend is then up to a second away.
TEST(TwoFaults, PacketsThatWentIntoACutWithNoBypassFollowWhenItEnds) {
  Plan plan = tcp_plan({1, 1, 1});
  plan.traffic.retransmit.reset();
  plan.settings.nudge = false;
  Stage stage(plan);
  darken(stage, 2);
  stage.run_for(3s);
  stage.connect();
  stage.cut(0, 1);
  stage.run_for(900ms);
  stage.world.network.link(0, 1).cuts = stage.world.network.link(1, 0).cuts = 0;
  stage.run_for(400ms);
  expect_no_byte_overdue(stage);
}

struct Cut {
  bool inward;
  bool outward;
  bool first;  // Before the forwarder's crash.
};

class CutToASiteWithNoForwarder : public testing::TestWithParam<Cut> {};

TEST_P(CutToASiteWithNoForwarder, IsBypassedBothWays) {
  Stage stage(tcp_plan({1, 1, 1, 1}));
  stage.connect();
  const auto cut = [&] {
    stage.world.network.link(1, 0).cuts = GetParam().inward ? 1 : 0;
    stage.world.network.link(0, 1).cuts = GetParam().outward ? 1 : 0;
    stage.run_for(2s);
  };
  if (GetParam().first) cut();
  stage.forwarder(0, 0).crash();
  stage.run_for(2s);
  cut();
  expect_no_byte_overdue(stage);
  stage.connect();
  stage.expect_all_go_on();
  EXPECT_EQ(stage.fleet.counters()[Counter::kRefusedTimeout], 0U);
}

INSTANTIATE_TEST_SUITE_P(TwoFaults, CutToASiteWithNoForwarder,
                         testing::Values(Cut{true, true, false}, Cut{true, true, true},
                                         Cut{true, false, false}, Cut{false, true, false}));

// The agents restart with no membership, as those of a removed site may.
TEST(TwoFaults, ACutToASiteWithNoForwarderIsBypassedThoughItsAgentsLackEtcd) {
  Stage stage(tcp_plan({1, 1, 1, 1}));
  stage.connect();
  stage.forwarder(0, 0).crash();
  stage.run_for(2s);
  stage.world.plan.saves_etcd = false;
  stage.world.etcd.stop();
  for (Process* host : stage.hosts_of(0)) stage.restart(*host);
  stage.cut(0, 1);
  stage.run_for(4s);
  EXPECT_EQ(stage.reset(), 0);
  expect_no_byte_overdue(stage);
}

TEST(TwoFaults, TheLastHomeOfAShardResetsADarkSitesClientsInTime) {
  for (Duration apart = 100ms; apart <= 1500ms; apart += 100ms) {
    SCOPED_TRACE(apart / 1ms);
    Stage stage(tcp_plan({2, 2, 2}, 40ms));
    connect_silent_clients(stage);
    darken(stage, 0);
    stage.run_for(apart);
    stage.forwarder(1, 0).crash();
    expect_resets_in_time(stage);
  }
}

// Returns how many were refused.
size_t expect_udp_answers_as_a_quorum_is_lost(size_t sites, bool seats_can_move, uint64_t seed = 1) {
  Plan plan = plan_with(std::vector<size_t>(sites, 2), 40ms);
  plan.traffic.udp = 1;
  Stage stage(plan, seed);
  if (!seats_can_move) stage.world.etcd.stop();
  darken(stage, 0);
  stage.forwarder(1, 0).crash();
  stage.run_for(400ms);
  stage.players.connect_newcomers(96);
  // The router may have lost a client's first packet, and with it the other second.
  stage.run_for(1s);
  size_t refused = 0;
  for (const Connection& connection : stage.world.history.connections()) {
    EXPECT_TRUE(connection.established || connection.ended) << connection.name();
    refused += connection.end == End::kRefused ? 1 : 0;
  }
  return refused;
}

TEST(TwoFaults, AUdpFlowWhoseShardHasNoQuorumIsRefusedWithinASecond) {
  for (const size_t sites : {3, 4}) EXPECT_GT(expect_udp_answers_as_a_quorum_is_lost(sites, false), 0U);
}

// In about one run of eight, the seats move just before the dark site's verdict.
TEST(TwoFaults, AUdpFlowWhoseShardRegainsItsQuorumIsAnsweredWithinASecond) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    for (const size_t sites : {3, 4}) expect_udp_answers_as_a_quorum_is_lost(sites, true, seed);
  }
}

TEST(TwoFaults, AUdpFlowThatWasSteeredToADeadHostIsRefusedThoughItsIngressDies) {
  Plan plan = plan_with({1, 1, 1, 1, 1});
  plan.traffic.udp = 1;
  Stage stage(plan);
  stage.world.plan.convergence = 5s;
  stage.fleet.hosts.front().power_off();
  stage.players.connect_newcomers(96);
  stage.run_for(1100ms);
  stage.forwarder(1, 0).crash();
  stage.run_for(900ms);
  for (const Connection& connection : stage.world.history.connections())
    EXPECT_TRUE(connection.established || connection.ended) << connection.name();
}

// The seats stay with the dead for 30 s, since the dark site's host would hold a rebuild up.
TEST(TwoFaults, AConnectionWhoseHomesAllDiedIsFoundAtItsHost) {
  Stage stage(tcp_plan({2, 2, 1}));
  stage.connect();
  darken(stage, 2);
  stage.forwarder(0, 0).crash();
  stage.forwarder(1, 0).crash();
  stage.run_for(4s);
  expect_no_byte_overdue(stage);
}

enum class Absence : uint8_t { kAsleep, kUnplugged };

class HomesAbsentThroughAReseat : public testing::TestWithParam<Absence> {
 protected:
  static void set_absent(Process& home, bool absent) {
    if (GetParam() == Absence::kUnplugged) return home.set_unplugged(absent);
    absent ? home.pause() : home.resume();
  }
};

// They return with etcd still silent, and agree with each other on the old configuration.
TEST_P(HomesAbsentThroughAReseat, MakeNoQuorumOfTheirOwn) {
  Plan plan = plan_with({3, 3, 3});
  plan.traffic.udp = 0;
  Stage stage(plan);
  std::vector<Process*> stalled;
  for (SiteId site = 0; site < 3; ++site)
    stalled.insert(stalled.end(), {&stage.forwarder(site, 0), &stage.forwarder(site, 2)});
  for (Process* process : stalled) process->stall_watch();
  for (const SiteId site : {0, 2}) set_absent(stage.forwarder(site, 0), true);
  stage.run_for(4s);
  stage.connect();
  stage.lag(1, Channel::kTable, 60s);
  stage.router.shift(1, 0);
  for (const SiteId site : {0, 2}) set_absent(stage.forwarder(site, 0), false);
  stage.run_for(3s);
  stage.lag(1, Channel::kTable, {});
  for (Process* process : stalled) process->resume_watch();
  stage.run_for(2s);
  // Some were refused, on shards whose new homes could not rebuild without etcd. A reset would have thrown.
  stage.progress.require_open_connections_work();
}

INSTANTIATE_TEST_SUITE_P(TwoFaults, HomesAbsentThroughAReseat,
                         testing::Values(Absence::kAsleep, Absence::kUnplugged));

}  // namespace
}  // namespace ff::lab::sim
