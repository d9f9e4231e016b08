// A perfect fabric is never charged, and each way of being less than perfect is.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <set>

#include "lab/check/judge.h"
#include "tests/lab/stand_in.h"

namespace ff::lab {
namespace {

using testing::ElementsAre;
using testing::Gt;
using testing::HasSubstr;
using Passage = StandIn::Passage;

// Broken, late, misrouted, blackholed, unanswered. No datagram may have been doubled.
std::vector<uint64_t> violations(const Figures& figures) {
  EXPECT_EQ(figures[Count::kDoubled], 0);
  return {figures.counts.begin(), figures.counts.begin() + static_cast<ptrdiff_t>(Count::kDoubled)};
}

std::string examples(const Figures& figures) { return testing::PrintToString(figures.examples); }

uint64_t excused(const Figures& figures, Reason reason) {
  return figures.excused[static_cast<size_t>(reason)];
}

Scenario with(Scenario scenario, const Event& event) {
  scenario.events.push_back(event);
  return scenario;
}

Scenario site_loss(double convergence_ms = 400) {
  Scenario scenario = with(small_scenario(), {.action = Action::kSiteDown, .at_ms = 2000, .site = 0});
  scenario.topology.convergence_ms = Distribution::constant(convergence_ms);
  return scenario;
}

Scenario over_udp(Scenario scenario) {
  scenario.traffic[0].protocol = TrafficGroup::Protocol::kUdp;
  return scenario;
}

Scenario silent(Scenario scenario) {
  scenario.traffic[0].packets_per_s = scenario.traffic[0].server_packets_per_s = Distribution::constant(0);
  return scenario;
}

// Long lives, so that the connection that a test picks on stays to the end.
Scenario lasting(Scenario scenario) {
  scenario.traffic[0].lifetime_ms = Distribution::constant(1e9);
  return scenario;
}

// Spoils the first connection's packets from one time to another.
Figures run_spoiled(const Scenario& scenario, Duration from, Duration to,
                    const std::function<void(StandIn&, Passage&)>& spoil) {
  StandIn fabric(lasting(scenario));
  fabric.spoil = [&](Passage& passage) {
    if (passage.message.tag.conn == 1 && fabric.time() >= from && fabric.time() < to) spoil(fabric, passage);
  };
  return fabric.run();
}

void drop(StandIn& /*fabric*/, Passage& passage) { passage.is_dropped = true; }

void reset(StandIn& fabric, Passage& passage) {
  passage.is_dropped = true;
  fabric.refuse(passage.message);
}

TEST(Checker, CalmRunHasTheStatedLoadAndNoDelay) {
  const Figures figures = StandIn(small_scenario()).run();
  EXPECT_EQ(figures.violations(), 0) << examples(figures);
  EXPECT_NEAR(figures[Count::kArrivals], 300, 60);
  EXPECT_EQ(figures[Count::kOpened], 300 + figures[Count::kArrivals]);
  EXPECT_EQ(figures[Count::kSurvived], figures[Count::kOpened]);
  EXPECT_EQ(figures.bystander_delay.count(), figures[Count::kOpened]);
  EXPECT_LE(figures.bystander_delay.max(), 2ms);
  EXPECT_NEAR(figures.census.back(), 300, 60);
  EXPECT_NEAR(to_ms(figures.setup.quantile(0.01)), 20, 1.5);
  EXPECT_EQ(figures.setup.max(), 60ms);
}

TEST(Checker, ADeadHostsTcpTupleMayBeRefusedOnlyUntilTheHostHasStartedAgain) {
  for (const std::optional<double> reboots_after : {std::optional<double>(), std::optional(100.0)}) {
    Scenario scenario = with(
        small_scenario(),
        {.action = Action::kBackendCrash, .at_ms = 500, .site = 2, .backend = 0, .for_ms = reboots_after});
    scenario.traffic[0].port_reuse = 1;
    scenario.traffic[0].port_reuse_after_ms = Distribution::constant(3500);
    StandIn fabric(scenario);
    fabric.spoil = [&](Passage& passage) {
      if (passage.message.is_opening() && fabric.time() > 4s) reset(fabric, passage);
    };
    const Figures figures = fabric.run();
    ASSERT_GT(figures[Count::kRefusedOnDeadTuple], 0U);
    EXPECT_EQ(figures[Count::kRefusedNeedlessly] - figures[Count::kRefusedCalm],
              reboots_after ? figures[Count::kRefusedOnDeadTuple] : 0);
  }
}

// One UDP flow, which its first server last heard at the start.
struct UdpFlowsEnd : testing::Test {
  static constexpr Time kStart{1h};

  UdpFlowsEnd() {
    for (const int site : {0, 1, 2}) record.add_host(site, 0, 1);
  }

  // Each of these times passes before the next server hears it.
  uint64_t misrouted_after(auto... idles) const {
    Judge judge(scenario, false);
    Story story{.ending = Ending::kVanished,
                .is_udp = true,
                .first_sent = kStart,
                .established = kStart,
                .ended = (kStart + ... + idles)};
    Observation seen{.server = 0, .packets = 1, .at = kStart};
    for (const Duration idle : {Duration{}, Duration{idles}...}) {
      seen.at += idle;
      add_to_story(story, seen, record);
      judge.check_server(seen, story, record);
      ++seen.server;
    }
    judge.sentence(story, record);
    return judge.figures()[Count::kMisrouted];
  }
  uint64_t needless_refusals_after(Duration wait) const {
    Judge judge(scenario, false);
    judge.set_zero(kStart);
    judge.sentence({.previous_server = 0,
                    .ending = Ending::kRefused,
                    .is_udp = true,
                    .first_sent = kStart + wait,
                    .ended = kStart + wait},
                   record);
    return judge.figures()[Count::kRefusedNeedlessly];
  }

  Scenario scenario = silent(over_udp(small_scenario()));
  Record record{scenario.topology};
};

TEST_F(UdpFlowsEnd, OnceTheirServerHasNeitherHeardNorAnsweredThemForFiveMinutes) {
  EXPECT_EQ(misrouted_after(300s - 1ms), 1U);
  EXPECT_EQ(misrouted_after(300s), 0U);
  scenario.traffic[0].server_packets_per_s = Distribution::constant(1);
  EXPECT_EQ(misrouted_after(1h), 1U);
}

TEST_F(UdpFlowsEnd, AndTheTuplesNextFlowNoSooner) {
  EXPECT_GT(misrouted_after(300s, 299s), 0U);
  EXPECT_EQ(misrouted_after(300s, 300s), 0U);
}

TEST_F(UdpFlowsEnd, NotInASplit) {
  record.end(record.begin({.action = Action::kPartition, .sites = {0}}, kStart), kStart + 100s);
  EXPECT_EQ(misrouted_after(399s), 1U);
  EXPECT_EQ(misrouted_after(400s), 0U);
}

TEST_F(UdpFlowsEnd, FiveMinutesAfterTheirHostIsKnownToHaveStopped) {
  record.begin({.action = Action::kBackendCrash, .site = 0, .backend = 0}, kStart);
  EXPECT_EQ(needless_refusals_after(429s), 0U);
  EXPECT_EQ(needless_refusals_after(430s), 1U);
}

TEST(Checker, PerfectFabricSurvivesSiteLossWithNoExcuse) {
  for (Scenario scenario : {site_loss(), silent(site_loss()), over_udp(site_loss())}) {
    for (const int ip : {4, 6}) {
      scenario.traffic[0].ip = ip;
      const Figures figures = StandIn(scenario).run();
      EXPECT_EQ(figures.violations(), 0) << examples(figures);
      EXPECT_THAT(figures.excused, testing::Each(0));
      EXPECT_GT(figures[Count::kMovedSurvived], 40);
      EXPECT_GT(figures[Count::kReset], 60);
      EXPECT_LE(figures.fabric_delay.max(), 1ms);
      EXPECT_GE(figures.reset.quantile(0.01), kPerfectReset);
    }
  }
}

// The packet that comes by the second way is late, and no move's first.
TEST(Checker, AnOvertakenPacketHidesNoMove) {
  Scenario scenario =
      with(over_udp(small_scenario()),
           {.action = Action::kRouteShift, .at_ms = 2000, .site = 0, .peer = 1, .for_ms = 500, .share = 1});
  scenario.traffic[0].packets_per_s = Distribution::constant(1);
  StandIn fabric(scenario);
  std::set<ConnId> shifted;
  fabric.spoil = [&](Passage& passage) {
    const Tag& tag = passage.message.tag;
    if (tag.site == 0) shifted.insert(tag.conn);
    if (tag.site == 1 && shifted.contains(tag.conn)) passage.delay += 1500ms;
  };
  const Figures figures = fabric.run();
  EXPECT_GT(figures[Count::kMoved], 10);
  EXPECT_LE(figures.fabric_delay.max(), 1ms);
}

// The probe repeats a later write that was not lost, and the lost one then waits for a second timeout.
TEST(Checker, OnLongLinksTheLossProbeMakesYoungConnectionsLateInAPerfectFabric) {
  Scenario scenario = site_loss(200);
  scenario.topology.site_rtt_ms = {{0, 230, 230}, {230, 0, 230}, {230, 230, 0}};
  TrafficGroup& traffic = scenario.traffic[0];
  traffic.new_per_s = 1000;
  traffic.stop_ms = 1700;
  traffic.packets_per_s = Distribution::constant(1.6);
  traffic.server_packets_per_s = Distribution::constant(0);
  EXPECT_GT(StandIn(scenario).run()[Count::kMissedDelay], 0);
  traffic.loss_probe = false;
  const Figures plain = StandIn(scenario).run();
  EXPECT_EQ(plain[Count::kMissedDelay], 0);
  EXPECT_GT(plain[Count::kMovedSurvived], 300);
}

TEST(Checker, PerfectFabricIsNotChargedForBadLinksOrOddClients) {
  for (Scenario scenario : {small_scenario(), over_udp(small_scenario())}) {
    scenario.topology.loss = 0.05;
    scenario.topology.duplicate = 0.05;
    scenario.topology.jitter_ms = 30;
    TrafficGroup& group = scenario.traffic[0];
    group.packets_per_s = Distribution::uniform(0.5, 30);
    group.payload_bytes = Distribution::uniform(1, 3000);
    group.client_addresses = 5;
    group.port_reuse = 0.5;
    group.vanish = 0.3;
    const Figures figures = StandIn(scenario).run();
    EXPECT_EQ(figures.violations(), 0) << examples(figures);
    EXPECT_GT(excused(figures, Reason::kPlayerLinkLoss), 0);
  }
}

TEST(Checker, PerfectFabricIsNotChargedWhenAVanishedClientsTupleMeetsLoss) {
  Scenario scenario = small_scenario();
  scenario.topology.loss = 0.05;
  TrafficGroup& group = scenario.traffic[0];
  group.new_per_s = 1000;
  group.lifetime_ms = Distribution::exponential(500);
  group.packets_per_s = group.server_packets_per_s = Distribution::constant(1.3);
  group.port_reuse = group.vanish = 0.8;
  const Figures figures = StandIn(scenario).run();
  EXPECT_EQ(figures.violations(), 0) << examples(figures);
  EXPECT_GT(excused(figures, Reason::kTupleInUse), 0);
}

TEST(Checker, ClientsDoNotMultiplyTheirLoadWhenTheFabricIsSlow) {
  Scenario scenario = small_scenario();
  scenario.traffic[0].packets_per_s = Distribution::constant(30);
  StandIn slow(scenario);
  slow.spoil = [&](Passage& passage) { passage.delay = slow.time() > 1s ? 500ms : 0ms; };
  EXPECT_LT(slow.run()[Count::kPacketsOffered], StandIn(scenario).run()[Count::kPacketsOffered] * 1.2);
}

Scenario on_bad_links(Scenario scenario, double slowest_router_ms) {
  scenario.topology.convergence_ms = Distribution::uniform(0, slowest_router_ms);
  scenario.topology.loss = 0.02;
  scenario.topology.jitter_ms = 15;
  scenario.traffic[0].new_per_s = 200;
  scenario.traffic[0].lifetime_ms = Distribution::exponential(2000);
  scenario.traffic[0].packets_per_s = Distribution::uniform(0.2, 20);
  return scenario;
}

// The stand-in only steers packets, which is perfect for clients that nothing can hasten.
Scenario with_own_timer(Scenario scenario) {
  scenario.traffic[0].retransmit_ms = 280;
  return scenario;
}

TEST(Checker, PerfectFabricIsNotChargedWhateverTheRouterAndTheLinksDo) {
  for (Scenario scenario :
       {on_bad_links(with_own_timer(site_loss()), 1800), on_bad_links(over_udp(site_loss()), 1800),
        on_bad_links(small_scenario(), 1800)}) {
    for (scenario.seed = 1; scenario.seed <= 5; ++scenario.seed) {
      const Figures figures = StandIn(scenario).run();
      EXPECT_EQ(figures.violations(), 0) << examples(figures);
    }
  }
}

TEST(Checker, BehindSlowRoutersAFabricThatDoesNotHastenLinuxIsLateButNothingElse) {
  Scenario scenario = on_bad_links(site_loss(), 1800);
  for (scenario.seed = 1; scenario.seed <= 5; ++scenario.seed) {
    const Figures figures = StandIn(scenario).run();
    EXPECT_THAT(violations(figures), ElementsAre(0, Gt(5), 0, 0, 0));
    EXPECT_GT(excused(figures, Reason::kRouterConvergence), figures[Count::kLate]);
  }
}

// The router takes two resends. A nudge can draw the third after three timeouts, which are 850 ms for a near
// client and over 1,100 ms for a far one.
TEST(Checker, ALoneSegmentIsExcusedOnlyIfNoNudgeCouldBeInTime) {
  const auto run = [](double site_rtt_ms) {
    Scenario scenario = silent(site_loss(950));
    scenario.topology.site_rtt_ms = {
        {0, site_rtt_ms, site_rtt_ms}, {site_rtt_ms, 0, site_rtt_ms}, {site_rtt_ms, site_rtt_ms, 0}};
    scenario.traffic[0].connections = 3000;
    scenario.traffic[0].new_per_s = 0;
    scenario.traffic[0].packets_per_s = Distribution::constant(0.5);
    return StandIn(lasting(scenario)).run();
  };
  const Figures near = run(50);
  EXPECT_GT(near[Count::kLate], 10);
  EXPECT_EQ(excused(near, Reason::kRouterConvergence), 0);
  const Figures far = run(120);
  EXPECT_EQ(far.violations(), 0) << examples(far);
  EXPECT_GT(excused(far, Reason::kRouterConvergence), 10);
}

TEST(Checker, AnExcusedStallDoesNotCoverALaterOne) {
  StandIn fabric(lasting(site_loss(1100)));
  fabric.spoil = [&](Passage& passage) {
    passage.is_dropped = passage.message.tag.conn <= 300 && fabric.time() > 4500ms && fabric.time() < 5900ms;
  };
  const Figures figures = fabric.run();
  EXPECT_GT(figures[Count::kLate], 150);
  EXPECT_LT(excused(figures, Reason::kRouterConvergence), 40);  // Only newcomers are left to be excused.
}

TEST(Checker, CatchesAReset) {
  for (const Scenario& scenario : {small_scenario(), over_udp(small_scenario())}) {
    const Figures figures = run_spoiled(scenario, 1s, 2s, reset);
    EXPECT_THAT(violations(figures), ElementsAre(1, 0, 0, 0, 0));
    EXPECT_THAT(examples(figures), HasSubstr("broken: conn 1 "));
  }
}

TEST(Checker, AKnownIssueTakesOnlyItsOwnSymptomGroupAndTime) {
  using Symptom = KnownIssue::Symptom;
  Scenario scenario = small_scenario();
  scenario.known_issues = {{.test = "another", .until_ms = 9000},
                           {.symptom = Symptom::kLate, .until_ms = 9000},
                           {.symptom = Symptom::kReset, .group = 1, .until_ms = 9000},
                           {.symptom = Symptom::kReset, .from_ms = 3000, .until_ms = 9000},
                           {.symptom = Symptom::kReset, .group = 0, .until_ms = 9000}};
  const Figures figures = run_spoiled(scenario, 1s, 2s, reset);
  EXPECT_THAT(violations(figures), ElementsAre(1, 0, 0, 0, 0));
  EXPECT_THAT(figures.known, ElementsAre(0, 0, 0, 0, 1));

  const Figures changed = run_spoiled(
      scenario, 1s, 2s, [](StandIn&, Passage& passage) { passage.is_changed = passage.message.length > 0; });
  EXPECT_THAT(violations(changed), ElementsAre(1, 0, 0, 0, 0));
  EXPECT_THAT(changed.known, ElementsAre());
}

TEST(Checker, CatchesChangedBytesUnderARightChecksum) {
  for (const Scenario& scenario : {small_scenario(), over_udp(small_scenario())}) {
    const Figures figures = run_spoiled(scenario, 1s, 1100ms, [](StandIn&, Passage& passage) {
      passage.is_changed = passage.message.length > 0;
    });
    EXPECT_THAT(violations(figures), ElementsAre(1, 0, 0, 0, 0));
  }
}

TEST(Checker, CatchesASilentConnectionThatCanNoLongerTalk) {
  EXPECT_THAT(violations(run_spoiled(silent(small_scenario()), 1s, 1h, drop)), ElementsAre(1, 0, 0, 0, 0));
}

TEST(Checker, TellsAHangFromALateByte) {
  EXPECT_EQ(run_spoiled(small_scenario(), 1s, 1h, drop)[Count::kLeftHanging], 1);
  const Figures late = run_spoiled(over_udp(small_scenario()), 1s, 2200ms, drop);
  EXPECT_EQ(late[Count::kLate], 1);
  EXPECT_EQ(late[Count::kLeftHanging], 0);
}

TEST(Checker, CatchesALateByteAtOneSecondAndNotBefore) {
  const auto delayed_by = [](Duration delay) {
    return violations(
        run_spoiled(small_scenario(), 0s, 4s, [&](StandIn&, Passage& passage) { passage.delay = delay; }));
  };
  EXPECT_THAT(delayed_by(1010ms), ElementsAre(0, 1, 0, 0, 0));
  EXPECT_THAT(delayed_by(150ms), ElementsAre(0, 0, 0, 0, 0));
  const auto final_byte_delayed_by = [](Duration delay) {
    return violations(run_spoiled(silent(small_scenario()), 1s, 1h,
                                  [&](StandIn&, Passage& passage) { passage.delay = delay; }));
  };
  EXPECT_THAT(final_byte_delayed_by(995ms), ElementsAre(0, 0, 0, 0, 0));
  EXPECT_THAT(final_byte_delayed_by(1005ms), ElementsAre(0, 1, 0, 0, 0));
}

TEST(Checker, CatchesAGapInUdp) {
  EXPECT_THAT(violations(run_spoiled(over_udp(small_scenario()), 1s, 2200ms, drop)),
              ElementsAre(0, 1, 0, 0, 0));
  EXPECT_THAT(violations(run_spoiled(over_udp(small_scenario()), 1s, 1800ms, drop)),
              ElementsAre(0, 0, 0, 0, 0));
}

TEST(Checker, CatchesAStallThatEndsWithTheClientVanishing) {
  Scenario scenario = small_scenario();
  scenario.traffic[0] = {.connections = 0,
                         .new_per_s = 20,
                         .stop_ms = 1000,
                         .lifetime_ms = Distribution::constant(3000),
                         .vanish = 1};
  StandIn fabric(scenario);
  fabric.spoil = [](Passage& passage) { passage.is_dropped = passage.message.length > 0; };
  const Figures figures = fabric.run();
  EXPECT_GT(figures[Count::kOpened], 0);
  EXPECT_EQ(figures[Count::kLate], figures[Count::kOpened]);
}

TEST(Checker, CatchesOneMisroutedPacket) {
  bool is_done = false;
  const Figures figures = run_spoiled(over_udp(small_scenario()), 1s, 2s, [&](StandIn&, Passage& passage) {
    if (!std::exchange(is_done, true)) passage.host = (passage.host + 1) % 3;
  });
  EXPECT_THAT(violations(figures), ElementsAre(0, 0, 1, 0, 0));
}

TEST(Checker, CountsEveryDatagramThatComesTwiceBeItAGreetingOrAGoodbye) {
  for (const Duration gap : {0ms, 300ms, 3000ms}) {
    StandIn fabric(over_udp(small_scenario()));
    uint64_t doubled = 0;
    std::set<std::pair<bool, bool>> kinds;
    fabric.spoil = [&](Passage& passage) {
      const Message& message = passage.message;
      if (message.tag.conn % 8 != 0 || message.kind != Message::Kind::kData || fabric.time() > 2s) return;
      passage.again_after = gap;
      kinds.emplace(message.is_opening(), message.tag.is_last);
      ++doubled;
    };
    const Figures figures = fabric.run();
    EXPECT_EQ(kinds.size(), 3);
    EXPECT_EQ(figures[Count::kDoubled], doubled) << gap / 1ms << " ms";
    EXPECT_THAT(examples(figures), HasSubstr("doubled"));
  }
}

TEST(Checker, NoDatagramCountsAsDoubledForBeingOvertakenResentOrCopiedByTheNetwork) {
  Scenario scenario = over_udp(small_scenario());
  scenario.topology.duplicate = scenario.topology.loss = 0.1;
  StandIn fabric(scenario);
  std::set<std::tuple<ConnId, uint32_t, Time>> sent;
  size_t passages = 0;
  fabric.spoil = [&](Passage& passage) {
    sent.emplace(passage.message.tag.conn, passage.message.seq, passage.message.tag.sent);
    passage.delay = ++passages % 7 * 150ms;
  };
  EXPECT_EQ(fabric.run()[Count::kDoubled], 0);
  EXPECT_GT(passages, sent.size() + sent.size() / 20);
}

// A client that is connecting on a reused tuple sends one, in answer to the old server's segment.
TEST(Checker, OnlyABareResetWithASessionsExactNumberIsThatSessionsWhoeverSentIt) {
  const auto misrouted = [](uint8_t flags, uint32_t offset) {
    StandIn fabric(lasting(small_scenario()));
    std::optional<Passage> elsewhere;
    bool is_done = false;
    fabric.spoil = [&](Passage& passage) {
      Message& message = passage.message;
      if (!elsewhere) elsewhere = passage;
      if (is_done || fabric.time() < 1s || message.length == 0 || passage.host == elsewhere->host) return;
      is_done = true;
      message = {.tuple = message.tuple, .flags = flags, .seq = message.seq + offset, .tag = message.tag};
      message.tag.conn = elsewhere->message.tag.conn;
    };
    const uint64_t count = fabric.run()[Count::kMisrouted];
    EXPECT_TRUE(is_done);
    return count;
  };
  EXPECT_EQ(misrouted(tcp::kRst, 0), 0);
  EXPECT_EQ(misrouted(tcp::kRst, 1), 1);
  EXPECT_EQ(misrouted(tcp::kRst | tcp::kAck, 0), 1);
  EXPECT_EQ(misrouted(tcp::kAck, 0), 1);
}

TEST(Checker, CatchesAStragglerAtARestartedServerLongAfterItsConnectionEnded) {
  const Scenario scenario =
      with(small_scenario(),
           {.action = Action::kBackendCrash, .at_ms = 4000, .site = 1, .backend = 0, .for_ms = 100});
  StandIn fabric(scenario);
  std::optional<ConnId> victim;
  fabric.spoil = [&](Passage& passage) {
    if (victim || passage.host != 1 || !passage.message.has(tcp::kFin)) return;
    victim = passage.message.tag.conn;
    passage.delay = 5s;
  };
  EXPECT_THAT(violations(fabric.run()), ElementsAre(0, 0, 1, 0, 0));
}

TEST(Checker, APacketThatWasOnItsWayToADyingServerDoesNotOutliveTheReboot) {
  Scenario scenario =
      with(small_scenario(),
           {.action = Action::kBackendCrash, .at_ms = 2000, .site = 1, .backend = 0, .for_ms = 0});
  scenario.topology.site_share = {0, 1, 0};
  scenario.traffic[0].packets_per_s = Distribution::constant(30);
  const auto misrouted = [&](Duration delay) {
    StandIn fabric(scenario);
    fabric.spoil = [&](Passage& passage) { passage.delay = delay; };
    return fabric.run()[Count::kMisrouted];
  };
  EXPECT_EQ(misrouted(5ms), 0);
  EXPECT_GT(misrouted(40ms), 0);
}

TEST(Checker, CatchesALateOrMissingReset) {
  for (const Scenario& scenario : {site_loss(), silent(site_loss()), over_udp(site_loss())}) {
    for (const Duration after : {Duration{2050ms}, Duration{1h}}) {
      StandIn fabric(scenario);
      fabric.reset_after = after;
      // An attempt whose SYN went to the dying server waits for the same reset.
      EXPECT_THAT(violations(fabric.run()), ElementsAre(0, 0, 0, Gt(50), testing::Le(3)));
    }
  }
}

TEST(Checker, CatchesAnUnansweredSyn) {
  const auto dropped_tries = [](size_t tries) {
    StandIn fabric(small_scenario());
    fabric.spoil = [&](Passage& passage) {
      if (passage.message.tag.conn != 310 || tries == 0) return;
      passage.is_dropped = true;
      --tries;
    };
    return violations(fabric.run());
  };
  EXPECT_THAT(dropped_tries(1), ElementsAre(0, 0, 0, 0, 0));
  EXPECT_THAT(dropped_tries(2), ElementsAre(0, 0, 0, 0, 1));
  EXPECT_THAT(dropped_tries(1000), ElementsAre(0, 0, 0, 0, 1));
}

TEST(Checker, ExcusesASlowRouterButStillReportsItsDelay) {
  const Figures figures = StandIn(site_loss(1300)).run();
  EXPECT_EQ(figures.violations(), 0) << examples(figures);
  EXPECT_GT(excused(figures, Reason::kRouterConvergence), 40);
  EXPECT_GT(figures.added_delay.quantile(0.5), 1300ms);
  EXPECT_GT(figures[Count::kMissedDelay], 40);
  EXPECT_EQ(figures[Count::kMissedDelay] + figures[Count::kMissedReset] + figures[Count::kMissedAnswer],
            excused(figures, Reason::kRouterConvergence));
}

TEST(Checker, DoesNotExcuseADropInTheFabricAfterTheRouterHasConverged) {
  for (const double retransmit_ms : {0, 50}) {
    Scenario scenario = site_loss(retransmit_ms > 0 ? 900 : 400);
    scenario.traffic[0].retransmit_ms = retransmit_ms;
    EXPECT_EQ(StandIn(scenario).run().violations(), 0);

    StandIn fabric(scenario);
    std::set<ConnId> displaced;
    fabric.spoil = [&](Passage& passage) {
      const Tag& tag = passage.message.tag;
      if (tag.site == 0) displaced.insert(tag.conn);
      passage.is_dropped = tag.site != 0 && displaced.contains(tag.conn) && fabric.time() < 3100ms;
    };
    const Figures figures = fabric.run();
    EXPECT_GT(figures[Count::kLate], 30);
    EXPECT_THAT(figures.excused, testing::Each(0));
    EXPECT_GT(figures.fabric_delay.quantile(0.5), 150ms);
  }
}

// Every forwarder is killed for a time, and announces itself this long after its restart.
Figures run_blackout(Scenario scenario, Duration length, Duration announces_after) {
  for (int site = 0; site < 3; ++site) {
    scenario.events.push_back({.action = Action::kForwarderCrash,
                               .at_ms = 1000,
                               .site = site,
                               .forwarder = 0,
                               .for_ms = to_ms(length)});
  }
  StandIn fabric(scenario);
  fabric.at(1001ms + length + announces_after, [&] {
    for (int site = 0; site < 3; ++site) fabric.announce(site, Announcement::kPreferred);
  });
  return fabric.run();
}

TEST(Checker, NoRouteIsAnExcuseOnlyWhileNoForwarderRuns) {
  for (const auto& [scenario, length] :
       {std::pair(with_own_timer(small_scenario()), 500ms), std::pair(lasting(small_scenario()), 750ms)}) {
    const Figures prompt = run_blackout(scenario, length, 25ms);
    EXPECT_GT(excused(prompt, Reason::kRouterConvergence), 100);
    EXPECT_EQ(prompt.violations(), 0) << examples(prompt);
    EXPECT_GT(run_blackout(scenario, length, 1300ms)[Count::kLate], 20);
  }
}

TEST(Checker, AResetIsRightOnlyAfterAnOutageOfOverASecond) {
  const auto reset_after_outage = [](double for_ms) {
    StandIn fabric(lasting(
        with(small_scenario(),
             {.action = Action::kAgentRestart, .at_ms = 1000, .site = 1, .backend = 0, .for_ms = for_ms})));
    fabric.spoil = [&](Passage& passage) {
      if (passage.host == 1 && passage.message.tag.conn <= 300 && fabric.time() > 1s) reset(fabric, passage);
    };
    return fabric.run();
  };
  EXPECT_THAT(violations(reset_after_outage(1000)), ElementsAre(Gt(50), 0, 0, 0, 0));
  const Figures figures = reset_after_outage(1200);
  EXPECT_EQ(figures[Count::kBroken], 0);
  EXPECT_GT(figures[Count::kReset], 50);
}

TEST(Checker, AfterALongOutageGoingOnIsRightAndHangingIsNot) {
  for (const Action action : {Action::kAgentRestart, Action::kSitePause, Action::kSiteIsolate}) {
    Scenario scenario =
        with(small_scenario(), {.action = action, .at_ms = 1000, .site = 1, .backend = 0, .for_ms = 2000});
    scenario.traffic[0].new_per_s = 0;
    // The stand-in withdraws nothing, so no player may start in an isolated site.
    if (action == Action::kSiteIsolate) scenario.topology.site_share = {0.5, 0, 0.5};
    const Figures figures = StandIn(scenario).run();
    EXPECT_EQ(figures.violations(), 0) << examples(figures);
    EXPECT_GT(excused(figures, action == Action::kSiteIsolate ? Reason::kLinkCut : Reason::kServerOutage),
              30);

    StandIn fabric(lasting(scenario));
    fabric.spoil = [&](Passage& passage) { passage.is_dropped = passage.host == 1 && fabric.time() > 1s; };
    EXPECT_THAT(violations(fabric.run()), ElementsAre(0, 0, 0, Gt(50), 0));
  }
}

TEST(Checker, ACutLinkThatCouldHaveBeenBypassedIsNoExcuse) {
  const Figures figures =
      StandIn(with(small_scenario(),
                   {.action = Action::kLinkCut, .at_ms = 1000, .site = 0, .peer = 1, .for_ms = 1000}))
          .run();
  EXPECT_GT(figures[Count::kLate], 20);
}

TEST(Checker, TellsCalmRefusalsFromThoseAfterAFault) {
  const auto refuse_between = [](Duration from, Duration to) {
    StandIn fabric(site_loss());
    fabric.spoil = [&](Passage& passage) {
      if (passage.message.is_opening() && fabric.time() >= from && fabric.time() < to) reset(fabric, passage);
    };
    return fabric.run();
  };
  const Figures during = refuse_between(2100ms, 3900ms);
  EXPECT_GT(during[Count::kRefused], 50);
  EXPECT_EQ(during[Count::kRefusedCalm], 0);
  EXPECT_GT(refuse_between(4100ms, 6s)[Count::kRefusedCalm], 50);
}

TEST(Checker, OnlyLiveConnectionsFillATable) {
  const auto needless = [](uint64_t max_flows) {
    Scenario scenario = lasting(small_scenario());
    scenario.topology.max_flows_per_forwarder = max_flows;
    StandIn fabric(scenario);
    fabric.spoil = [&](Passage& passage) {
      if (passage.message.is_opening() && passage.message.tag.conn > 300) reset(fabric, passage);
    };
    return fabric.run()[Count::kRefusedNeedlessly];
  };
  EXPECT_EQ(needless(300), 0);
  EXPECT_GT(needless(1000), 200);
}

TEST(Checker, CountsYoungConnectionsThatWereLost) {
  StandIn fabric(lasting(site_loss()));
  std::set<ConnId> young;
  fabric.spoil = [&](Passage& passage) {
    const ConnId conn = passage.message.tag.conn;
    if (passage.host == 0) return;
    if (passage.message.is_opening() && fabric.time() > 1600ms && fabric.time() < 1900ms) young.insert(conn);
    if (fabric.time() > 3s && (young.contains(conn) || conn <= 20)) reset(fabric, passage);
  };
  const Figures figures = fabric.run();
  EXPECT_GT(young.size(), 3);
  EXPECT_EQ(figures[Count::kYoungLost], young.size());
  EXPECT_GT(figures[Count::kBroken], young.size());
}

TEST(History, HasARowForEachAttemptAndAgreesWithTheFigures) {
  Scenario scenario = site_loss();
  scenario.traffic[0].name = "a \"b\", c";
  StandIn fabric(scenario);
  const Figures figures = fabric.run();
  const std::filesystem::path folder = testing::TempDir() + "history-" + std::to_string(getpid());
  fabric.write_history(folder);
  const auto rows_with = [&](const char* name, std::string_view text) {
    std::ifstream file(folder / name);
    uint64_t rows = 0;
    for (std::string line; std::getline(file, line);) rows += line.find(text) != std::string::npos ? 1 : 0;
    return rows;
  };
  EXPECT_EQ(rows_with("clients.csv", R"(,"a ""b"", c",)"),
            figures[Count::kOpened] + figures[Count::kRefused]);
  EXPECT_EQ(rows_with("clients.csv", ",reset,"), figures[Count::kReset]);
  EXPECT_GE(rows_with("servers.csv", ","), 1 + figures[Count::kOpened]);
  EXPECT_LE(rows_with("servers.csv", ","), 1 + figures[Count::kOpened] + figures[Count::kRefused]);
  EXPECT_EQ(rows_with("events.csv", "2000000,site_down,0,,,"), 1);
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace ff::lab
