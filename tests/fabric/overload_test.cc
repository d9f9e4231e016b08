// Open connections come first, and an overload ends soon after its cause, although refused players come back.
#include <gtest/gtest.h>

#include "packet/parse.h"
#include "tests/fabric/busy_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

// Together these keep the forwarders about three quarters busy.
constexpr size_t kConnectsPerMs = 20;
constexpr size_t kPacketsPerMs = 240;

class OverloadTest : public testing::Test {
 protected:
  BusyFabric::Outcome run_for(Duration span, size_t connects_per_ms = kConnectsPerMs) {
    const BusyFabric::Outcome outcome = fabric_.run_for(span, connects_per_ms, kPacketsPerMs);
    EXPECT_EQ(outcome.packets_lost, 0);
    EXPECT_EQ(outcome.last_resorts, 0);
    return outcome;
  }

  void expect_recovery() {
    EXPECT_LT(run_for(5s).worst_delay, 250ms);
    const uint64_t deferred = fabric_.wired().count(Counter::kDeferredSyns);
    const BusyFabric::Outcome calm = run_for(1s);
    EXPECT_NEAR(calm.packets_timed, kPacketsPerMs * 1000, kPacketsPerMs * 50);
    EXPECT_EQ(calm.refused, 0);
    EXPECT_NEAR(calm.opened, kConnectsPerMs * 1000, kConnectsPerMs * 50);
    EXPECT_EQ(fabric_.wired().count(Counter::kDeferredSyns), deferred);
    EXPECT_EQ(fabric_.wired().count("reset_connections"), 0);
  }

  // A new player comes as soon as one has been answered.
  size_t refused_from_window(Duration span) {
    constexpr size_t kWindow = 3000;
    size_t refused = 0;
    for (; span > 0ms; span -= 1ms) {
      const BusyFabric::Outcome outcome = run_for(1ms, kWindow - waiting_);
      waiting_ = kWindow - outcome.opened - outcome.refused;
      refused += outcome.refused;
    }
    return refused;
  }

  BusyFabric fabric_;
  size_t waiting_ = 0;
};

TEST_F(OverloadTest, ABurstOfNewConnectionsGetsOnlyTheTimeThatOpenOnesLeave) {
  run_for(1s);
  const BusyFabric::Outcome burst = run_for(1500ms, 3 * kConnectsPerMs);
  EXPECT_LT(burst.worst_delay, 100ms);
  EXPECT_GT(fabric_.wired().count(Counter::kDeferredSyns), 0) << "it was no overload";
  EXPECT_GT(burst.opened, kConnectsPerMs * 1500);
  expect_recovery();
}

TEST_F(OverloadTest, FarMoreThanCapacityKeepsAdmissionsUpAndEndsWithItsCause) {
  // Here a refusal costs as much as a message, so this takes the fifth of the cores that twelve times the
  // capacity does in a drill.
  constexpr size_t kBurstPerMs = 140;
  fabric_.set_reconnects(false);
  const auto run = [&](Duration span, size_t connects_per_ms) {
    return fabric_.run_for(span, connects_per_ms, 20);
  };
  run(500ms, 2);
  std::vector<size_t> opened;
  for (int second = 0; second < 3; ++second) {
    const BusyFabric::Outcome burst = run(1s, kBurstPerMs);
    EXPECT_EQ(burst.packets_lost + burst.last_resorts + burst.answered_late, 0);
    EXPECT_LT(burst.worst_delay, 100ms);
    EXPECT_LT(burst.opened, kBurstPerMs * 1000 / 2) << "it was no overload";
    opened.push_back(burst.opened);
  }
  EXPECT_GT(std::ranges::min(opened), std::ranges::max(opened) * 8 / 10);
  EXPECT_EQ(run(2s, 2).answered_late, 0);
  const BusyFabric::Outcome calm = run(500ms, 2);
  EXPECT_EQ(calm.refused, 0);
  EXPECT_NEAR(calm.opened, 1000, 10);
}

// Here a refusal costs a tenth of an opening, so no policy could serve over 78% of the capacity.
TEST_F(OverloadTest, ThreeTimesCapacityHarmsNoOpenConnectionAndLeavesNobodyUnanswered) {
  constexpr size_t kCapacityPerMs = 36;  // Beside the open connections' packets.
  fabric_.set_reconnects(false);
  run_for(500ms, kCapacityPerMs);
  for (int second = 0; second < 3; ++second) {
    const BusyFabric::Outcome burst = run_for(1s, 3 * kCapacityPerMs);
    EXPECT_GT(burst.opened, kCapacityPerMs * 650);
    EXPECT_LT(burst.opened, kCapacityPerMs * 1000) << "the capacity has risen";
    EXPECT_EQ(burst.answered_late, 0);
    EXPECT_GT(burst.packets_timed, kPacketsPerMs * 900);
    EXPECT_LT(burst.worst_delay, 100ms);
  }
  EXPECT_EQ(run_for(2s, 2).answered_late, 0);
  EXPECT_EQ(fabric_.wired().count("reset_connections"), 0);
}

size_t third_syns_at(size_t times_capacity) {
  constexpr size_t kCapacityPerMs = 36;
  BusyFabric fabric;
  fabric.set_reconnects(false);
  fabric.run_for(500ms, kCapacityPerMs, kPacketsPerMs);
  const size_t in_burst = fabric.run_for(3s, times_capacity * kCapacityPerMs, kPacketsPerMs).answered_late;
  return in_burst + fabric.run_for(2s, 2, kPacketsPerMs).answered_late;
}

TEST(FiveTimesCapacity, LeavesNobodyUnanswered) { EXPECT_EQ(third_syns_at(5), 0); }

TEST(KnownIssueOverload, NobodyIsUnansweredThoughRefusalsAloneFillTheCores) {
  const size_t late = third_syns_at(12);
  expect_known_issue("a third SYN", [&] { EXPECT_EQ(late, 0) << "some needed a third SYN"; });
}

// It depends on the moment at which the rush begins.
TEST(KnownIssueOverload, NoForwarderFallsBehindAloneInARush) {
  Duration worst{};
  for (Duration calm = 490ms; calm < 530ms && worst < 100ms; calm += 1ms) {
    BusyFabric fabric;
    fabric.set_reconnects(false);
    fabric.run_for(calm, 42, kPacketsPerMs);
    worst = fabric.run_for(3s, 126, kPacketsPerMs).worst_delay;
  }
  expect_known_issue("packets were late", [&] { EXPECT_LT(worst, 100ms) << "packets were late"; });
}

TEST(LinksThatDeliverNothing, GetNoMoreMessagesThanInACalm) {
  BusyFabric fabric;
  fabric.set_reconnects(false);
  const int64_t of_three_in_a_calm = fabric.run_for(1s, 1, 0).work;
  fabric.wired().paused = {2, 3, 5, 6};
  fabric.run_for(2s, 1, 0);
  EXPECT_LE(fabric.run_for(1s, 1, 0).work, of_three_in_a_calm / 3);
}

TEST_F(OverloadTest, ABurstOfUdpFlowsDoesNotStopTcpFromOpening) {
  fabric_.set_reconnects(false);
  fabric_.run_for(500ms, 2, 20);
  for (int second = 0; second < 6; ++second) {
    fabric_.set_udp_burst(second < 2 ? 140 : 0);
    SCOPED_TRACE(second);
    const BusyFabric::Outcome outcome = fabric_.run_for(1s, 2, 20);
    EXPECT_GT(outcome.opened, 1500);
    EXPECT_EQ(outcome.refused + outcome.answered_late, 0);
    EXPECT_LT(outcome.worst_delay, 100ms);
  }
  EXPECT_GT(fabric_.wired().count(Counter::kRefusedBusy), 10'000) << "it was no overload";
}

// The burst lasts a second.
uint64_t udp_flows_answered(BusyFabric& fabric, size_t flows_per_ms) {
  fabric.set_udp_burst(flows_per_ms);
  fabric.run_for(1s, 0, 0);
  fabric.set_udp_burst(0);
  fabric.run_for(2s, 0, 0);
  return fabric.wired().count(Counter::kOpened) + fabric.wired().count("refused_connections");
}

TEST_F(OverloadTest, EveryUdpFlowOfABurstIsOpenedOrRefused) {
  EXPECT_GE(udp_flows_answered(fabric_, 200), 200'000) << "some got no answer";
  const uint64_t refused = fabric_.wired().count(Counter::kRefusedBusy);
  EXPECT_LT(fabric_.wired().count(Counter::kLookupWide), refused * 11 / 10) << "a refusal needs one lookup";
}

TEST(KnownIssueOverload, EveryUdpFlowOfALargerBurstIsOpenedOrRefused) {
  BusyFabric fabric;
  const uint64_t answered = udp_flows_answered(fabric, 300);
  expect_known_issue("got no answer", [&] { EXPECT_GE(answered, 300'000) << "some got no answer"; });
}

TEST_F(OverloadTest, AShortQueueThatNeverEmptiesStarvesNobody) { EXPECT_EQ(refused_from_window(2s), 0); }

TEST_F(OverloadTest, AShortQueueIsServedInOrderAgainAfterAHoldUp) {
  refused_from_window(500ms);
  fabric_.wired().frozen = {1, 2, 3};
  refused_from_window(190ms);
  fabric_.wired().frozen = {};
  EXPECT_EQ(refused_from_window(1500ms), 0);
}

TEST_F(OverloadTest, ASynFloodThatIsTooMuchToAdmitRefusesNobodyWhileItIsBeingNoticed) {
  constexpr size_t kRealPerMs = kConnectsPerMs / 2;
  run_for(1s, kRealPerMs);
  fabric_.set_flood(10 * kRealPerMs);
  const BusyFabric::Outcome outcome = run_for(2s, kRealPerMs);
  const BusyFabric::Outcome repeats = run_for(1100ms, 0);
  EXPECT_EQ(outcome.refused + repeats.refused, 0);
  EXPECT_GE(outcome.opened + repeats.opened, kRealPerMs * 2000);
}

TEST_F(OverloadTest, AForwarderThatSeldomGetsItsCoreButThenCatchesUpRefusesNobody) {
  size_t refused = 0;
  for (int slice = 0; slice < 40; ++slice) {
    fabric_.wired().frozen = {1};
    refused += fabric_.run_for(1ms, 6, 0).refused;
    refused += fabric_.run_for(44ms, 0, 0).refused;
    fabric_.wired().frozen = {};
    refused += fabric_.run_for(3ms, 0, 0).refused;
  }
  EXPECT_EQ(refused, 0);
}

TEST_F(OverloadTest, AStallOfEveryForwarderCostsOpenConnectionsNoMoreThanItsLength) {
  run_for(3s);
  fabric_.wired().frozen = {1, 2, 3};
  run_for(600ms);
  fabric_.wired().frozen = {};
  EXPECT_LT(run_for(500ms).worst_delay, 650ms);
  expect_recovery();
}

}  // namespace
}  // namespace ff
