// Faults that must not make a live host dead.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

class FalseDeaths : public Seeded {};
INSTANTIATE_TEST_SUITE_P(Seeds, FalseDeaths, ten_seeds());

// The one forwarder that runs cannot hear the host, and nobody is left to say that it lives.
TEST_P(FalseDeaths, ALoneForwarderDoesNotBuryAHostBehindACutLink) {
  Steered stage(punctual_plan({1, 1, 1}, 0), GetParam());
  stage.place_in(0);
  stage.stay_at(1, {});
  stage.connect();
  for (const SiteId site : {0, 1}) stage.forwarder(site, 0).crash();
  stage.cut(0, 2);
  stage.run_for(1300ms);
  stage.stay_at(2, 500ms);
  stage.set_split(1, false);
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 0);
}

// The other sites doubt the hosts from the first fault to the last. The clients never leave their site.
TEST_P(FalseDeaths, ThreeShortFaultsDoNotAddUpToADeath) {
  Steered stage(punctual_plan({1, 1, 1}, 0), GetParam());
  stage.place_in(0);
  stage.stay_at(0, {});
  for (int client = 0; client < 50; ++client) {
    stage.players.connect_newcomers(1, 500ms);
    stage.run_for(10ms);
  }
  stage.run_for(1s);
  stage.set_split(1, true);
  stage.run_for(600ms);
  for (Process* host : stage.hosts_of(0)) host->crash();
  stage.run_for(220ms);
  stage.set_split(1, false);
  stage.run_for(300ms);
  stage.set_split(1, true);
  stage.run_for(430ms);
  for (Process* host : stage.hosts_of(0)) host->restart();
  stage.run_for(300ms);
  stage.set_split(1, false);
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 0);
}

// Site 1's reports of site 0's isolation reach site 2 eight seconds late, when it is cut off from both.
TEST_P(FalseDeaths, AnOldReportCompletesNoMajority) {
  Steered stage(punctual_plan({1, 1, 1, 1}, 0), GetParam());
  stage.place_in(0);
  stage.set_split(1, true);
  stage.run_for(1500ms);
  Duration& lag = stage.world.network.link(1, 2).lag[static_cast<size_t>(Channel::kLiveness)];
  lag = 8s;
  stage.run_for(500ms);
  lag = {};
  stage.set_split(1, false);
  stage.stay_at(0, 3s);
  stage.players.connect_newcomers(48, 100ms);
  stage.run_for(1s);
  stage.set_split(2, true);
  stage.run_for(3300ms);
  stage.stay_at(2, 300ms);
  stage.stay_at(0, 2s);
  EXPECT_EQ(stage.reset(), 0);
}

}  // namespace
}  // namespace ff::lab::sim
