// Which resets the drill's record allows, of a connection whose server lives in site 0 of five.
#include "lab/check/resets.h"

#include <gtest/gtest.h>

namespace ff::lab {
namespace {

constexpr Time kZero{1h};

class Resets : public testing::Test {
 protected:
  Resets() {
    record_.add_host(0, 0, 1);
    move(-5s, 3);
    story_.established = kZero - 5s;
  }

  void strike(Duration at, const Event& event) { record_.begin(event, kZero + at); }
  void move(Duration at, uint8_t site) { note_move(story_, {site, site}, record_, kZero + at); }
  std::optional<Ground> ground_at(Duration at) {
    story_.ended = kZero + at;
    return cause_of_reset(story_, record_).ground;
  }
  bool may_be_reset(Duration at) { return allows_reset(ground_at(at)); }

  Record record_{{.sites = 5, .site_rtt_ms = std::vector(5, std::vector(5, 40.0))}};
  Story story_{.server = 0};
};

TEST_F(Resets, ALongCutWithAWayRoundAllowsNone) {
  strike(0s, {.action = Action::kLinkCut, .site = 0, .peer = 3, .for_ms = 5000});
  EXPECT_FALSE(may_be_reset(2s));
}

TEST_F(Resets, AClientThatLeftAnIsolatedSiteInTimeMustGoOn) {
  strike(0s, {.action = Action::kSiteIsolate, .site = 3, .for_ms = 5000});
  move(700ms, 1);
  EXPECT_FALSE(may_be_reset(1200ms));
}

TEST_F(Resets, OneThatStayedThereNeedNot) {
  strike(0s, {.action = Action::kSiteIsolate, .site = 3, .for_ms = 5000});
  EXPECT_TRUE(may_be_reset(1200ms));
  EXPECT_FALSE(may_be_reset(7100ms));
}

TEST_F(Resets, ShortOutagesCountTogetherOnlyIfTheyTouch) {
  strike(0s, {.action = Action::kSitePause, .site = 0, .for_ms = 800});
  strike(850ms, {.action = Action::kPartition, .sites = {0, 1}, .for_ms = 800});
  EXPECT_FALSE(may_be_reset(1500ms));
  strike(1600ms, {.action = Action::kAgentRestart, .site = 0, .backend = 0, .for_ms = 300});
  EXPECT_TRUE(may_be_reset(1900ms));
}

TEST_F(Resets, AnOutageCountsFromTheOpening) {
  strike(0s, {.action = Action::kPartition, .sites = {0, 1}, .for_ms = 1500});
  story_.established = kZero + 600ms;
  EXPECT_FALSE(may_be_reset(1400ms));
}

TEST_F(Resets, AUdpFlowThatIsOnlyCutOffMustWait) {
  story_.is_udp = true;
  strike(0s, {.action = Action::kPartition, .sites = {0, 1, 2}, .for_ms = 5000});
  EXPECT_EQ(ground_at(1500ms), std::nullopt);
  EXPECT_EQ(ground_at(4s), std::nullopt);
}

TEST_F(Resets, OneWhoseHostMostSitesHaveLostNeedNot) {
  story_.is_udp = true;
  strike(0s, {.action = Action::kPartition, .sites = {0, 1}, .for_ms = 5000});
  EXPECT_EQ(ground_at(1500ms), Ground::kHostLost);
}

TEST_F(Resets, SitesThatCannotHearEachOtherAreNoMajorityAgainstAUdpFlowsHost) {
  story_.is_udp = true;
  strike(0s, {.action = Action::kPartition, .sites = {0, 1}, .for_ms = 4000});
  strike(1ms, {.action = Action::kSiteIsolate, .site = 2, .for_ms = 3990});
  EXPECT_EQ(ground_at(2s), std::nullopt);
  record_.end(1, kZero + 3991ms);
  record_.end(0, kZero + 4s);
  EXPECT_EQ(ground_at(4076ms), std::nullopt);
}

TEST_F(Resets, TheyAreOnceTwoOfThreeSidesHaveMet) {
  story_.is_udp = true;
  strike(0s, {.action = Action::kPartition, .sites = {0, 1}, .for_ms = 6000});
  strike(0s, {.action = Action::kSiteIsolate, .site = 2, .for_ms = 3000});
  record_.end(1, kZero + 3s);
  EXPECT_EQ(ground_at(3700ms), Ground::kHostLost);
}

TEST_F(Resets, TwoShortVisitsToACutOffSiteAllowNone) {
  move(-1s, 1);
  strike(0s, {.action = Action::kPartition, .sites = {0, 1, 2}, .for_ms = 3000});
  for (const Duration at : {200ms, 1200ms}) {
    move(at, 3);
    move(at + 100ms, 1);
  }
  EXPECT_EQ(ground_at(1400ms), Ground::kMetLongCut);
  EXPECT_FALSE(may_be_reset(1400ms));
}

TEST_F(Resets, NorDoesTheIsolationOfASiteThatAUdpFlowNeverLeft) {
  move(-1s, 0);
  story_.is_udp = true;
  strike(0s, {.action = Action::kSiteIsolate, .site = 0, .for_ms = 3000});
  EXPECT_EQ(ground_at(1800ms), Ground::kUnheard);
  EXPECT_FALSE(may_be_reset(1800ms));
}

TEST_F(Resets, AStallOnItsOwnSideOfALongSplitAllowsNone) {
  move(-1s, 1);
  strike(0s, {.action = Action::kSitePause, .site = 0, .for_ms = 900});
  strike(500ms, {.action = Action::kPartition, .sites = {0, 1}, .for_ms = 3000});
  EXPECT_FALSE(may_be_reset(1400ms));
}

}  // namespace
}  // namespace ff::lab
