// A TCP client may come back on a dead host's tuple. The safety checks see to it that no SYN reaches two
// servers.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/known_issue.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

// It begins with some connections to the one host of site 1.
struct TupleStage : Stage {
  TupleStage() : Stage(plan()) {
    weigh_others(0);
    connect();
    weigh_others(100);
  }

  static Plan plan() {
    Plan plan = plan_with({1, 1, 1, 1});
    plan.kind = Kind::kMixed;  // Its outages may be long enough to end connections.
    plan.traffic.udp = 0;
    plan.traffic.longest_life = 1h;
    return plan;
  }
  Process& host() { return *hosts_of(1).front(); }
  void weigh_others(uint32_t weight) {
    for (Host& other : fleet.hosts) {
      if (&other != &host()) other.set_backend(0, weight, false);
    }
    run_for(1s);
  }
  // How many are served half a second later.
  ptrdiff_t reuse_tuples() {
    const std::deque<Connection>& all = world.history.connections();
    for (ptrdiff_t index = 0; index < kTuples; ++index) players.reconnect(*(all.begin() + index));
    run_for(500ms);
    return served_of_the_latest();
  }
  ptrdiff_t served_of_the_latest() const {
    const std::deque<Connection>& all = world.history.connections();
    return std::count_if(all.end() - kTuples, all.end(),
                         [](const Connection& one) { return one.established && one.end == End::kClosed; });
  }
  ptrdiff_t refused_of_the_latest() const {
    const std::deque<Connection>& all = world.history.connections();
    return std::count_if(all.end() - kTuples, all.end(),
                         [](const Connection& one) { return one.end == End::kRefused; });
  }

  static constexpr ptrdiff_t kTuples = 48;
};

TEST(DeadHostsTuples, OpenAgainOnceTheHostHasRebooted) {
  TupleStage stage;
  stage.host().power_off();
  stage.host().power_on();
  stage.run_for(2s);
  EXPECT_EQ(stage.reuse_tuples(), TupleStage::kTuples);
  stage.progress.require_open_connections_work();
}

TEST(DeadHostsTuples, OpenAgainThoughTheirVotesCameFromTheHostsOwnList) {
  TupleStage stage;
  stage.kill_every_forwarder(200ms);
  stage.run_for(3s);
  stage.host().power_off();
  stage.host().power_on();
  stage.run_for(2s);
  EXPECT_EQ(stage.reuse_tuples(), TupleStage::kTuples);
}

// To the other sites the two look the same. NearNumbers has the harm of opening them in the second case.
TEST(DeadHostsTuples, AreRefusedAtOnceWhetherTheSiteIsDarkOrCutOff) {
  for (const bool dark : {true, false}) {
    TupleStage stage;
    for (const SiteId peer : {0, 2, 3}) stage.cut(1, peer);
    if (dark) stage.darken(1);
    stage.run_for(2s);
    stage.reuse_tuples();
    EXPECT_EQ(stage.refused_of_the_latest(), TupleStage::kTuples);
  }
}

TEST(DeadHostsTuples, OpenAgainWhenTheHostComesBack) {
  TupleStage stage;
  stage.host().freeze();
  stage.run_for(2s);
  EXPECT_EQ(stage.reuse_tuples(), 0);
  stage.host().thaw();
  stage.run_for(1s);
  EXPECT_EQ(stage.reuse_tuples(), TupleStage::kTuples);
}

TEST(DeadHostsTuples, OpenAgainOnceADarkHostIsRetired) {
  TupleStage stage;
  stage.host().power_off();
  stage.run_for(kRetireAfter + 5s);
  EXPECT_EQ(stage.reuse_tuples(), TupleStage::kTuples);
}

TEST(DeadHostsTuples, OpenAgainOnceAHostThatAnOperatorRetiredMustHaveStopped) {
  TupleStage stage;
  stage.host().power_off();
  stage.run_for(2s);
  stage.world.etcd.request(0, RetireHost{stage.host().node().id});
  stage.run_for(kFenceAfter + kReportVouchesFor);
  // Those that had closed in order left only tombstones.
  const auto closed = std::ranges::count(stage.world.history.connections(), true, [](const Connection& one) {
    return one.ended && one.end == End::kClosed;
  });
  ASSERT_LT(closed, TupleStage::kTuples / 4);
  EXPECT_EQ(stage.reuse_tuples(), closed);
  stage.run_for(25s);
  EXPECT_EQ(stage.reuse_tuples(), TupleStage::kTuples);
}

// Its site has not read of the retirement, and keeps it in touch.
TEST(DeadHostsTuples, StayClosedWhileARetiredHostRunsInASiteThatLags) {
  TupleStage stage;
  const NodeId host = stage.host().node().id;
  stage.world.etcd.add_lag(1, 300s);
  stage.world.etcd.request(0, RetireHost{host});
  stage.world.findings.collect();  // Its players are reset, as the operator has asked.
  stage.run_for(290s);
  ASSERT_EQ(stage.host().node().id, host);
  ASSERT_EQ(stage.world.etcd.latest().retired.size(), 1U);
  EXPECT_TRUE(stage.world.etcd.latest().retired.front().may_run_at.has_value());
}

TEST(DeadHostsTuples, OpenAgainOnceSuchAHostHasRebooted) {
  TupleStage stage;
  stage.host().power_off();
  stage.world.etcd.request(0, RetireHost{stage.host().node().id});
  stage.run_for(2s);
  stage.host().power_on();
  stage.run_for(2s);
  EXPECT_EQ(stage.reuse_tuples(), TupleStage::kTuples);
}

TEST(KnownIssueDeadHostsTuples, OpenAgainOnceTheHostHasItsVerdict) {
  TupleStage stage;
  stage.host().power_off();
  stage.run_for(2s);
  const ptrdiff_t served = stage.reuse_tuples();
  const ptrdiff_t refused = stage.refused_of_the_latest();
  EXPECT_EQ(served + refused, TupleStage::kTuples);
  expect_known_issue("refused", [&] { EXPECT_EQ(refused, 0) << "refused"; });
}

// Its twin is NearNumbers.NoPacketReachesAHostThatWasRetiredBehindACut.
TEST(DeadHostsTuples, AreAnsweredOnceAnOperatorHasRetiredTheHost) {
  TupleStage stage;
  stage.host().power_off();
  stage.run_for(2s);
  stage.world.etcd.request(0, RetireHost{stage.host().node().id});
  stage.run_for(2s);
  const ptrdiff_t served = stage.reuse_tuples();
  const ptrdiff_t refused = stage.refused_of_the_latest();
  EXPECT_EQ(served + refused, TupleStage::kTuples);
}

}  // namespace
}  // namespace ff::lab::sim
