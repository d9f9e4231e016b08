// An agent's table is rolled back while every forwarder restarts, so no monitor has heard its last beat.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

struct RolledBack : Steered {
  static Plan plan_of(bool with_ledgers, size_t backends) {
    Plan plan = punctual_plan({1, 1, 1}, /*udp=*/1);
    plan.ledgers = with_ledgers;
    plan.backends_per_host = backends;
    return plan;
  }

  // The copy lacks all 48 flows.
  RolledBack(bool with_ledgers, size_t backends, double udp = 1) : Steered(plan_of(with_ledgers, backends)) {
    world.plan.traffic.udp = udp;
    open_only(2);
    host.copy_table();
    udp == 1 ? players.connect_newcomers(48) : players.connect_newcomers(48, /*write_gap=*/std::nullopt);
    run_for(1s);
    EXPECT_EQ(holds(), 48U);
  }
  void open_only(SiteId site) {
    for (Host& one : fleet.hosts) {
      for (size_t backend = 0; backend < world.plan.backends_per_host; ++backend)
        one.set_backend(backend, 100, /*draining=*/one.node().site != site);
    }
    run_for(500ms);
  }
  void roll_back() {
    host.crash();
    host.roll_table_back();
    kill_every_forwarder(0ms);
    host.restart();
    run_for(5s);
  }
  size_t holds() const { return host.agent()->status().holds; }

  Host& host = fleet.hosts.back();
};

TEST(ARolledBackTable, LosesNoUdpFlowToARebuild) {
  RolledBack stage(/*with_ledgers=*/true, /*backends=*/1);
  stage.open_only(0);
  stage.roll_back();
  stage.expect_all_go_on();
  EXPECT_EQ(stage.holds(), 48U);
}

TEST(ARolledBackTable, LeavesNoSilentTcpClientWaiting) {
  RolledBack stage(/*with_ledgers=*/true, /*backends=*/1, /*udp=*/0);
  stage.world.history.note_holds_lost();
  stage.roll_back();
  EXPECT_GT(stage.reset(), 0);
  for (const Connection& one : stage.world.history.connections()) EXPECT_TRUE(one.ended) << one.name();
}

// No node has a record of those flows, so nothing tells them from new ones.
TEST(ARolledBackTable, RefusesUdpFlowsUntilItsOwnHaveEndedIfTheLedgersAreLostToo) {
  RolledBack stage(/*with_ledgers=*/false, /*backends=*/1);
  stage.open_only(0);
  stage.world.history.note_holds_lost();
  stage.roll_back();
  EXPECT_EQ(stage.reset(), 48);
  stage.world.plan.traffic.udp = 0;
  EXPECT_EQ(stage.newcomers_refused(), 0U);
  stage.world.plan.traffic.udp = 1;
  stage.restart(stage.forwarder(1, 0));
  stage.run_for(280s);
  EXPECT_EQ(stage.newcomers_refused(), 48U);
  stage.run_for(40s);
  EXPECT_EQ(stage.newcomers_refused(), 0U);
}

// That is the twin of this one, whose table is the latest.
TEST(KnownIssueTablesWithNoWatermark, RefuseNoUdpFlowThoughTheLedgersAreLost) {
  RolledBack stage(/*with_ledgers=*/false, /*backends=*/1);
  stage.host.copy_table();
  stage.roll_back();
  stage.expect_all_go_on();
  const size_t refused = stage.newcomers_refused();
  expect_known_issue("are refused", [&] { EXPECT_EQ(refused, 0U) << "are refused"; });
}

// Only the table knew which of the host's servers had each flow.
TEST(ARolledBackTable, EndsTheFlowsWhoseBackendItCannotKnowAndTakesNewOnes) {
  RolledBack stage(/*with_ledgers=*/true, /*backends=*/2);
  stage.host.set_backend(0, 100, /*draining=*/true);
  stage.run_for(500ms);
  stage.world.history.note_holds_lost();
  stage.roll_back();
  EXPECT_EQ(stage.reset(), 48);
  EXPECT_EQ(stage.newcomers_refused(), 0U);
}

}  // namespace
}  // namespace ff::lab::sim
