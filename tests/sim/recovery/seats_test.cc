// A seat that moves while a site is dark must be filled without a rebuild, which would wait for that site's
// hosts.
#include <gtest/gtest.h>

#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

constexpr SiteId kDark = 2;

void revive(Stage& stage, SiteId site) {
  for (Process* process : stage.fleet.processes_of(site)) process->power_on();
}

size_t votes_of(const ForwarderProcess& process) { return process.forwarder()->status().votes; }

TEST(Seats, AForwarderThatJoinsAsASiteDiesIsFilledByTheFormerHolder) {
  for (Duration apart = 0ms; apart <= 600ms; apart += 40ms) {
    SCOPED_TRACE(apart / 1ms);
    Stage stage(plan_with({1, 1, 1}, 60ms));
    stage.connect();
    stage.fleet.add_forwarder(0);
    stage.run_for(apart);
    stage.darken(kDark);
    stage.run_for(2s);
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  }
}

TEST(Seats, AFormerHolderLetsGoOfItsVotesOnceItsSuccessorHasThem) {
  Stage stage(plan_with({1, 1, 1}));
  stage.connect();
  stage.fleet.add_forwarder(0);
  stage.run_for(2s);
  const std::deque<ForwarderProcess>& all = stage.fleet.forwarders;
  EXPECT_GT(votes_of(all.back()), 0U);
  EXPECT_EQ(votes_of(all.front()) + votes_of(all.back()), votes_of(all[1]));
}

TEST(Seats, AForwarderThatSleepsAsASiteDiesHandsOverWhenItWakes) {
  Stage stage(plan_with({2, 2, 2}));
  stage.connect();
  stage.darken(kDark);
  stage.pause({&stage.forwarder(0, 1)}, 4s);
  stage.run_for(2s);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

TEST(Seats, AHomeCatchesUpThoughItsMembershipLags) {
  Plan plan = plan_with({2, 2, 2});
  plan.settings.shards = 256;
  Stage stage(plan);
  stage.world.etcd.add_lag(0, 10s);
  stage.forwarder(0, 1).crash();
  stage.run_for(1500ms);
  stage.connect();
  EXPECT_EQ(stage.fleet.forwarders.front().forwarder()->status().seats_caught_up, plan.settings.shards);
}

// As many sites are dark as can be.
class BareQuorum : public testing::TestWithParam<size_t> {
 protected:
  BareQuorum() {
    stage_.connect();
    for (auto site = static_cast<SiteId>(GetParam() / 2 + 1); site < GetParam(); ++site) stage_.darken(site);
    stage_.run_for(3500ms);
  }

  Stage stage_{plan_with(std::vector<size_t>(GetParam(), 2), 40ms)};
};

TEST_P(BareQuorum, ADeadForwardersShardsServeAgainWithinTwoSeconds) {
  stage_.forwarder(0, 1).crash();
  stage_.run_for(1700ms);
  EXPECT_EQ(stage_.fleet.forwarders.front().forwarder()->status().seats_caught_up,
            stage_.world.plan.settings.shards);
  EXPECT_EQ(stage_.newcomers_turned_away(), 0U);
}

TEST_P(BareQuorum, ForwardersMayRestartOneAfterAnother) {
  for (SiteId site = 0; site <= GetParam() / 2; ++site) {
    for (Process* forwarder : stage_.fleet.forwarders_of(site)) stage_.restart(*forwarder);
  }
  EXPECT_EQ(stage_.newcomers_turned_away(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Seats, BareQuorum, testing::Values(3, 4, 5));

TEST(Seats, AReturningSiteIsFilledByTheOneHomeThatIsLeft) {
  Stage stage(plan_with({1, 1, 1}));
  stage.connect();
  stage.darken(kDark);
  stage.run_for(4s);
  stage.forwarder(0, 0).crash();
  revive(stage, kDark);
  stage.run_for(3s);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

// The third site has had no time to grow whole.
TEST(Seats, ASiteWhoseSeatsWereEmptiedBringsItsVotesBack) {
  for (Duration delay = 0ms; delay <= 100ms; delay += 20ms) {
    SCOPED_TRACE(delay / 1ms);
    Plan plan = plan_with({2, 2, 2}, 40ms);
    plan.kind = Kind::kMixed;  // Its outages may be long enough to end connections.
    Stage stage(plan);
    stage.connect();
    for (const SiteId site : {0, 1}) stage.cut(site, kDark);
    while (!stage.world.etcd.latest().sites[kDark].seating->forwarders.empty()) stage.run_for(1ms);
    stage.run_for(delay);
    stage.darken(1);
    stage.run_for(500ms);
    stage.world.network.link(0, kDark).cuts = stage.world.network.link(kDark, 0).cuts = 0;
    stage.run_for(3s);
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  }
}

TEST(Seats, ASiteThatWasOnlyFrozenGetsItsSeatsBack) {
  Stage stage(plan_with({2, 2, 2}));
  stage.pause(stage.fleet.processes_of(kDark), 4s);
  EXPECT_TRUE(stage.world.etcd.latest().sites[kDark].seating->forwarders.empty());
  stage.run_for(2s);
  EXPECT_EQ(stage.world.etcd.latest().sites[kDark].seating->forwarders.size(), 2U);
  stage.darken(0);
  stage.run_for(2s);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

}  // namespace
}  // namespace ff::lab::sim
