// A link is cut one way, and the site that leads round it dies.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// Site 2 is the nearer of site 3's two ways to site 0, which has one forwarder.
TEST(ADeadRelay, LeavesTheOtherWayRoundACutLink) {
  constexpr std::array<std::array<int, 4>, 4> kOneWayMs{
      {{0, 11, 23, 11}, {11, 0, 22, 22}, {23, 22, 0, 19}, {11, 22, 19, 0}}};
  for (Duration dies_after = 200ms; dies_after <= 440ms; dies_after += 40ms) {
    Plan plan = punctual_plan({1, 4, 4, 2}, /*udp=*/1, 1s, Kind::kOverlap);
    for (SiteId from = 0; from < 4; ++from) {
      for (SiteId to = 0; to < 4; ++to) {
        if (from != to) plan.sites[from].delay_to[to] = 1ms * kOneWayMs[from][to];
      }
    }
    Steered stage(std::move(plan));
    stage.world.findings.collect();
    stage.place_in(3);
    stage.stay_at(0, {});
    stage.players.connect_newcomers(24);
    stage.run_for(1280ms);
    stage.world.network.link(3, 0).cuts = 1;
    stage.run_for(dies_after);
    stage.darken(2);
    stage.run_for(2300ms);
    EXPECT_EQ(stage.reset(), 0) << dies_after / 1ms;
  }
}

}  // namespace
}  // namespace ff::lab::sim
