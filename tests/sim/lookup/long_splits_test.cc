// UDP clients that ignore their errors, and send from beyond a cut for longer than a flow may be idle.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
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

// The flows' time stands still in each, and a flapping link does not keep them for good.
TEST(LongSplits, ShortOnesCountForNoIdleTime) {
  LongSplit stage;
  stage.players.close_all();
  for (int splits = 0; splits < 10; ++splits) {
    stage.set_split(2, true);
    stage.run_for(10s);
    stage.set_split(2, false);
    stage.run_for(10s);
  }
  stage.run_for(kUdpIdle - 100s - 4s);
  EXPECT_EQ(stage.holds(), 48U);
  stage.run_for(10s);
  EXPECT_EQ(stage.holds(), 0U);
}

TEST(LongSplits, ARebootedHostsFlowsEndOnTimeWhateverIsCutOff) {
  for (const SiteId first_far : {2, 3}) {
    LongSplit stage;
    for (Process* host : stage.hosts_of(0)) host->power_off();
    for (Process* host : stage.hosts_of(0)) host->power_on();
    stage.run_for(12s);
    stage.set_split(first_far, true);
    stage.run_for(175s);
    if (first_far == 2) stage.set_split(first_far, false);
    stage.run_for(kUdpIdle - 188s);
    for (const ForwarderProcess& home : stage.fleet.forwarders)
      EXPECT_EQ(home.forwarder()->status().votes, 48U);
    stage.run_for(5s);
    for (const ForwarderProcess& home : stage.fleet.forwarders)
      EXPECT_EQ(home.forwarder()->status().votes, 0U);
  }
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

// The majority cannot tell an isolated site from a dark one. The clients are there, or have left it.
TEST(LongSplits, ASilentSiteKeepsNoFlowBeyondItsIdleTime) {
  for (const std::optional<Duration> timeout : {std::optional<Duration>(), std::optional<Duration>(60s)}) {
    for (const bool dark : {true, false}) {
      for (const SiteId last_heard_at : {1, 3}) {
        SCOPED_TRACE(testing::Message() << timeout.has_value() << dark << int{last_heard_at});
        LongSplit stage(timeout);
        stage.stay_at(last_heard_at, 3s);
        stage.set_split(3, true);
        if (dark) stage.darken(3);
        stage.stay_at(3, kUdpIdle - 2s);
        EXPECT_EQ(stage.holds(), 48U);
        EXPECT_EQ(stage.connections(), timeout ? 0U : 48U);
        EXPECT_EQ(stage.votes(), 48U);
        stage.run_for(5s);
        EXPECT_EQ(stage.holds() + stage.connections() + stage.votes(), 0U);
      }
    }
  }
}

}  // namespace
}  // namespace ff::lab::sim
