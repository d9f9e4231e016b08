// A rebuild must neither wait for a dead host nor give its tuples to another.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/known_issue.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

constexpr SiteId kLost = 2;

struct DepositStage : Stage {
  DepositStage(size_t sites, size_t forwarders, Duration one_way = 40ms)
      : DepositStage(plan(sites, forwarders, one_way)) {}
  explicit DepositStage(Plan plan) : Stage(std::move(plan)) { connect(); }

  static Plan plan(size_t sites, size_t forwarders, Duration one_way) {
    Plan plan = plan_with(std::vector<size_t>(sites, forwarders), one_way);
    plan.traffic.longest_life = 1h;
    plan.ledgers = false;
    return plan;
  }
  Process& lost_host() { return *hosts_of(kLost).front(); }
  void crash_running_forwarders(Duration then_run_for = 3s) {
    std::vector<Process*> running;
    for (Process& process : fleet.forwarders) {
      if (process.running()) running.push_back(&process);
    }
    for (Process* process : running) process->crash();
    run_for(200ms);
    for (Process* process : running) process->restart();
    run_for(then_run_for);
  }
  void stop_in_order(ForwarderProcess& process) {
    process.leave();
    world.timeline.run_until([&] { return process.forwarder()->has_left(); }, 3s);
    ASSERT_TRUE(process.forwarder()->has_left());
    process.crash();
  }
  void expect_lost_hosts_tuples_known() {
    size_t lost = 0;
    for (const Connection& connection : world.history.connections()) {
      if (connection.server == nullptr || connection.server->site != kLost) continue;
      ++lost;
      const auto homes = std::ranges::count_if(fleet.forwarders, [&](const ForwarderProcess& process) {
        return process.running() && !process.forwarder()->votes(connection.flow).empty();
      });
      EXPECT_GE(homes, world.plan.settings.roll().majority()) << connection.name();
    }
    EXPECT_GT(lost, 0U);
  }
  void expect_recovered() {
    expect_lost_hosts_tuples_known();
    EXPECT_EQ(newcomers_turned_away(), 0U);
  }
};

// Sites, and forwarders in each.
class AfterADeath : public testing::TestWithParam<std::pair<size_t, size_t>> {
 protected:
  DepositStage stage_{GetParam().first, GetParam().second};
};

TEST_P(AfterADeath, OfAHostEveryForwarderMayCrash) {
  stage_.lost_host().power_off();
  stage_.run_for(500ms);
  stage_.crash_running_forwarders();
  stage_.expect_recovered();
}

TEST_P(AfterADeath, OfASiteEveryForwarderMayCrashTwice) {
  stage_.darken(kLost);
  stage_.run_for(500ms);
  stage_.crash_running_forwarders(800ms);  // Before the verdict, which their rebuilds wait for.
  stage_.crash_running_forwarders();
  stage_.expect_recovered();
}

TEST_P(AfterADeath, AndARebootEveryForwarderMayCrash) {
  stage_.lost_host().power_off();
  stage_.lost_host().power_on();
  stage_.run_for(500ms);
  stage_.crash_running_forwarders();
  stage_.expect_recovered();
}

INSTANTIATE_TEST_SUITE_P(Deposits, AfterADeath,
                         testing::Values(std::pair(3, 1), std::pair(3, 3), std::pair(4, 2), std::pair(6, 2)));

// Their ends have no records, and no opening follows that would have the ledger rewritten.
TEST(Ledgers, BringBackNoTcpConnectionThatHasLongEnded) {
  Plan plan = DepositStage::plan(3, 1, 40ms);
  plan.ledgers = true;
  plan.traffic.udp = 0;
  DepositStage stage(plan);
  stage.players.close_all();
  stage.run_for(60s);
  const auto votes = [&] { return stage.fleet.forwarders.front().forwarder()->status().votes; };
  const size_t left = votes();
  ASSERT_LT(left, 5U);
  stage.lost_host().power_off();
  stage.crash_running_forwarders();
  EXPECT_LE(votes(), left);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

TEST(Deposits, AreMadeWithinHalfASecondOnTheLongestLinks) {
  for (const bool whole_site : {false, true}) {
    for (Duration phase = 0ms; phase < kBeat; phase += 10ms) {
      SCOPED_TRACE(fmt::format("{} {}", whole_site, phase / 1ms));
      DepositStage stage(6, 2, kLongestTrip);
      stage.run_for(phase);
      whole_site ? stage.darken(kLost) : stage.lost_host().power_off();
      stage.run_for(500ms);
      stage.crash_running_forwarders();
      stage.run_for(1s);
      for (const ForwarderProcess& process : stage.fleet.forwarders) {
        if (!process.running()) continue;
        const ForwarderStatus status = process.forwarder()->status();
        ASSERT_EQ(status.seats_caught_up, status.seats) << process.name();
      }
    }
  }
}

// The later forwarders' shards reach the earlier ones only at a verdict, after those have planned their
// probes.
TEST(Deposits, LetSilentClientsBeResetThoughHalfOfTheForwardersStayDown) {
  Plan plan = DepositStage::plan(4, 2, 40ms);
  plan.kind = Kind::kMixed;  // Its outages may be long enough to end connections.
  Stage stage(plan);
  stage.players.connect_newcomers(96, std::nullopt);
  stage.run_for(3s);
  stage.darken(kLost);
  stage.run_for(500ms);
  for (Process& process : stage.fleet.forwarders) process.crash();
  stage.run_for(1s);
  for (const SiteId site : {0, 1, 3}) stage.forwarder(site, 0).restart();
  stage.run_for(5s);
  size_t lost = 0;
  for (const Connection& connection : stage.world.history.connections()) {
    if (connection.server == nullptr || !connection.server->died) continue;
    ++lost;
    EXPECT_TRUE(connection.ended) << connection.name();
  }
  EXPECT_GT(lost, 10U);
}

// Its site then seems to have caught up, since the view speaks only of the homes that are heard.
TEST(Deposits, OutlastAStallOfTheNextHolder) {
  for (Duration phase = 0ms; phase < 1s; phase += 250ms) {
    DepositStage stage(3, 2);
    stage.darken(kLost);
    stage.run_for(500ms + phase / 2);
    Process& forwarder = stage.forwarder(0, 0);
    forwarder.crash();
    forwarder.restart();
    const Revision before = stage.world.etcd.latest().sites[0].seating->revision;
    stage.world.timeline.run_until(
        [&] { return stage.world.etcd.latest().sites[0].seating->revision > before; }, 1s);
    stage.pause({&forwarder}, 950ms);
    stage.run_for(3s);
    stage.expect_recovered();
  }
}

// The crashed home had the clients' numbers, and its successor cannot register before the deadline.
TEST(Deposits, AreNotNeededForResetsWhileEtcdElects) {
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    Plan plan = DepositStage::plan(3, 2, 20ms);
    plan.traffic.udp = 0;
    plan.traffic.retransmit.reset();
    plan.settings.keys.hash_seed = seed;
    plan.settings.small_fabric_nodes = Settings().small_fabric_nodes;
    Stage stage(plan, seed);
    stage.players.connect_newcomers(200, 1500ms);
    stage.players.connect_newcomers(60, std::nullopt);
    stage.run_for(1s + seed * 4ms);
    stage.darken(kLost);
    stage.world.etcd.lose_leader();
    stage.run_for(800ms);
    stage.forwarder(0, 0).crash();
    stage.run_for(200ms + seed * 2ms);
    stage.forwarder(0, 0).restart();
    stage.run_for(kAnswerDue - 1s - seed * 2ms);
    for (const Connection& connection : stage.world.history.connections())
      ASSERT_TRUE(!connection.server->died || connection.ended) << seed << " " << connection.name();
  }
}

TEST(Deposits, MoveWhenTheirKeeperDies) {
  DepositStage stage(3, 1);
  stage.lost_host().power_off();
  stage.run_for(2s);
  stage.hosts_of(1).front()->power_off();
  stage.run_for(500ms);
  stage.crash_running_forwarders();
  stage.expect_recovered();
}

// One site is dark, so every round needs the home whose keeper cannot confirm the withdrawal.
TEST(Deposits, DoNotBindAHomeWhoseKeeperHasDied) {
  for (const bool forwarders_crash : {false, true}) {
    DepositStage stage(3, 2);
    stage.darken(kLost);
    stage.run_for(2s);
    Process& stalled = *stage.hosts_of(0).front();
    stalled.pause();
    stage.run_for(400ms);
    stage.hosts_of(1).front()->power_off();
    stage.run_for(300ms);
    stalled.resume();
    stage.run_for(2s);
    if (forwarders_crash) stage.crash_running_forwarders();
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  }
}

TEST(Deposits, AreMadeAgainAfterTheAgentsRestart) {
  DepositStage stage(3, 1);
  stage.lost_host().power_off();
  stage.run_for(2s);
  for (const SiteId site : {0, 1}) {
    for (Process* host : stage.hosts_of(site)) stage.restart(*host);
  }
  stage.crash_running_forwarders();
  stage.expect_recovered();
}

// It has had new tuples since, and the forwarders die with it: nothing knows those, so the rebuild must wait.
TEST(Deposits, DoNotSpeakForAHostThatCameBack) {
  DepositStage stage(3, 1);
  stage.pause({&stage.lost_host()}, 800ms);
  stage.run_for(500ms);
  ASSERT_EQ(stage.newcomers_turned_away(), 0U);
  stage.lost_host().power_off();
  stage.crash_running_forwarders();
  EXPECT_EQ(stage.newcomers_turned_away(), 48U);
}

TEST(OrderlyStop, LetsASiteDieBeforeTheSuccessorHasCaughtUp) {
  for (const size_t forwarders : {1, 2}) {
    for (Duration delay = 0ms; delay <= 400ms; delay += 50ms) {
      SCOPED_TRACE(fmt::format("{} {}", forwarders, delay / 1ms));
      DepositStage stage(3, forwarders);
      ForwarderProcess& stopping = stage.fleet.forwarders.front();
      stage.stop_in_order(stopping);
      stage.world.timeline.after(200ms, [&] { stopping.restart(); });
      stage.run_for(delay);
      stage.darken(kLost);
      stage.run_for(3s);
      stage.expect_recovered();
    }
  }
}

// With a long gap, the first site's seats are emptied meanwhile.
TEST(OrderlyStop, OfEveryForwarderLetsAHostStayAway) {
  for (const Duration gap : {0ms, 3000ms}) {
    SCOPED_TRACE(gap / 1ms);
    Plan plan = DepositStage::plan(3, 1, 40ms);
    plan.kind = Kind::kMixed;  // Its outages may be long enough to end connections.
    DepositStage stage(plan);
    for (ForwarderProcess& process : stage.fleet.forwarders) {
      stage.stop_in_order(process);
      if (process.node().site == 0) stage.run_for(gap);
    }
    stage.fleet.hosts.back().power_off();
    for (Process& process : stage.fleet.forwarders) process.restart();
    stage.run_for(4s);
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  }
}

TEST(OrderlyStop, TakesTwoSecondsAtMostIfNoAgentAnswers) {
  DepositStage stage(3, 1);
  ForwarderProcess& stopping = stage.fleet.forwarders.front();
  stage.lag(0, Channel::kTable, 1h);
  for (Process* host : stage.hosts_of(0)) host->pause();
  stopping.leave();
  stage.run_for(100ms);
  EXPECT_FALSE(stopping.forwarder()->has_left());
  stage.run_for(2s);
  EXPECT_TRUE(stopping.forwarder()->has_left());
}

TEST(Rebuild, NamesTheHostsThatItWaitsFor) {
  DepositStage stage(3, 1);
  const NodeId lost = stage.lost_host().node().id;
  EXPECT_TRUE(stage.fleet.forwarders.front().forwarder()->status().awaited_hosts.empty());
  stage.lost_host().power_off();
  stage.crash_running_forwarders();
  for (const ForwarderProcess& process : stage.fleet.forwarders)
    EXPECT_EQ(process.forwarder()->status().awaited_hosts, std::vector{lost});
}

// The next holders are seated, but crash before they have read the deposits.
TEST(Deposits, OutlastCrashesInQuickSuccession) {
  for (const size_t forwarders : {1, 3}) {
    for (const Duration life : {50ms, 100ms, 170ms, 250ms, 400ms}) {
      SCOPED_TRACE(fmt::format("{} {}", forwarders, life / 1ms));
      DepositStage stage(3, forwarders);
      stage.lost_host().power_off();
      stage.run_for(3s);
      for (int crash = 0; crash < 3; ++crash) stage.crash_running_forwarders(life);
      stage.run_for(3s);
      stage.expect_recovered();
    }
  }
}

// Its heirs copy from the other sites, and never read the deposits that they have taken on.
TEST(Deposits, AreWithdrawnByTheirHeirsWhenTheHostReturns) {
  Plan plan = DepositStage::plan(3, 1, 40ms);
  plan.kind = Kind::kMixed;  // Its outages may be long enough to end connections.
  DepositStage stage(plan);
  stage.lost_host().freeze();
  stage.run_for(2s);
  for (ForwarderProcess& process : stage.fleet.forwarders) {
    stage.restart(process);
    stage.run_for(2s);
  }
  stage.lost_host().thaw();
  for (Host& host : stage.fleet.hosts) host.set_backend(0, 100, /*draining=*/host.node().site != kLost);
  stage.run_for(2s);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);

  // The deposits lack those connections, and must speak for the host no more.
  const NodeId lost = stage.lost_host().node().id;
  stage.lost_host().power_off();
  stage.crash_running_forwarders();
  for (const ForwarderProcess& process : stage.fleet.forwarders)
    EXPECT_EQ(process.forwarder()->status().awaited_hosts, std::vector{lost});
}

// Some crash before they can answer, and etcd seats them all the same.
size_t refused_after_crashes_at_registration(bool ledgers) {
  Plan plan = DepositStage::plan(3, 3, 40ms);
  plan.ledgers = ledgers;
  size_t refused = 0;
  for (const Duration life : {10ms, 15ms, 20ms, 25ms, 30ms, 40ms}) {
    DepositStage stage(plan);
    stage.lost_host().power_off();
    stage.run_for(3s);
    for (int crash = 0; crash < 3; ++crash) stage.crash_running_forwarders(life);
    stage.run_for(3s);
    refused += stage.newcomers_refused();
  }
  return refused;
}

TEST(Ledgers, OutlastHoldersThatCrashAsTheyRegister) {
  EXPECT_EQ(refused_after_crashes_at_registration(/*ledgers=*/true), 0U);
}

TEST(KnownIssueDeposits, OutlastHoldersWithNoLedgerThatCrashAsTheyRegister) {
  const size_t refused = refused_after_crashes_at_registration(/*ledgers=*/false);
  expect_known_issue("refused while a rebuild waits",
                     [&] { EXPECT_EQ(refused, 0U) << "refused while a rebuild waits"; });
}

}  // namespace
}  // namespace ff::lab::sim
