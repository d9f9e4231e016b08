// Known issues of a dead host's clients: resets that are late when faults overlap, and their count.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// The servers are in site 0, and the clients at site 2.
struct Doomed : Steered {
  explicit Doomed(Plan plan) : Steered(std::move(plan)) {
    place_in(0);
    stay_at(2, {});
    players.connect_newcomers(48, std::nullopt);
    run_for(2s);
  }

  void kill_hosts() {
    for (Process* host : hosts_of(0)) host->power_off();
  }
  ptrdiff_t open() const {
    return std::ranges::count_if(world.history.connections(),
                                 [](const Connection& one) { return !one.ended; });
  }
};

// The last site cannot tell this from its own isolation, in which it must leave the others' clients alone.
TEST(KnownIssueDeadlines, SilentClientsAreResetWhenTwoOfThreeSitesDie) {
  Doomed stage(punctual_plan({1, 1, 1}, /*udp=*/0));
  for (const SiteId site : {0, 1}) stage.darken(site);
  stage.run_for(2s);
  expect_known_issue("not reset", [&] { EXPECT_EQ(stage.open(), 0) << "not reset"; });
  for (Client& client : stage.players.clients()) client.begin_exchange();
  stage.run_for(2s);
  EXPECT_EQ(stage.open(), 0);
}

// The last site with a forwarder has no majority for a verdict. Twins.OfASitesDeathBesideOneWithNoForwarder.
TEST(KnownIssueDeadlines, QuietFlowsAreResetWhenASiteDiesBesideOneWithNoForwarder) {
  const auto open_when_due = [](bool has_forwarder) {
    Doomed stage(punctual_plan({1, 1, 1}, /*udp=*/1, 20s));
    if (!has_forwarder) stage.forwarder(1, 0).crash();
    stage.run_for(3s);
    stage.darken(0);
    stage.run_for(2s);
    return stage.open();
  };
  EXPECT_EQ(open_when_due(true), 0);
  const ptrdiff_t open = open_when_due(false);
  expect_known_issue("not reset", [&] { EXPECT_EQ(open, 0) << "not reset"; });
}

// The new monitors have not watched the hosts fall silent.
TEST(KnownIssueDeadlines, AHostThatDiesJustBeforeEveryForwarderIsResetInTime) {
  Doomed stage(punctual_plan({1, 1, 1}, /*udp=*/0));
  stage.kill_hosts();
  stage.run_for(700ms);
  stage.kill_every_forwarder(200ms);
  stage.run_for(1100ms);
  expect_known_issue("not reset", [&] { EXPECT_EQ(stage.open(), 0) << "not reset"; });
  stage.run_for(2s);
  EXPECT_EQ(stage.open(), 0);
}

// A client's ingress and one of its homes may each reset it.
TEST(Counters, EachResetClientIsCountedOnce) {
  Doomed stage(punctual_plan({2, 2, 2}, /*udp=*/1));
  stage.kill_hosts();
  stage.run_for(3s);
  ASSERT_EQ(stage.reset(), 48);
  EXPECT_EQ(stage.fleet.counters()[Counter::kResetDead], 48U);
}

TEST(Counters, SoIsEachTcpClient) {
  for (const Duration gap : {20ms, 100ms, 1000ms, 60000ms}) {
    Doomed stage(punctual_plan({2, 2, 2, 2}, /*udp=*/0, gap));
    const ptrdiff_t open = stage.open();
    stage.kill_hosts();
    stage.run_for(3s);
    ASSERT_GT(open, 30);
    ASSERT_EQ(stage.reset(), open) << gap / 1ms;
    EXPECT_EQ(stage.fleet.counters()[Counter::kResetDead], static_cast<uint64_t>(open)) << gap / 1ms;
  }
}

}  // namespace
}  // namespace ff::lab::sim
