// A site is cut off while its players, who were placed nearest, are served in the site itself.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

struct NearestStage : Routed {
  explicit NearestStage(uint64_t seed) : Routed(plan(seed), seed) {}

  static Plan plan(size_t forwarders) {
    Plan plan = punctual_plan({forwarders, 1, 1}, /*udp=*/0, 100ms, Kind::kMixed);
    plan.settings.services.front().placement = Placement::kNearest;
    return plan;
  }
  ptrdiff_t lowered_routes() const {
    return std::ranges::count_if(fleet.forwarders, [](const ForwarderProcess& one) {
      return one.announcement() != Announcement::kPreferred;
    });
  }
};

class ShortCuts : public Seeded {};
INSTANTIATE_TEST_SUITE_P(Seeds, ShortCuts, testing::Range<uint64_t>(1, 4));

TEST_P(ShortCuts, ASiteKeepsThePlayersThatItServesItself) {
  NearestStage stage(GetParam());
  stage.connect();
  for (const Duration cut : {500ms, 2000ms, 8000ms}) {
    stage.set_split(1, true);
    for (Duration past{}; past < cut + 3s; past += 10ms) {
      if (past == cut) stage.set_split(1, false);
      stage.run_for(10ms);
      ASSERT_EQ(stage.lowered_routes(), 0) << past / 1ms << " ms into a cut of " << cut / 1ms;
    }
  }
  EXPECT_EQ(stage.reset(), 0);
}

TEST_P(ShortCuts, SoDoesASiteWhoseLinksAreAllLossy) {
  NearestStage stage(GetParam());
  stage.world.plan.traffic.udp = 0.8;
  stage.stay_at(0, {});
  stage.connect();
  for (const SiteId other : {1, 2})
    stage.world.network.link(0, other).loss_percent = stage.world.network.link(other, 0).loss_percent = 15;
  for (int step = 0; step < 500; ++step) {
    stage.run_for(10ms);
    ASSERT_EQ(stage.lowered_routes(), 0) << step;
  }
}

TEST_P(ShortCuts, ButNotIfMostHaveTheirServersElsewhere) {
  NearestStage stage(GetParam());
  stage.stay_at(0, {});
  stage.players.connect_newcomers(6);
  stage.run_for(1s);
  stage.place_in(1);
  stage.connect();
  stage.set_split(1, true);
  stage.run_for(400ms);
  EXPECT_EQ(stage.lowered_routes(), GetParam());
  stage.run_for(3s);
  EXPECT_LE(stage.reset(), 6);
}

TEST_P(ShortCuts, NorForUdpFlowsWhichTheOtherSitesWillEnd) {
  NearestStage stage(GetParam());
  stage.world.plan.traffic.udp = 1;
  stage.stay_at(0, {});
  stage.connect();
  stage.set_split(1, true);
  stage.run_for(400ms);
  EXPECT_EQ(stage.lowered_routes(), GetParam());
}

TEST_P(ShortCuts, NorOnceItHasRefusedMoreNewcomersThanItServes) {
  NearestStage stage(GetParam());
  stage.stay_at(0, {});
  stage.connect();
  stage.set_split(1, true);
  stage.run_for(1s);
  stage.players.connect_newcomers(6);
  stage.run_for(2s);
  EXPECT_EQ(stage.lowered_routes(), 0);
  stage.players.connect_newcomers(120);
  stage.run_for(2s);
  EXPECT_EQ(stage.lowered_routes(), GetParam());
}

}  // namespace
}  // namespace ff::lab::sim
