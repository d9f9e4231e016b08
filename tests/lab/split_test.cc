// The checker in an even split: whole paths go on, and active connections across it are reset in time.
#include "lab/check/split.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "lab/check/judge.h"
#include "lab/check/resets.h"
#include "tests/lab/stand_in.h"

namespace ff::lab {
namespace {

constexpr Duration kSplitAt = 1s;

Scenario split(TrafficGroup::Protocol protocol = TrafficGroup::Protocol::kTcp) {
  Scenario scenario = small_scenario();
  scenario.topology.sites = 4;
  scenario.topology.site_rtt_ms = {{0, 40, 20, 40}, {40, 0, 40, 40}, {20, 40, 0, 40}, {40, 40, 40, 0}};
  scenario.topology.site_share = {0.25, 0.25, 0.25, 0.25};
  scenario.traffic[0].protocol = protocol;
  scenario.traffic[0].new_per_s = 0;
  scenario.traffic[0].retransmit_ms = 50;
  scenario.traffic[0].lifetime_ms = Distribution::constant(1e9);
  scenario.events = {{.action = Action::kPartition, .at_ms = 1000, .sites = {0, 1}, .for_ms = 4000}};
  return scenario;
}

// The stand-in answers each packet that is stopped by the split with a reset, from this long into it.
void reset_cut_off(StandIn& fabric, Duration after) {
  fabric.on_stopped = [&fabric, after](const Message& message) {
    if (fabric.time() >= kSplitAt + after) fabric.refuse(message);
  };
}

Figures run_resetting_after(Scenario scenario, Duration after) {
  scenario.traffic[0].server_packets_per_s = Distribution::constant(0);
  StandIn fabric(scenario);
  reset_cut_off(fabric, after);
  return fabric.run();
}

TEST(Split, ACrossingTcpConnectionMustBeResetWithinTwoSeconds) {
  const Figures in_time = run_resetting_after(split(), 1800ms);
  EXPECT_EQ(in_time.violations(), 0) << testing::PrintToString(in_time.examples);
  EXPECT_GT(in_time[Count::kReset], 100);
  for (const Duration after : {Duration{2050ms}, Duration{1h}})
    EXPECT_EQ(run_resetting_after(split(), after)[Count::kBlackholed], in_time[Count::kReset]);
}

TEST(Split, ACrossingUdpFlowMustGetNoErrorAndGoOn) {
  const Scenario scenario = split(TrafficGroup::Protocol::kUdp);
  const Figures waited = run_resetting_after(scenario, 1h);
  EXPECT_EQ(waited.violations(), 0) << testing::PrintToString(waited.examples);
  const Figures ended = run_resetting_after(scenario, 1800ms);
  EXPECT_GT(ended[Count::kReset], 100);
  EXPECT_EQ(ended[Count::kBroken], ended[Count::kReset]);

  Scenario longer = scenario;
  longer.duration_ms = 8000;
  StandIn slow(longer);
  slow.spoil = [&](StandIn::Passage& passage) {
    if (slow.time() >= kSplitAt + 4s && slow.time() < kSplitAt + 5200ms) passage.is_dropped = true;
  };
  EXPECT_GE(slow.run()[Count::kLate], ended[Count::kReset]);
}

TEST(Split, AUdpFlowIsOwedItsErrorOnceMostSitesHaveLostItsHost) {
  Scenario scenario = split(TrafficGroup::Protocol::kUdp);
  scenario.events = {{.action = Action::kSiteIsolate, .at_ms = 1000, .site = 0, .for_ms = 4000}};
  EXPECT_GT(run_resetting_after(scenario, 1h)[Count::kBlackholed], 30);
  EXPECT_EQ(run_resetting_after(scenario, 1800ms)[Count::kBlackholed], 0);
}

TEST(Split, SoMustOneBehindAnyOtherLastingOutage) {
  const auto one_way = [](int from, int to) {
    return Event{
        .action = Action::kLinkCut, .at_ms = 1000, .site = from, .peer = to, .for_ms = 4000, .one_way = true};
  };
  const std::vector<std::vector<Event>> outages{
      {one_way(1, 0), one_way(2, 0), one_way(3, 0)},
      {one_way(0, 1), one_way(0, 2), one_way(0, 3)},
      {{.action = Action::kSiteIsolate, .at_ms = 1000, .site = 0, .for_ms = 4000}},
      {{.action = Action::kAgentRestart, .at_ms = 1000, .site = 0, .backend = 0, .for_ms = 4000}}};
  for (const std::vector<Event>& events : outages) {
    Scenario scenario = split();
    scenario.events = events;
    const Figures in_time = run_resetting_after(scenario, 1800ms);
    EXPECT_EQ(in_time.violations(), 0) << testing::PrintToString(in_time.examples);
    EXPECT_GT(in_time[Count::kReset], 30);
    for (const Duration after : {Duration{2050ms}, Duration{1h}})
      EXPECT_EQ(run_resetting_after(scenario, after)[Count::kBlackholed], in_time[Count::kReset]);
  }
}

// Its first packet comes 1 s into the split. The promise is due at 2 s, and the known issue ends at 2.45 s.
TEST(Split, ASparseClientsLaterDeadlineIsNoExcuse) {
  constexpr Time kBegin{1h};
  Scenario scenario = split();
  scenario.known_issues = {{.test = std::string(known_issue::kSparseClientInASplit), .until_ms = 1e6}};
  Record record(scenario.topology);
  record.add_host(0, 0, 1);
  record.begin(scenario.events[0], kBegin);
  const auto late_and_known = [&](Duration reset_at) {
    Story story{
        .server = 0, .last_site = 2, .counts_at = 2, .first_sent = kBegin - 2s, .established = kBegin - 2s};
    note_path(story, {2, 2}, record, kBegin + 1s);
    story.ending = Ending::kReset;
    story.ended = kBegin + reset_at;
    Judge judge(scenario, false);
    judge.set_zero(kBegin);
    judge.sentence(story, record);
    return std::pair(judge.figures()[Count::kBlackholed] > 0, !judge.figures().known.empty());
  };
  EXPECT_EQ(late_and_known(2000ms), std::pair(false, false));
  EXPECT_EQ(late_and_known(2001ms), std::pair(true, true));
  EXPECT_EQ(late_and_known(2451ms), std::pair(true, false));
}

TEST(Split, ASilentConnectionMayWaitItOut) {
  Scenario scenario = split();
  scenario.traffic[0].packets_per_s = Distribution::constant(0);
  const Figures figures = run_resetting_after(scenario, 1h);
  EXPECT_EQ(figures.violations(), 0) << testing::PrintToString(figures.examples);
}

// Whether it is wrong to reset a client that sent nothing in the split. Its server is in site 0.
bool is_wrong_to_reset(std::initializer_list<uint8_t> sites, Duration since_the_end) {
  constexpr Time kBegin{1h};
  constexpr Time kEnd = kBegin + 4s;
  const Scenario scenario = split();
  Record record(scenario.topology);
  record.add_host(0, 0, 1);
  record.end(record.begin(scenario.events[0], kBegin), kEnd);
  Story story{.server = 0, .first_sent = kBegin - 2s};
  for (const uint8_t site : sites) {
    note_move(story, {site, site}, record, story.first_sent);
    story.note_site(site, story.first_sent);
    story.established = story.first_sent;
  }
  story.ending = Ending::kReset;
  story.ended = kEnd + since_the_end;
  Judge judge(scenario, false);
  judge.sentence(story, record);
  return judge.figures()[Count::kBroken] > 0;
}

TEST(Split, ASilentClientThatSatAcrossItMayBeResetAsItEnds) {
  EXPECT_FALSE(is_wrong_to_reset({2}, 100ms));
  EXPECT_TRUE(is_wrong_to_reset({2}, 2100ms));

  EXPECT_TRUE(is_wrong_to_reset({1}, 100ms));     // Its path was whole.
  EXPECT_TRUE(is_wrong_to_reset({2, 1}, 100ms));  // It may have left before the split.
}

TEST(Split, PlayersThatTheRouterShiftsAcrossMayBeReset) {
  Scenario scenario = split();
  scenario.events.push_back(
      {.action = Action::kRouteShift, .at_ms = 1500, .site = 0, .peer = 2, .for_ms = 3600, .share = 1});
  const Figures figures = run_resetting_after(scenario, kPerfectReset);
  EXPECT_EQ(figures.violations(), 0) << testing::PrintToString(figures.examples);

  // Those whom it took to their servers' side are now across for only the first and the last half second.
  scenario.events.back().for_ms = 3000;
  EXPECT_GT(run_resetting_after(scenario, kPerfectReset)[Count::kBroken], 20);
}

// The split is planned to go on, but the router takes them back.
TEST(Split, PlayersThatAreAcrossOnlyBrieflyMayNotBeReset) {
  const auto broken_by_a_visit_of = [](double for_ms) {
    Scenario scenario = split();
    scenario.topology.site_share = {1, 0, 0, 0};
    scenario.events.push_back(
        {.action = Action::kRouteShift, .at_ms = 3000, .site = 0, .peer = 2, .for_ms = for_ms, .share = 1});
    return run_resetting_after(scenario, kPerfectReset)[Count::kBroken];
  };
  EXPECT_GT(broken_by_a_visit_of(200), 100);
  EXPECT_EQ(broken_by_a_visit_of(1200), 0);
}

// Site 0 lowers its route from just before the split until `back`, and its players go to site 2.
Figures run_sending_players_across(Duration back) {
  Scenario scenario = split();
  scenario.topology.displaced = Topology::Displaced::kNearest;
  scenario.traffic[0].server_packets_per_s = Distribution::constant(0);
  StandIn fabric(scenario);
  reset_cut_off(fabric, 1800ms);
  fabric.spoil = [&](StandIn::Passage&) {
    const bool lowered = fabric.time() > kSplitAt - 500ms && fabric.time() < kSplitAt + back;
    fabric.announce(0, lowered ? Announcement::kLastResort : Announcement::kPreferred);
  };
  return fabric.run();
}

TEST(Split, TheFabricAnswersForPlayersThatItsOwnRoutesSentAcross) {
  const Figures prompt = run_sending_players_across(kPerfectSuspicion);
  EXPECT_EQ(prompt.violations(), 0) << testing::PrintToString(prompt.examples);
  EXPECT_GT(run_sending_players_across(1100ms)[Count::kLate], 20);
  EXPECT_GT(run_sending_players_across(2s)[Count::kBroken], 20);
}

}  // namespace
}  // namespace ff::lab
