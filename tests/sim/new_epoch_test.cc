// Connections that are opening while a seat moves.
#include <gtest/gtest.h>

#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

// Two rounds and a trip to the host do not fit into the deadline.
TEST(NewEpoch, ARoundThatMeetsANewEpochBeginsAgainAtOnce) {
  Stage stage(plan_with({1, 1, 1, 1}, 150ms));
  stage.fleet.add_forwarder(2);
  for (int step = 0; step < 100; ++step) {
    stage.players.connect_newcomers(2);
    stage.run_for(10ms);
  }
  stage.run_for(2s);
  EXPECT_EQ(stage.world.etcd.latest().sites[2].seating->forwarders.size(), 2U);
  EXPECT_EQ(std::ranges::count(stage.world.history.connections(), End::kRefused, &Connection::end), 0);
}

}  // namespace
}  // namespace ff::lab::sim
