// Which made-up histories allow the reset of a connection whose server, in site 0 of four, lives.
#include <gtest/gtest.h>

#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

class ResetGrounds : public testing::Test {
 protected:
  ResetGrounds() {
    world_.timeline.every(Outages::kSamplePeriod, [this] { world_.outages.sample(staffed_, {host_}); });
    world_.timeline.run_for(1s);
  }

  void packet_at(SiteId site, bool is_copy = false) {
    connection_.arrivals.push_back({.at = world_.now(), .site = site, .is_copy = is_copy});
  }
  // Sites below `first_far` lose the others.
  void split(SiteId first_far, int cuts = 1) {
    for (SiteId near = 0; near < first_far; ++near) {
      for (SiteId far = first_far; far < staffed_.size(); ++far) world_.network.link(near, far).cuts = cuts;
    }
  }
  std::optional<Ground> ground_after(Duration wait) {
    world_.timeline.run_for(wait);
    return ground_for_reset(world_.plan, world_.outages, connection_, world_.now(), world_.now());
  }

  World world_{1, plan_with({1, 1, 1, 1})};
  std::vector<bool> staffed_ = std::vector<bool>(4, true);
  Outages::HostState host_{.site = 0, .running = true};
  ServerLife server_;
  Connection connection_{.flow = {.protocol = Protocol::kTcp}, .established = Time{}, .server = &server_};
};

TEST_F(ResetGrounds, ItsOwnPathMustBeOutForAWholeSecond) {
  packet_at(2);
  split(2);
  EXPECT_EQ(ground_after(980ms), std::nullopt);
  EXPECT_EQ(ground_after(40ms), Ground::kPathOut);
  split(2, 0);
  EXPECT_EQ(ground_after(1900ms), Ground::kPathOut);
  EXPECT_EQ(ground_after(200ms), std::nullopt);
}

TEST_F(ResetGrounds, AnotherClientsOutageIsNoGround) {
  packet_at(1);
  split(2);
  EXPECT_EQ(ground_after(3s), std::nullopt);
  packet_at(2);
  EXPECT_EQ(ground_after(800ms), std::nullopt);
}

TEST_F(ResetGrounds, NorIsASplitThatTheFabricItselfSentItAcross) {
  split(2);
  connection_.arrivals.push_back({.at = world_.now(), .site = 2, .meant_for = 1, .is_diverted = true});
  EXPECT_EQ(ground_after(3s), std::nullopt);
}

TEST_F(ResetGrounds, TwoShortOutagesDoNotAddUp) {
  packet_at(2);
  split(2);
  EXPECT_EQ(ground_after(900ms), std::nullopt);
  split(2, 0);
  EXPECT_EQ(ground_after(200ms), std::nullopt);
  split(2);
  EXPECT_EQ(ground_after(900ms), std::nullopt);
}

TEST_F(ResetGrounds, ASiteCannotKnowThatAClientWasElsewhereBetweenTwoPackets) {
  packet_at(1);
  split(2);
  EXPECT_EQ(ground_after(100ms), std::nullopt);
  packet_at(2, /*is_copy=*/true);
  EXPECT_EQ(ground_after(1s), std::nullopt);
  packet_at(2, /*is_copy=*/true);
  EXPECT_EQ(ground_after(100ms), Ground::kMetLongCut);
}

TEST_F(ResetGrounds, AnIsolatedHostLosesOnlyTheClientsThatLeaveItsSite) {
  packet_at(0);
  split(1);
  EXPECT_EQ(ground_after(2s), std::nullopt);
  packet_at(3);
  EXPECT_EQ(ground_after(50ms), Ground::kHostLost);
}

TEST_F(ResetGrounds, NorIsAVisitBeforeTheSplit) {
  packet_at(2);
  world_.timeline.run_for(1s);
  packet_at(1);
  world_.timeline.run_for(1s);
  split(2);
  EXPECT_EQ(ground_after(1090ms), std::nullopt);
  packet_at(2);
  EXPECT_EQ(ground_after(800ms), std::nullopt);
}

TEST_F(ResetGrounds, AUdpFlowOfAnIsolatedSiteMayBeResetOnlyAtTheLastMoment) {
  connection_.flow.protocol = Protocol::kUdp;
  packet_at(0);
  split(1);
  EXPECT_EQ(ground_after(1400ms), std::nullopt);
  EXPECT_EQ(ground_after(200ms), Ground::kUnheard);
}

// A flow that had only paused would send the same packets, and a dead site's is owed this error.
TEST_F(ResetGrounds, SoMayOneThatHasOpenedThereInTheCut) {
  connection_.flow.protocol = Protocol::kUdp;
  split(1);
  EXPECT_EQ(ground_after(1200ms), std::nullopt);
  connection_.first_sent = *(connection_.established = world_.now());
  packet_at(0);
  packet_at(3);
  EXPECT_EQ(ground_after(250ms), std::nullopt);
  EXPECT_EQ(ground_after(100ms), Ground::kUnheard);
  connection_.flow.protocol = Protocol::kTcp;
  EXPECT_EQ(ground_after(0s), std::nullopt);
}

TEST_F(ResetGrounds, AUdpFlowThatIsOnlyCutOffHasNone) {
  connection_.flow.protocol = Protocol::kUdp;
  packet_at(3);
  for (const SiteId first_far : {2, 3}) {
    split(first_far);
    EXPECT_EQ(ground_after(3s), std::nullopt);
    split(first_far, 0);
  }
  split(1);
  EXPECT_EQ(ground_after(1100ms), Ground::kHostLost);
}

TEST_F(ResetGrounds, ASiteWithNoForwarderStillHasItsHosts) {
  packet_at(2);
  staffed_[0] = false;
  EXPECT_EQ(ground_after(3s), std::nullopt);
}

TEST_F(ResetGrounds, ANewSiteHasNoPathToAHostThatNobodyCanHaveToldOfIt) {
  packet_at(3);
  host_.sites_read = 3;
  staffed_ = {false, false, false, true};
  EXPECT_EQ(ground_after(980ms), std::nullopt);
  EXPECT_EQ(ground_after(40ms), Ground::kPathOut);
}

TEST_F(ResetGrounds, ButHasOneIfAnOlderSiteHasEverHadTheChance) {
  packet_at(3);
  host_.sites_read = 3;
  staffed_ = {false, false, true, true};
  EXPECT_NE(ground_after(3s), Ground::kPathOut);
  staffed_[2] = false;
  EXPECT_NE(ground_after(3s), Ground::kPathOut);
}

TEST_F(ResetGrounds, OrIfTheHostHasReadOfIt) {
  packet_at(3);
  host_.sites_read = 4;
  staffed_ = {false, false, false, true};
  EXPECT_NE(ground_after(3s), Ground::kPathOut);
}

}  // namespace
}  // namespace ff::lab::sim
