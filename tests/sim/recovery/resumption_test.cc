// Rule 14: a forwarder that cannot register goes on under its last id, if it has all that it had promised.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/known_issue.h"
#include "tests/sim/steered.h"
#include "tests/sim/unanswered.h"

namespace ff::lab::sim {
namespace {

struct Resuming : Steered {
  explicit Resuming(const std::vector<size_t>& forwarders = {1, 1, 1}, uint64_t seed = 1)
      : Steered(punctual_plan(forwarders, /*udp=*/0.3, 100ms, Kind::kMixed), seed) {
    players.connect_newcomers(24, 1s);
    players.connect_newcomers(24, std::nullopt);
    run_for(3s);
  }

  void restart_all() {
    kill_every_forwarder(0ms);
    run_for(kResumeAfter + 1s);
  }
  // All but the last two.
  void pause_hosts_in_turn() {
    for (size_t index = 0; index + 2 < fleet.hosts.size(); ++index) {
      fleet.hosts[index].pause();
      run_for(400ms);
    }
  }
  void wake_hosts() {
    for (size_t index = 0; index + 2 < fleet.hosts.size(); ++index) fleet.hosts[index].resume();
  }
  size_t resumed() const {
    return static_cast<size_t>(std::ranges::count_if(fleet.forwarders, &Process::running));
  }
  ForwarderProcess& first() { return fleet.forwarders.front(); }
  ptrdiff_t open_at(const Host& host) const {
    return std::ranges::count_if(world.history.connections(), [&](const Connection& one) {
      return !one.ended && one.server != nullptr && &fleet.hosts[one.server->host] == &host;
    });
  }
};

TEST(Resumption, NewPlayersGetInThoughEveryForwarderRestartsAgainAndAgain) {
  Resuming stage({2, 1, 1});
  stage.world.etcd.stop();
  for (int round = 0; round < 4; ++round) {
    stage.restart_all();
    EXPECT_EQ(stage.newcomers_turned_away(), 0U) << round;
  }
  EXPECT_EQ(unanswered(stage), 0);
  EXPECT_EQ(stage.reset(), 0);
}

TEST(Resumption, PlayersOutlastALongOutageAndItsEndChangesNothing) {
  Resuming stage;
  const Revision before = stage.world.etcd.latest().revision;
  stage.world.etcd.stop();
  stage.restart_all();
  stage.restart(stage.fleet.hosts.front());
  stage.run_for(kFenceAfter + 30s);
  stage.world.etcd.start();
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  EXPECT_EQ(stage.reset(), 0);
  EXPECT_EQ(stage.world.etcd.latest().revision, before);
}

TEST(Resumption, ADeadHostsClientsAreAllToldInTime) {
  for (const bool dies_first : {false, true}) {
    Resuming stage;
    Host& host = stage.fleet.hosts.back();
    ASSERT_GT(stage.open_at(host), 0);
    stage.world.etcd.stop();
    if (dies_first) host.power_off();
    stage.restart_all();
    if (!dies_first) host.power_off();
    stage.run_for(kAnswerDue);
    EXPECT_EQ(stage.open_at(host), 0) << dies_first;
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  }
}

TEST(Resumption, WorksBesideADarkSite) {
  Resuming stage;
  stage.world.etcd.stop();
  stage.darken(2);
  stage.stay_at(0, 3s);
  stage.restart(stage.first());
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

TEST(Resumption, WorksAfterAnOrderlyStopWhichDepositsEveryVote) {
  Resuming stage;
  stage.world.etcd.stop();
  for (ForwarderProcess& forwarder : stage.fleet.forwarders) forwarder.leave();
  stage.run_for(2s);
  stage.restart_all();
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

TEST(Resumption, WorksAfterAHandoverAndAllowsTheNext) {
  Resuming stage;
  for (int round = 0; round < 2; ++round) {
    for (ForwarderProcess& forwarder : stage.fleet.forwarders) forwarder.hand_over();
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
    stage.world.etcd.stop();
    stage.restart_all();
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
    stage.world.etcd.start();
  }
  EXPECT_EQ(stage.reset(), 0);
}

// Had the deposit stood, the seat's next holder would take it for all of the host's votes.
void expect_deposits_withdrawn(bool has_many_keepers) {
  Resuming stage;
  stage.world.etcd.stop();
  Host& host = stage.fleet.hosts.back();
  host.pause();
  stage.run_for(600ms);
  if (has_many_keepers) stage.pause_hosts_in_turn();
  stage.kill_every_forwarder(0ms);
  if (has_many_keepers) stage.wake_hosts();
  host.resume();
  stage.run_for(kResumeAfter + 1s);
  const ptrdiff_t before = stage.open_at(host);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  ASSERT_GT(stage.open_at(host), before);
  stage.world.etcd.start();
  for (Process& forwarder : stage.fleet.forwarders) forwarder.power_off();
  host.freeze();
  for (Process& forwarder : stage.fleet.forwarders) forwarder.power_on();
  stage.run_for(3s);
  EXPECT_EQ(stage.first().forwarder()->status().seats_caught_up, 0U);
}

TEST(Resumption, ADepositOfTheLastProcessIsWithdrawn) { expect_deposits_withdrawn(false); }

TEST(Resumption, SoIsOneWhoseKeeperTheBookmarkHadNoRoomFor) { expect_deposits_withdrawn(true); }

// Each was the keeper of some shards' deposits when it fell silent, and the bookmark has room for two.
TEST(Resumption, WorksThoughManyHostsHadFallenSilentInTurn) {
  Resuming stage;
  stage.world.etcd.stop();
  stage.pause_hosts_in_turn();
  stage.kill_every_forwarder(0ms);
  stage.wake_hosts();
  stage.run_for(kResumeAfter + 2s);
  EXPECT_EQ(stage.resumed(), 3U);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

// The two keepers' deposits name only the first host, but the bookmark does not say so.
TEST(KnownIssueNoEtcd, AResumedForwarderVotesThoughItsKeeperHasDied) {
  Resuming stage;
  stage.world.etcd.stop();
  stage.fleet.hosts.back().power_off();
  stage.run_for(3s);
  for (const SiteId site : {0, 1}) stage.hosts_of(site).front()->power_off();
  stage.run_for(3s);
  ASSERT_EQ(stage.newcomers_turned_away(), 0U);
  stage.restart_all();
  const size_t turned_away = stage.newcomers_turned_away();
  expect_known_issue("turned away", [&] { EXPECT_EQ(turned_away, 0U) << "turned away"; });
}

TEST(Resumption, ExitsAndAffinityGoOn) {
  Plan plan = punctual_plan({1, 1, 1}, /*udp=*/0.3, 100ms, Kind::kMixed);
  plan.settings.exit_sites = SiteSet::only(1);
  plan.settings.services.front().affinity = Affinity::kAddress;
  Steered stage(plan);
  stage.connect();
  stage.world.etcd.stop();
  stage.kill_every_forwarder(0ms);
  stage.run_for(kResumeAfter + 1s);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  EXPECT_EQ(unanswered(stage), 0);
  EXPECT_EQ(stage.reset(), 0);
}

TEST(Resumption, NeedsTheLedger) {
  Resuming stage;
  stage.world.etcd.stop();
  stage.first().power_off();
  stage.first().power_on();
  stage.restart_all();
  EXPECT_FALSE(stage.first().running());
  EXPECT_EQ(stage.resumed(), 2U);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

TEST(Resumption, NeedsTheLastMembership) {
  Resuming stage;
  stage.world.etcd.claim({0, 1}, stage.fleet.hosts.front().node().id);
  stage.run_for(1s);
  stage.world.etcd.stop();
  // Nobody is left to tell them of a later one.
  for (Process& host : stage.fleet.hosts) host.freeze();
  for (ForwarderProcess& forwarder : stage.fleet.forwarders) forwarder.restore_older_copy();
  stage.restart_all();
  EXPECT_EQ(stage.resumed(), 0U);
}

TEST(Resumption, NeedsTheSeatsThatItsPeersHaveToldItOf) {
  Resuming stage;
  stage.first().stall_watch();
  stage.restart(stage.forwarder(1, 0));
  stage.world.etcd.stop();
  stage.first().set_unplugged(true);
  stage.restart(stage.first());
  EXPECT_FALSE(stage.first().running());
}

TEST(Resumption, IsLeftIfTheFabricHasGoneOn) {
  Resuming stage({2, 1, 1});
  stage.first().crash();
  stage.run_for(5s);
  stage.world.etcd.stop();
  stage.first().restart();
  stage.run_for(3s);
  EXPECT_FALSE(stage.first().running());
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

// It hears of nothing newer, since nobody speaks to it.
TEST(Resumption, ARemovedForwarderHarmsNobodyAndEndsOnceEtcdIsBack) {
  Resuming stage({2, 1, 1});
  stage.world.plan.convergence = 100ms;
  const NodeInfo removed = stage.first().node();
  stage.first().crash();
  stage.world.etcd.remove_forwarder(removed);
  stage.run_for(5s);
  stage.world.etcd.stop();
  stage.first().restart();
  stage.run_for(5s);
  ASSERT_TRUE(stage.first().running());
  EXPECT_NE(stage.first().announcement(), Announcement::kPreferred);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  stage.world.etcd.start();
  stage.run_for(3s);
  EXPECT_GT(stage.first().node().id, removed.id);
  EXPECT_EQ(stage.reset(), 0);
}

// Nobody knows any other node until a forwarder speaks, and no host ever speaks to those of site 1.
TEST(Resumption, WorksThoughEveryAgentRestartsTooAndASiteHasNoHostLeft) {
  Resuming stage({4, 4, 1});
  stage.world.plan.convergence = 100ms;
  for (Process* host : stage.hosts_of(1)) host->power_off();
  stage.run_for(3s);
  stage.world.etcd.stop();
  for (Host& host : stage.fleet.hosts) {
    if (host.node().site == 1) continue;
    host.crash();
    host.restart();
  }
  stage.restart_all();
  stage.run_for(2s);
  for (const ForwarderProcess& forwarder : stage.fleet.forwarders)
    EXPECT_EQ(forwarder.announcement(), Announcement::kPreferred) << forwarder.name();
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

// The others have rebooted, so their routes are last resorts too.
TEST(Resumption, ARemovedForwarderDrawsNoPlayersFromStartupForwarders) {
  Resuming stage({2, 1, 1});
  stage.world.plan.convergence = 100ms;
  const NodeInfo removed = stage.first().node();
  stage.first().crash();
  stage.world.etcd.remove_forwarder(removed);
  stage.run_for(5s);
  stage.world.etcd.stop();
  stage.first().restart();
  stage.run_for(5s);
  for (ForwarderProcess& forwarder : stage.fleet.forwarders) {
    if (&forwarder == &stage.first()) continue;
    forwarder.power_off();
    forwarder.power_on();
  }
  stage.run_for(10s);
  EXPECT_EQ(unanswered(stage), 0);
  EXPECT_EQ(stage.reset(), 0);
}

// Each has kept the other's highest numbers, and no third node can tell either where to go on.
TEST(Resumption, TwoWhoseWallClocksHaveSteppedBackHearEachOtherAndRaiseNoStorm) {
  Resuming stage({1, 1, 2});
  stage.world.timeline.limit_events(100'000);
  stage.world.etcd.stop();
  stage.hosts_of(2).front()->power_off();
  stage.set_split(2, true);
  for (const Duration error : {1h, 0h}) {
    for (ForwarderProcess& forwarder : stage.fleet.forwarders) forwarder.set_wall_clock_error(error);
    stage.restart_all();
    ASSERT_EQ(stage.resumed(), 4U);
  }
  const uint64_t dropped = stage.fleet.counters()[Counter::kDatagramReplayed];
  stage.run_for(2s);
  EXPECT_EQ(stage.fleet.counters()[Counter::kDatagramReplayed], dropped);
}

}  // namespace
}  // namespace ff::lab::sim
