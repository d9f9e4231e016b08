// The edges of single excuses, on made-up stories.
#include "lab/check/excuses.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "lab/check/judge.h"
#include "tests/lab/stand_in.h"

namespace ff::lab {
namespace {

constexpr Time kStart{1h};

class Excuses : public testing::Test {
 protected:
  Excuses() { record_.add_host(0, 0, 1); }

  static Scenario jittery() {
    Scenario scenario = small_scenario();
    scenario.topology.jitter_ms = 30;
    return scenario;
  }

  // A byte is lost, sent again after `retry`, and delivered `taken` after that. Its path takes 10 ms.
  bool is_excused(Duration retry, Duration taken) {
    Story story{.server = 0, .sites_seen = 1, .first_site = 0, .client_rtt = 20ms};
    story.note_loss({kStart, kStart, kStart + retry});
    return excuse_stall(story, {kStart, kStart + retry + taken}, record_).has_value();
  }

  // Accepted just before site 0 lost power, and reset 1.5 s later. No server has reported it.
  uint64_t broken_if_accepted_in(uint8_t site) {
    Judge judge(scenario_, false);
    judge.sentence({.accepted_in = site,
                    .ending = Ending::kReset,
                    .first_sent = kStart - 50ms,
                    .established = kStart - 10ms,
                    .ended = kStart + 1500ms},
                   record_);
    return judge.figures()[Count::kBroken];
  }

  Scenario scenario_ = jittery();
  Record record_{scenario_.topology};
};

TEST_F(Excuses, JitterExcusesOnlyWhatJitterCanAdd) {
  EXPECT_TRUE(is_excused(980ms, 40ms));
  EXPECT_FALSE(is_excused(980ms, 50ms));
  EXPECT_TRUE(is_excused(1010ms, 500ms));  // Too late on any link.
}

TEST_F(Excuses, AServersGoodbyeWaitsForTheClientsNextAndThenCrossesThePathAgain) {
  const auto is_excused_after = [&](Time last_written, bool is_to_server) {
    Story story{.server = 0,
                .sites_seen = 1,
                .first_site = 0,
                .is_udp = true,
                .resends_all = true,
                .client_rtt = 20ms};
    story.note_loss({kStart, kStart, kStart + 700ms});
    story.note_loss({last_written, kStart + 700ms, kStart + 960ms});
    return excuse_stall(story, {kStart, kStart + 1040ms, {}, is_to_server}, record_).has_value();
  };
  EXPECT_TRUE(is_excused_after(kStart - 10ms, /*is_to_server=*/false));
  EXPECT_FALSE(is_excused_after(kStart - 10ms, /*is_to_server=*/true));
  EXPECT_FALSE(is_excused_after(kStart + 700ms, /*is_to_server=*/false));  // It was no goodbye.
}

TEST_F(Excuses, AnUnheardServerDiedOnlyWithItsOwnSite) {
  record_.begin({.action = Action::kSiteDown, .site = 0}, kStart);
  EXPECT_EQ(broken_if_accepted_in(0), 0);
  EXPECT_EQ(broken_if_accepted_in(1), 1);
  EXPECT_EQ(broken_if_accepted_in(kNoSite), 1);
}

TEST_F(Excuses, AnUnheardServerMayHaveAcceptedJustAfterItsMachinesLastBeacon) {
  record_.begin({.action = Action::kSiteDown, .site = 1}, kStart - 200ms);
  record_.begin({.action = Action::kSiteDown, .site = 0}, kStart - 80ms);
  EXPECT_EQ(broken_if_accepted_in(0), 0);
  EXPECT_EQ(broken_if_accepted_in(1), 1);
}

// A player of site 1, 20 ms from it, whose server is 20 ms further on in site 0.
class FarPlayer : public testing::Test {
 protected:
  FarPlayer() { record_.add_host(0, 0, 1); }

  void happen(const Event& event, Duration at) { record_.begin(event, kStart + at); }
  void lose(Duration sent, Duration retry) { story_.note_loss({kStart, kStart + sent, kStart + retry}); }
  void lose_syn_ack(Duration sent, Duration next_syn, bool is_fabrics) {
    const Time retry = kStart + (is_fabrics ? sent + story_.client_rtt : next_syn);
    story_.note_loss(
        {kStart + sent, kStart + sent, retry, Reason::kPlayerLinkLoss, is_fabrics, kStart + next_syn});
  }
  bool excuses_delivery(Duration at, bool is_to_server = true) {
    return excuse_stall(story_, {kStart, kStart + at, 280ms, is_to_server}, record_).has_value();
  }
  bool excuses_answer(Duration at) { return excuse_setup(story_, kStart + at, record_).has_value(); }
  uint64_t broken() {
    Judge judge(scenario_, false);
    judge.sentence(story_, record_);
    return judge.figures()[Count::kBroken];
  }

  Scenario scenario_ = small_scenario();
  Record record_{scenario_.topology};
  Story story_{.server = 0,
               .sites_seen = 2,
               .first_site = 1,
               .client_rtt = 40ms,
               .syn_retry = 1s,
               .first_sent = kStart,
               .established = kStart};
};

TEST_F(FarPlayer, AUdpFlowAtAnIsolatedSiteIsOwedItsAnswerFromItsFirstTryElsewhere) {
  happen({.action = Action::kSiteIsolate, .site = 1, .for_ms = 3000}, 10ms);
  story_ = {.is_udp = true, .client_rtt = 40ms, .syn_retry = 1s, .first_sent = kStart};
  for (const Duration at : {20ms, 1020ms}) story_.note_site(1, kStart + at);
  story_.note_site(0, kStart + 2020ms);
  EXPECT_EQ(answer_owed_from(story_, record_), kStart + 2s);
  story_.is_udp = false;
  EXPECT_EQ(answer_owed_from(story_, record_), kStart);
}

TEST(SplitInThree, OnlyAFlowOnAUsedTupleMayWaitInItsHalf) {
  Record record({.sites = 4, .site_rtt_ms = std::vector(4, std::vector(4, 40.0))});
  Story story{
      .previous_server = 0, .is_udp = true, .client_rtt = 40ms, .syn_retry = 1s, .first_sent = kStart + 1s};
  story.note_site(3, kStart + 1020ms);
  for (const Duration at : {2020ms, 3020ms, 4020ms}) story.note_site(0, kStart + at);
  const auto isolate = [&](int site) {
    record.end(record.begin({.action = Action::kSiteIsolate, .site = site, .for_ms = 4000}, kStart),
               kStart + 4s);
  };
  isolate(2);
  EXPECT_EQ(answer_owed_from(story, record), kStart + 1s);
  isolate(3);
  EXPECT_EQ(answer_owed_from(story, record), kStart + 4s);
  story.previous_server = kNoServer;
  EXPECT_EQ(answer_owed_from(story, record), kStart + 1s);
}

TEST_F(Excuses, ADatagramThatWaitsOutACutIsNotLateIfItsClientHasVanishedMeanwhile) {
  const auto is_excused_if_it_vanishes_at = [&](Duration ended) {
    Story story{.server = 0,
                .sites_seen = 1,
                .first_site = 0,
                .ending = Ending::kVanished,
                .is_udp = true,
                .resends_all = true,
                .client_rtt = 20ms,
                .ended = kStart + ended};
    story.note_loss({kStart, kStart, kStart + 700ms, Reason::kLinkCut});
    return excuse_stall(story, {kStart, kStart + 1300ms, 700ms, true}, record_).has_value();
  };
  EXPECT_TRUE(is_excused_if_it_vanishes_at(600ms));
  EXPECT_FALSE(is_excused_if_it_vanishes_at(800ms));  // Its next datagram had a way.
}

// The split lasts 4 s. A flow tries at its first site, and from `moves_at` on at site 1.
size_t counts(const std::vector<bool>& side, Duration first, Duration moves_at, bool is_reused = false) {
  std::vector<Try> tries;
  for (Duration at = first; at < first + 5s; at += 1s)
    tries.push_back({kStart + at, at < moves_at ? 0U : 1U});
  return try_that_counts(tries, {kStart, kStart + 4s, side, 20ms}, is_reused);
}

TEST(TryThatCounts, InAnEvenSplitIsTheFirstUnlessAHostBeyondMayHaveTheFlow) {
  const std::vector<bool> even{true, true, false, false};
  EXPECT_EQ(counts(even, 319ms, 1s), 4U);
  EXPECT_EQ(counts(even, 320ms, 1s), 0U);
  EXPECT_EQ(counts(even, 320ms, 1s, /*is_reused=*/true), 4U);
  EXPECT_EQ(counts(even, 3100ms, 1h, /*is_reused=*/true), 0U) << "the split ends in time";
  EXPECT_EQ(counts(even, -1000ms, 1h), 5U) << "it is still waiting";
  EXPECT_EQ(counts(even, -2100ms, 1h), 0U) << "its answer was overdue before the split";
}

TEST(TryThatCounts, InAnUnevenSplitIsTheFirstUnlessTheFlowIsLeftAtTheMinority) {
  const std::vector<bool> uneven{true, false, false};
  EXPECT_EQ(counts(uneven, 0ms, 0s), 0U);
  EXPECT_EQ(counts(uneven, 0ms, 1s), 0U);
  EXPECT_EQ(counts(uneven, 0ms, 2s), 2U);
  EXPECT_EQ(counts(uneven, 0ms, 1h), 4U);
}

TEST_F(FarPlayer, APacketThatASplitTakesDoesNotWaitForItsFrozenServer) {
  happen({.action = Action::kSitePause, .site = 0, .for_ms = 600}, 0ms);
  EXPECT_EQ(record_.obstacle({1, 1}, story_.server, {}, kStart + 100ms).value().until, kStart + 600ms);
  happen({.action = Action::kPartition, .sites = {0}, .for_ms = 3000}, 200ms);
  EXPECT_EQ(record_.obstacle({1, 1}, story_.server, {}, kStart + 300ms).value().until, kNever);
}

TEST_F(FarPlayer, AResendIsLostToAFaultOnlyWhileItIsOnItsWay) {
  story_.convergence = 300ms;
  lose(0ms, 280ms);
  lose(280ms, 840ms);
  happen({.action = Action::kSiteDown, .site = 1}, 900ms);
  EXPECT_FALSE(excuses_delivery(1200ms));
  happen({.action = Action::kForwarderCrash, .site = 1, .forwarder = 0}, 870ms);
  EXPECT_TRUE(excuses_delivery(1200ms));
}

TEST_F(FarPlayer, AProbeMayPutTheFirstResendOffByATimeoutButNoLaterOne) {
  lose(0ms, 280ms);
  lose(800ms, 1400ms);
  EXPECT_FALSE(excuses_delivery(1440ms));
  lose(560ms, 600ms);
  EXPECT_FALSE(excuses_delivery(1440ms));
  story_.trouble->losses.back().retry = kStart + 800ms;
  EXPECT_TRUE(excuses_delivery(1440ms));
}

// Site 1 is lost as the player writes. Its timeout is 350 ms, so its probe leaves at 350 ms, its first
// timeout at 700 ms, and a nudge can bring on a third try from 1,050 ms.
class BehindASlowRouter : public FarPlayer {
 protected:
  void lose_site(Duration convergence, Duration writes_again_after) {
    story_.convergence = convergence;
    story_.established = kStart - 5s;
    happen({.action = Action::kSiteDown, .site = 1}, 0ms);
    story_.note_loss({kStart, kStart, kStart + 350ms, Reason::kRouterConvergence});
    story_.note_long_wait(
        {kStart, kStart + writes_again_after, {kStart + 350ms, kStart + 700ms}, kStart + 1050ms});
  }
};

TEST_F(BehindASlowRouter, AnyByteIsExcusedIfTheRouterAndTheWayAlonePassItsDeadline) {
  lose_site(1030ms, 100ms);
  EXPECT_TRUE(excuses_delivery(1500ms));
  EXPECT_FALSE(excuses_delivery(2100ms)) << "the promise holds from the router's move";
}

TEST_F(BehindASlowRouter, ALoneSegmentIsExcusedIfItsFirstTryAfterTheGapIsTooLate) {
  lose_site(800ms, 1100ms);
  EXPECT_TRUE(excuses_delivery(1440ms));
  EXPECT_FALSE(excuses_delivery(1440ms, /*is_to_server=*/false));
}

TEST_F(BehindASlowRouter, ButNotIfItsClientWroteAgainBeforeTheDeadline) {
  lose_site(800ms, 900ms);
  story_.note_loss({kStart, kStart + 350ms, kStart + 700ms, Reason::kRouterConvergence});
  story_.note_loss({kStart, kStart + 700ms, kStart + 1400ms, Reason::kRouterConvergence});
  EXPECT_FALSE(excuses_delivery(1440ms));
}

// The real probe left at 680 ms, and the real timeout at 1,360 ms.
TEST_F(BehindASlowRouter, NorIfOnlyAWaitForVotesMadeItsTimerTooLong) {
  lose_site(710ms, 2s);
  story_.note_loss({kStart, kStart + 680ms, kStart + 1030ms, Reason::kRouterConvergence});
  EXPECT_FALSE(excuses_delivery(1400ms));
}

TEST_F(FarPlayer, ALateFinIsAViolationAndIsCountedApartOnlyIfNoByteWasLate) {
  story_.ending = Ending::kClosed;
  story_.ended = kStart + 5s;
  const auto late_and_fins = [&] {
    Judge judge(scenario_, false);
    judge.sentence(story_, record_);
    const nlohmann::ordered_json report = judge.figures().to_json(1s);
    return std::pair<int, int>(report["violations"]["late"], report["connections"]["late_fins"]);
  };
  story_.note_delivery({.written = kStart + 2s, .delivered = kStart + 3100ms, .is_fin = true});
  EXPECT_EQ(late_and_fins(), std::pair(1, 1));
  story_.note_delivery({.written = kStart, .delivered = kStart + 1100ms});
  EXPECT_EQ(late_and_fins(), std::pair(1, 0));
}

// Site 2 is the only way round a cut between the player's site and the server's.
class CutLink : public FarPlayer {
 protected:
  void cut_for(double for_ms) {
    happen({.action = Action::kLinkCut, .site = 1, .peer = 0, .for_ms = for_ms}, 0ms);
  }
  std::optional<Obstacle> obstacle_at(Duration at) const {
    return record_.obstacle({1, 1}, 0, 400ms, kStart + at);
  }
  // A byte is sent as the cut begins, and then as Linux resends it.
  bool excuses_resends(Duration delivered_at) {
    for (Duration sent = 0ms, wait = 280ms; sent < delivered_at - 100ms; sent += wait, wait *= 2) {
      const std::optional<Obstacle> obstacle = obstacle_at(sent);
      if (!obstacle) continue;
      story_.note_loss(
          {kStart, kStart + sent, std::min(kStart + sent + wait, obstacle->until), obstacle->reason});
    }
    return excuses_delivery(delivered_at);
  }
};

TEST_F(CutLink, ASiteIsNoWayRoundOnlyWhileItIsDark) {
  cut_for(3000);
  happen({.action = Action::kSiteDown, .site = 2}, 1s);
  happen({.action = Action::kSiteUp, .site = 2}, 2s);
  EXPECT_FALSE(obstacle_at(999ms));
  EXPECT_TRUE(obstacle_at(1s));
  EXPECT_TRUE(obstacle_at(1999ms));
  EXPECT_FALSE(obstacle_at(2s));
}

TEST_F(CutLink, ALongOneExcusesADelayIfTheWayRoundIsDark) {
  happen({.action = Action::kSiteDown, .site = 2}, -2s);
  cut_for(1500);
  EXPECT_TRUE(excuses_resends(2000ms));
}

// Only the first try is lost, since a slow handshake has put the second off until after the cut.
class SlowResender : public CutLink {
 protected:
  bool is_excused_by_a_split_of(double for_ms) {
    happen({.action = Action::kPartition, .sites = {1}, .for_ms = 3000 + for_ms}, -3s);
    record_.end(0, kStart + from_ms(for_ms));
    story_.counts_at = 1;
    story_.note_loss({kStart, kStart, kStart + 280ms, Reason::kLinkCut});
    return excuses_delivery(2050ms);
  }
};

TEST_F(SlowResender, IsExcusedIfAQuickOnesResendsWouldHaveMetTheCutToo) {
  EXPECT_TRUE(is_excused_by_a_split_of(900));
}

// Its resends come after 280, 560 and 1,120 ms.
TEST_F(SlowResender, ButNotIfOneOfThemWouldHavePassed) { EXPECT_FALSE(is_excused_by_a_split_of(500)); }

TEST_F(SlowResender, NorIfItHasMoved) {
  story_.moved = true;
  EXPECT_FALSE(is_excused_by_a_split_of(900));
}

TEST_F(CutLink, ButNotIfItIsLit) {
  cut_for(1500);
  EXPECT_FALSE(excuses_resends(2000ms));
}

// A perfect fabric keeps the packets until the cut ends, and is in time.
TEST_F(CutLink, NorDoesAShortOneThatSwallowsResends) {
  happen({.action = Action::kSiteDown, .site = 2}, -2s);
  cut_for(900);
  EXPECT_EQ(obstacle_at(840ms).value_or(Obstacle{}).until, kStart + 900ms);
  EXPECT_FALSE(excuses_resends(2000ms));
}

TEST_F(FarPlayer, AByteBehindAResendCrossesASlowLinkTwiceIfItIsTheClients) {
  happen({.action = Action::kLinkDegrade, .site = 0, .peer = 1, .delay_ms = 100}, -1s);
  story_.note_loss({kStart - 10ms, kStart - 10ms, kStart + 750ms});
  EXPECT_TRUE(excuses_delivery(1080ms));
  EXPECT_FALSE(excuses_delivery(1080ms, false));
}

TEST_F(FarPlayer, ALostSynAckCostsTheSynThatItAnswersAndNoOther) {
  lose_syn_ack(1400ms, 2s, false);
  EXPECT_FALSE(excuses_answer(2100ms));  // The first SYN is in no note: the fabric dropped it.
  lose(0s, 1s);
  EXPECT_TRUE(excuses_answer(2100ms));
}

TEST_F(FarPlayer, ALostChallengeCostsASynOnlyInASynFlood) {
  lose(0s, 1s);
  lose_syn_ack(1020ms, 2s, true);
  happen({.action = Action::kFlood, .kind = FloodKind::kAck}, -1s);
  EXPECT_FALSE(excuses_answer(2100ms));
  happen({.action = Action::kFlood, .kind = FloodKind::kSyn}, -1s);
  EXPECT_TRUE(excuses_answer(2100ms));
}

// With a perfect fabric, the server would have sent its SYN-ACK again at about 1 s.
TEST_F(FarPlayer, ALostSecondSynDoesNotExcuseAFirstThatTheFabricHeldUp) {
  lose_syn_ack(990ms, 1s, false);
  lose(1s, 2s);
  EXPECT_FALSE(excuses_answer(2030ms));
}

TEST_F(FarPlayer, NorAFirstThatTheFabricChallenged) {
  happen({.action = Action::kFlood, .kind = FloodKind::kSyn}, -1s);
  lose_syn_ack(20ms, 1s, true);
  lose(1s, 2s);
  EXPECT_FALSE(excuses_answer(2100ms));
}

TEST_F(FarPlayer, AProbesAnswerThatIsLostDuringABackOffCounts) {
  story_.ended = kStart + 2200ms;
  lose(1100ms, 1600ms);
  lose(1400ms, 3200ms);
  EXPECT_FALSE(excuse_reset(story_, kStart, record_));
  story_.note_loss({kStart + 1640ms, kStart + 1640ms, kStart + 2140ms});
  EXPECT_TRUE(excuse_reset(story_, kStart, record_));
}

TEST_F(FarPlayer, AHangIsExcusedOnlyByTheByteThatIsStuck) {
  story_.ending = Ending::kHung;
  story_.ended = kStart + 20s;
  lose(0s, 1500ms);
  story_.note_delivery({kStart, kStart + 1540ms});
  EXPECT_EQ(broken(), 1);
  story_.note_loss({kStart + 5s, kStart + 5s, kStart + 21s});
  story_.note_delivery({.written = kStart + 5s, .delivered = kStart + 20s, .is_stuck = true});
  EXPECT_EQ(broken(), 0);
}

// A straggler of the tuple's last connection reaches the new client, whose SYNs the fabric drops.
TEST(TupleInUse, ExcusesNoSynThatNeverReachedTheServer) {
  Scenario scenario = small_scenario();
  scenario.traffic[0].port_reuse = 1;
  scenario.traffic[0].port_reuse_after_ms = Distribution::constant(10);
  StandIn fabric(scenario);
  std::map<ConnId, int> syns;
  fabric.spoil = [&](StandIn::Passage& passage) {
    const Message& syn = passage.message;
    if (!syn.is_opening() || fabric.time() < 0s || ++syns[syn.tag.conn] > 3) return;
    passage.is_dropped = true;
    const Message stale{.tuple = syn.tuple, .flags = tcp::kRst, .tag = {.conn = 1}};
    fabric.to_player(stale, syn.tag.site);
  };
  const Figures figures = fabric.run();
  EXPECT_GT(figures[Count::kUnanswered], 100);
  EXPECT_EQ(figures.excused[static_cast<size_t>(Reason::kTupleInUse)], 0);
}

}  // namespace
}  // namespace ff::lab
