// Whoever takes a seat has every vote that was granted there, as it was granted.
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

Plan roomy_plan(double udp) {
  Plan plan = punctual_plan({1, 1, 1}, udp);
  plan.settings.max_flows = 100'000;
  plan.settings.services.front().placement = Placement::kNearest;
  return plan;
}

size_t votes_at(const ForwarderProcess& process) { return process.forwarder()->status().votes; }

using ASlowHandover = Seeded;
INSTANTIATE_TEST_SUITE_P(Seeds, ASlowHandover, testing::Range<uint64_t>(1, 4));

// The first two sites are the quorum, and the second hears nothing more of those rounds. It gets more
// proposals during a slice than it reads in a turn. The clients then move to it, and it prefers its own host.
TEST_P(ASlowHandover, KeepsTheVotesThatItsInboxAskedFor) {
  Steered stage(roomy_plan(/*udp=*/1), GetParam());
  stage.stay_at(0, 1s);
  stage.world.network.link(0, 2).lag[static_cast<size_t>(Channel::kTable)] = 1h;
  stage.fleet.forwarders[1].hand_over(/*slow_slices=*/1, 120ms);
  stage.players.connect_newcomers(1000, 100ms);
  stage.run_for(90ms);
  stage.lag(0, Channel::kTable, 1h);
  stage.run_for(130ms);
  const auto opened = std::ranges::count_if(stage.world.history.connections(),
                                            [](const Connection& one) { return one.server != nullptr; });
  ASSERT_GT(opened, 900);
  EXPECT_GE(votes_at(stage.fleet.forwarders[1]), opened);
  stage.stay_at(1, 1s);
}

TEST_P(ASlowHandover, CarriesWhatOpensAndEndsBetweenItsSlices) {
  Stage stage(roomy_plan(/*udp=*/0), GetParam());
  Random random(GetParam());
  for (int turn = 0; turn < 60; ++turn) {
    stage.fleet.forwarders[random.below(3)].hand_over(1 + static_cast<int>(random.below(5)),
                                                      random.between(1ms, 80ms));
    stage.players.connect_newcomers(random.below(40));
    stage.run_for(600ms);
    stage.players.close_all();
  }
  stage.players.connect_newcomers(100, std::nullopt);
  const auto holds = [&] {
    size_t count = 0;
    for (const Host& host : stage.fleet.hosts) count += host.agent()->status().holds;
    return count;
  };
  stage.run_for(26s);
  const size_t lately = holds();  // A tombstone outlasts its hold, and then waits for a sweep.
  stage.run_for(4s);
  const auto open = std::ranges::count_if(stage.world.history.connections(),
                                          [](const Connection& one) { return !one.ended; });
  ASSERT_GT(open, 0);
  for (const ForwarderProcess& process : stage.fleet.forwarders) {
    EXPECT_EQ(process.forwarder()->status().active_votes, open);
    EXPECT_GE(votes_at(process), holds());
    EXPECT_LE(votes_at(process), lately);
  }
  EXPECT_EQ(stage.reset(), 0);
}

// Each shard's deposit takes several pages.
TEST(AnOrderlyRestart, OfBusyForwardersLeavesVotesThatCanBeReleased) {
  Stage stage(roomy_plan(/*udp=*/0));
  stage.players.connect_newcomers(1500, std::nullopt);
  stage.run_for(2s);
  for (ForwarderProcess& process : stage.fleet.forwarders) process.leave();
  stage.run_for(200ms);
  stage.kill_every_forwarder(100ms);
  stage.run_for(2s);
  for (const ForwarderProcess& process : stage.fleet.forwarders) ASSERT_GT(votes_at(process), 1000);
  const uint64_t audits = stage.fleet.counters()[Counter::kAudits];
  stage.players.close_all();
  stage.run_for(30s);
  for (const ForwarderProcess& process : stage.fleet.forwarders) EXPECT_EQ(votes_at(process), 0);
  EXPECT_EQ(stage.fleet.counters()[Counter::kAudits], audits) << "some votes had to be mended";
}

}  // namespace
}  // namespace ff::lab::sim
