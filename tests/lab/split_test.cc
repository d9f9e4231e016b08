// The checker in an even split: whole paths go on, and active connections across it are reset in time.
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

TEST(Split, ACrossingConnectionMustBeResetWithinTwoSeconds) {
  for (const auto protocol : {TrafficGroup::Protocol::kTcp, TrafficGroup::Protocol::kUdp}) {
    const Figures in_time = run_resetting_after(split(protocol), 1800ms);
    EXPECT_EQ(in_time.violations(), 0) << testing::PrintToString(in_time.examples);
    EXPECT_GT(in_time[Count::kReset], 100);
    for (const Duration after : {Duration{2050ms}, Duration{1h}}) {
      EXPECT_EQ(run_resetting_after(split(protocol), after)[Count::kBlackholed], in_time[Count::kReset]);
    }
  }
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
      {.action = Action::kRouteShift, .at_ms = 1500, .site = 0, .peer = 2, .for_ms = 3000, .share = 1});
  const Figures figures = run_resetting_after(scenario, kPerfectReset);
  EXPECT_EQ(figures.violations(), 0) << testing::PrintToString(figures.examples);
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
