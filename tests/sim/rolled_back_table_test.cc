// An agent's table is rolled back while every forwarder restarts, so no monitor has heard its last beat.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// Returns how many of 48 flows have come back to their host. New flows would go to another.
size_t flows_kept(bool with_ledgers) {
  Plan plan = punctual_plan({1, 1, 1}, /*udp=*/1);
  plan.ledgers = with_ledgers;
  Steered stage(plan);
  Host& host = stage.fleet.hosts.back();
  stage.place_in(2);
  host.copy_table();
  stage.connect();
  EXPECT_EQ(host.agent()->status().holds, 48U);
  stage.place_in(0);
  host.crash();
  host.roll_table_back();
  stage.kill_every_forwarder(0ms);
  host.restart();
  stage.run_for(5s);
  stage.expect_all_go_on();
  return host.agent()->status().holds;
}

TEST(ARolledBackTable, LosesNoUdpFlowToARebuild) { EXPECT_EQ(flows_kept(/*with_ledgers=*/true), 48U); }

// No node has a record of those flows. In the twin the table is the latest, and they are new.
TEST(KnownIssueARolledBackTable, LosesNoUdpFlowThoughTheLedgersAreLostToo) {
  expect_known_issue("belongs to", [] { EXPECT_NO_THROW(flows_kept(/*with_ledgers=*/false)); });
}

// Only the table knew which of the host's servers had each flow.
TEST(KnownIssueARolledBackTable, KeepsEachFlowsBackendThoughOneHasBeenDrained) {
  const auto play = [](bool drains) {
    Plan plan = punctual_plan({1, 1, 1}, /*udp=*/1);
    plan.backends_per_host = 2;
    Steered stage(plan);
    Host& host = stage.fleet.hosts.back();
    host.copy_table();
    stage.connect();
    host.set_backend(0, 100, drains);
    stage.run_for(500ms);
    host.crash();
    host.roll_table_back();
    stage.kill_every_forwarder(0ms);
    host.restart();
    stage.run_for(5s);
  };
  play(/*drains=*/false);
  expect_known_issue("belongs to", [&] { EXPECT_NO_THROW(play(/*drains=*/true)); });
}

}  // namespace
}  // namespace ff::lab::sim
