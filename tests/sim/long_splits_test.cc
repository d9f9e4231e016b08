// UDP clients that ignore their errors, and send from beyond a cut for longer than a flow may be idle.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// Every flow's server is in site 0.
struct LongSplit : Steered {
  static Plan plan_of(std::optional<Duration> udp_timeout) {
    Plan plan = punctual_plan({1, 1, 1, 1}, /*udp=*/1, 1s, Kind::kMixed);
    plan.settings.services.front().udp_timeout = udp_timeout;
    return plan;
  }

  explicit LongSplit(std::optional<Duration> udp_timeout = std::nullopt) : LongSplit(plan_of(udp_timeout)) {}
  explicit LongSplit(Plan plan) : Steered(std::move(plan)) {
    place_in(0);
    stay_at(3, {});
    connect();
  }

  // The simulator's clients give up at an error, so the hosts' holds show what would become of the others.
  size_t holds() const {
    size_t sum = 0;
    for (const Host& host : fleet.hosts) sum += host.node().site == 0 ? host.agent()->status().holds : 0;
    return sum;
  }
  size_t votes() const { return fleet.forwarders[1].forwarder()->status().votes; }
  // Those for which a drain waits.
  size_t connections() const {
    size_t sum = 0;
    for (const Host& host : fleet.hosts)
      sum += host.node().site == 0 ? host.agent()->status().holds_by_backend.front() : 0;
    return sum;
  }
};

TEST(LongSplits, AnEvenOneEndsNoUdpFlow) {
  LongSplit stage;
  stage.set_split(2, true);
  stage.run_for(kUdpIdle + 30s);
  stage.set_split(2, false);
  stage.run_for(kUdpIdle - 10s);
  EXPECT_EQ(stage.holds(), 48U);
  EXPECT_EQ(stage.connections(), 48U);
  stage.run_for(20s);
  EXPECT_EQ(stage.holds(), 0U);
}

TEST(LongSplits, NorDoesItFreeTheTuplesOfAHostThatHasRebooted) {
  LongSplit stage;
  for (Process* host : stage.hosts_of(0)) host->power_off();
  for (Process* host : stage.hosts_of(0)) host->power_on();
  stage.run_for(12s);
  stage.set_split(2, true);
  stage.run_for(175s);
  stage.set_split(2, false);
  stage.run_for(kRetirementWait - 10s);
  for (const ForwarderProcess& home : stage.fleet.forwarders)
    EXPECT_EQ(home.forwarder()->status().votes, 48U);
  stage.run_for(20s);
  for (const ForwarderProcess& home : stage.fleet.forwarders) EXPECT_EQ(home.forwarder()->status().votes, 0U);
}

TEST(LongSplits, AHandoverDoesNotMakeAShortOneCountAsLong) {
  LongSplit stage;
  stage.players.close_all();
  stage.run_for(kUdpIdle - 30s);
  stage.set_split(2, true);
  stage.run_for(2s);
  for (Host& host : stage.fleet.hosts) host.hand_over();
  stage.run_for(2s);
  stage.set_split(2, false);
  ASSERT_EQ(stage.holds(), 48U);
  stage.run_for(90s);
  EXPECT_EQ(stage.holds(), 0U);
}

// The majority cannot tell an isolated site from a dark one.
TEST(LongSplits, AUdpFlowOutlastsItsClientsStayAtAnIsolatedSite) {
  for (const bool dark : {true, false}) {
    LongSplit stage;
    stage.set_split(3, true);
    if (dark) stage.darken(3);
    stage.run_for(kUdpIdle + 30s);
    EXPECT_EQ(stage.holds(), 48U);
    stage.players.close_all();
    dark ? stage.world.etcd.remove_forwarders(3) : stage.set_split(3, false);
    stage.run_for(kUdpIdle + 30s);
    EXPECT_EQ(stage.holds(), 0U) << dark;
  }
}

TEST(LongSplits, ADarkSitesIdleUdpFlowsHoldUpNoDrain) {
  LongSplit stage;
  stage.set_split(3, true);
  stage.darken(3);
  stage.run_for(kUdpIdle - 10s);
  EXPECT_EQ(stage.connections(), 48U);
  stage.run_for(20s);
  EXPECT_EQ(stage.connections(), 0U);
}

TEST(LongSplits, NorDoThoseThatHaveLeftIt) {
  LongSplit stage;
  stage.darken(3);
  stage.stay_at(1, 3s);
  stage.players.close_all();
  stage.run_for(kUdpIdle + 30s);
  EXPECT_EQ(stage.connections(), 0U);
}

TEST(KnownIssueLongSplits, ADarkSiteKeepsNoVoteOfAnEndedFlow) {
  LongSplit stage;
  stage.darken(3);
  stage.stay_at(1, 3s);
  stage.players.close_all();
  stage.run_for(kUdpIdle + 30s);
  expect_known_issue("still kept", [&] { EXPECT_EQ(stage.votes(), 0U) << "still kept"; });
}

TEST(LongSplits, AShedFlowsVotesStayUntilItsClientCouldHaveBeenHeard) {
  for (const bool dark : {true, false}) {
    Plan plan = LongSplit::plan_of(std::nullopt);
    plan.settings.max_flows = 64;
    plan.sites.front().hosts = 1;
    LongSplit stage(plan);
    stage.connect();
    stage.connect();
    stage.stay_at(1, 10s);
    const size_t opened = stage.holds();
    stage.set_split(3, true);
    if (dark) stage.darken(3);
    stage.players.close_all();
    stage.run_for(3 * kUdpIdle);
    ASSERT_LT(stage.holds(), opened);
    dark ? stage.world.etcd.remove_forwarders(3) : stage.set_split(3, false);
    stage.run_for(kUdpIdle - 10s);
    EXPECT_EQ(stage.votes(), opened);
    stage.run_for(150s);
    EXPECT_EQ(stage.votes() + stage.holds(), 0U) << dark;
  }
}

TEST(LongSplits, ADarkSiteKeepsNoFlowOfAServiceWithATimeOut) {
  LongSplit stage(60s);
  stage.darken(3);
  stage.stay_at(1, 3s);
  stage.players.close_all();
  stage.run_for(kUdpIdle + 30s);
  EXPECT_EQ(stage.holds(), 0U);
}

TEST(LongSplits, AUdpFlowOutlastsItsClientsMoveToAnIsolatedSite) {
  LongSplit stage;
  stage.stay_at(1, 3s);
  stage.set_split(3, true);
  stage.stay_at(3, kUdpIdle + 30s);
  EXPECT_EQ(stage.holds(), 48U);
  stage.players.close_all();
  stage.set_split(3, false);
  stage.run_for(kUdpIdle + 30s);
  EXPECT_EQ(stage.holds(), 0U);
}

TEST(LongSplits, ARebootedHostsTuplesStayClosedWhileTheirClientsAreAtAnIsolatedSite) {
  LongSplit stage;
  for (Process* host : stage.hosts_of(0)) host->power_off();
  for (Process* host : stage.hosts_of(0)) host->power_on();
  stage.run_for(12s);
  stage.set_split(3, true);
  stage.run_for(kRetirementWait + 60s);
  EXPECT_EQ(stage.votes(), 48U);
  stage.set_split(3, false);
  stage.run_for(kRetirementWait + 20s);
  EXPECT_EQ(stage.votes(), 0U);
}

}  // namespace
}  // namespace ff::lab::sim
