// One forwarder is short of CPU while a host or a site dies.
#include "tests/known_issue.h"
#include "tests/sim/starving.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

ptrdiff_t still_open(const Stage& stage) {
  return std::ranges::count_if(stage.world.history.connections(),
                               [](const Connection& one) { return !one.ended; });
}

TEST(ASlowForwarder, StillTellsALostSitesSilentUdpClients) {
  Steered stage(punctual_plan({1, 1, 1}, /*udp=*/1, 100ms, Kind::kMixed));
  stage.place_in(0);
  stage.players.connect_newcomers(48, std::nullopt);
  stage.run_for(1s);
  ASSERT_GT(still_open(stage), 40);
  stage.darken(0);
  stage.run_for(900ms);
  starve(stage, stage.forwarder(1, 0), 80ms, stage.world.now() + 4s, 10ms);
  stage.run_for(7s);
  EXPECT_EQ(still_open(stage), 0);
}

// Its clock crawls, and its word overrules that of the site's two other monitors.
TEST(KnownIssueSlowMonitor, HidesNoHostsDeath) {
  Steered stage(punctual_plan({1, 3, 1}, /*udp=*/0, 100ms, Kind::kMixed));
  stage.place_in(1);
  stage.stay_at(2, {});
  stage.players.connect_newcomers(48, std::nullopt);
  stage.run_for(1s);
  starve(stage, stage.forwarder(1, 0), 70ms, stage.world.now() + 30s, 10ms);
  stage.run_for(2s);
  stage.hosts_of(1).front()->power_off();
  stage.run_for(kAnswerDue);
  expect_known_issue("reset late", [&] { EXPECT_EQ(still_open(stage), 0) << "clients were reset late"; });
  stage.run_for(20s);
  EXPECT_EQ(still_open(stage), 0);
}

}  // namespace
}  // namespace ff::lab::sim
