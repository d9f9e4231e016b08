// A client that was across a cut only briefly is not reset.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

class ShortVisits : public Seeded {};
INSTANTIATE_TEST_SUITE_P(Seeds, ShortVisits, ten_seeds());

// They leave site 2 as the split begins, are served for 850 ms, and pass by again for 350 ms.
TEST_P(ShortVisits, AStayDoesNotBeginWithARoutesLastUse) {
  Steered stage(punctual_plan({1, 1, 1, 1}, 0), GetParam());
  stage.place_in(0);
  stage.stay_at(2, {});
  for (int client = 0; client < 50; ++client) {
    stage.players.connect_newcomers(1, 100ms);
    stage.run_for(2ms);
  }
  stage.run_for(1s);
  stage.set_split(2, true);
  stage.stay_at(0, 850ms);
  stage.stay_at(2, 350ms);
  stage.stay_at(0, 2s);
  EXPECT_EQ(stage.reset(), 0);
}

// Site 2 saw them for a moment, long before it had a quorum to call their site dead with.
TEST_P(ShortVisits, AVerdictResetsNoClientThatPassedBySecondsAgo) {
  Steered stage(punctual_plan({1, 1, 1}, 0), GetParam());
  stage.place_in(0);
  stage.stay_at(0, {});
  stage.players.connect_newcomers(48, std::nullopt);
  stage.run_for(1s);
  stage.set_split(1, true);
  stage.cut(1, 2);
  stage.run_for(400ms);
  for (Client& client : stage.players.clients()) client.begin_exchange();
  stage.run_for(1ms);
  stage.stay_at(2, 100ms);  // For the ACK of the server's reply.
  stage.stay_at(0, 2700ms);
  stage.world.network.link(1, 2).cuts = stage.world.network.link(2, 1).cuts = 0;
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 0);
}

// It tries three times at the isolated site, and then opens elsewhere before the error leaves.
TEST_P(ShortVisits, NoErrorLeavesUnaskedForAFlowThatOpensElsewhere) {
  Steered stage(punctual_plan({1, 1, 1}, 1), GetParam());
  stage.world.plan.traffic.retransmit = 650ms;
  stage.place_in(1);
  stage.set_split(1, true);
  stage.stay_at(0, 3s);
  stage.players.connect_newcomers(48);
  stage.run_for(1400ms);
  stage.stay_at(1, {});
  for (Client& client : stage.players.clients()) client.begin_exchange();
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 0);
}

// Like UnseenClients.ClientsAreAcrossAnEvenSplitForLittleOverASecond, but they were at site 2 ten seconds
// ago.
TEST(ShortCuts, ClientsThatASiteHasSeenBeforeAreAcrossForLittleOverASecond) {
  for (const double udp : {0, 1}) {
    Routed stage(punctual_plan({1, 1, 1, 1}, udp, 100ms, Kind::kCut));
    stage.world.plan.convergence = 1h;
    stage.place_in(0);
    stage.stay_at(2, {});
    stage.connect();
    stage.stay_at(0, 10s);
    stage.set_split(2, true);
    stage.stay_at(0, 700ms);
    stage.stay_at(2, 1200ms);
    stage.stay_at(0, 2s);
    EXPECT_EQ(stage.reset(), 0) << udp;
  }
}

}  // namespace
}  // namespace ff::lab::sim
