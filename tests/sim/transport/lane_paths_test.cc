// Broken paths in a fabric with lanes.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

Plan with_lanes(Plan plan) {
  plan.settings.small_fabric_nodes = 0;
  return plan;
}

class LanePaths : public Seeded {};
INSTANTIATE_TEST_SUITE_P(Seeds, LanePaths, ten_seeds());

// The second forwarder's lane leads through the first, whose only way round is back.
TEST_P(LanePaths, ALanesRelayThatReachesNoOtherSiteCostsNoNewcomer) {
  Steered stage(with_lanes(punctual_plan({2, 1, 1}, 1)), GetParam());
  stage.place_in(0);
  stage.stay_at(0, {});
  stage.players.connect_newcomers(200);  // Beside their bytes, no other site's home is a busy peer.
  stage.run_for(3s);
  stage.world.plan.traffic.udp = 0;
  for (const SiteId site : {1, 2}) {
    stage.world.network.break_path(stage.forwarder(0, 0).node(), stage.forwarder(site, 0).node(), 1h);
    stage.world.network.break_path(stage.forwarder(site, 0).node(), stage.forwarder(0, 0).node(), 1h);
  }
  size_t refused = 0;
  for (int newcomer = 0; newcomer < 16; ++newcomer) {
    const Client* client = stage.players.connect_newcomers(1, std::nullopt).front();
    stage.run_for(2s);
    refused += client->connection().established ? 0 : 1;
  }
  EXPECT_EQ(refused, 0U);
}

// The busy paths take all the spare pings. The flow sends every 410 ms.
TEST_P(LanePaths, AThinPathIsFoundBrokenBesideBusyOnes) {
  Steered stage(with_lanes(punctual_plan({1, 1, 1, 1, 1}, 1)), GetParam());
  stage.stay_at(0, {});
  for (const SiteId site : {0, 2, 3, 4}) {
    stage.place_in(site);
    for (int client = 0; client < 50; ++client) {
      stage.players.connect_newcomers(1);
      stage.run_for(2ms);
    }
  }
  stage.place_in(1);
  stage.world.plan.traffic.retransmit = 410ms;
  const Connection& thin = stage.players.connect_newcomers(1).front()->connection();
  stage.run_for(1s);
  for (int turn = 0; turn < 12; ++turn) {
    stage.world.network.break_path(stage.forwarder(0, 0).node(), stage.hosts_of(1).front()->node(), 3s);
    stage.run_for(4413ms);
  }
  EXPECT_LT(thin.streams[static_cast<size_t>(Direction::kToServer)].worst_delay / 1ms, 1000);
}

}  // namespace
}  // namespace ff::lab::sim
