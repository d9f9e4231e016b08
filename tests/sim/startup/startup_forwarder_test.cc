// Forwarders restart while etcd can register none of them, and they cannot resume.
#include <gtest/gtest.h>

#include "lab/sim/plan.h"
#include "tests/known_issue.h"
#include "tests/sim/mending.h"
#include "tests/sim/steered.h"
#include "tests/sim/unanswered.h"

namespace ff::lab::sim {
namespace {

// The router does not notice a short restart, and goes on sending to the new process.
class Unregistered : public testing::Test {
 protected:
  static Plan plan() {
    Plan plan = plan_with(std::vector<size_t>(6, 2));
    plan.convergence = 700ms;
    plan.saves_etcd = false;
    return plan;
  }

  Unregistered() {
    stage_.players.connect_newcomers(96, 50ms);
    stage_.run_for(2s);
  }

  Duration worst_delay() const {
    Duration worst{};
    for (const Connection& connection : stage_.world.history.connections()) {
      for (const Stream& stream : connection.streams) worst = std::max(worst, stream.worst_delay);
    }
    return worst;
  }

  Stage stage_{plan()};
};

TEST_F(Unregistered, OnePassesItsPacketsOnWhileEtcdIsDown) {
  stage_.world.etcd.stop();
  stage_.restart(stage_.forwarder(0, 0));
  EXPECT_LT(worst_delay(), 500ms);
  stage_.expect_all_go_on();
}

TEST_F(Unregistered, AllForwardByTheAgentsRoutesWhileEtcdHasNoLeader) {
  stage_.world.etcd.lose_leader();
  stage_.kill_every_forwarder(0ms);
  stage_.run_for(40s);
  stage_.world.etcd.elect();
  stage_.progress.require_ready();
  stage_.expect_all_go_on();
  EXPECT_LT(worst_delay(), 1s);
}

TEST_F(Unregistered, AllForwardByTheAgentsRoutesWhileNoMemberOfEtcdRuns) {
  stage_.world.etcd.stop();
  stage_.kill_every_forwarder(0ms);
  stage_.run_for(20s);
  stage_.world.plan.traffic.udp = 0;
  const std::vector<Client*> newcomers = stage_.players.connect_newcomers(48);
  stage_.run_for(2s);
  for (Client* client : newcomers)
    EXPECT_EQ(client->connection().end, End::kRefused) << client->connection().name();
  stage_.world.etcd.start();
  stage_.progress.require_ready();
  stage_.progress.require_open_connections_work();
  EXPECT_EQ(stage_.reset(), 0);
  EXPECT_LT(worst_delay(), 1s);
}

// A host's heartbeats give only the address that works in its own site. It falls silent before the other
// sites have heard of it, and the network throws if one of them is told to use that address.
TEST(NoEtcd, ADetourToAHostThatOnlyItsHeartbeatsHaveNamedUsesNoLocalAddress) {
  for (Duration silent_after = 100ms; silent_after <= 500ms; silent_after += 100ms) {
    Stage stage(plan_with({1, 1, 1}));
    stage.world.plan.saves_etcd = false;
    stage.players.connect_newcomers(48, 50ms);
    stage.run_for(1s);
    stage.world.etcd.stop();
    Process& host = *stage.hosts_of(0).front();
    for (const SiteId far : {1, 2})
      stage.world.network.break_path(host.node(), stage.forwarder(far, 0).node(), 1h);
    stage.kill_every_forwarder(0ms);
    stage.run_for(silent_after);
    host.pause();
    EXPECT_NO_THROW(stage.run_for(3s)) << silent_after / 1ms;
  }
}

struct WithoutEtcd : Stage {
  WithoutEtcd() : Stage(plan()) {}

  static Plan plan() {
    Plan plan = plan_with({1, 1, 1});
    plan.traffic.udp = 1;
    plan.saves_etcd = false;
    return plan;
  }
  std::vector<Client*> connect_after_killing_every_forwarder() {
    world.etcd.stop();
    kill_every_forwarder(0ms);
    run_for(5s);
    std::vector<Client*> newcomers = players.connect_newcomers(16);
    run_for(2s);
    return newcomers;
  }
  static void expect_answers(const std::vector<Client*>& newcomers) {
    for (Client* client : newcomers) {
      const Connection& one = client->connection();
      EXPECT_TRUE(one.established || one.ended) << one.name() << " is unanswered";
    }
  }
};

TEST(NoEtcd, ANewUdpFlowIsAnsweredThoughEveryForwarderIsKilled) {
  WithoutEtcd stage;
  WithoutEtcd::expect_answers(stage.connect_after_killing_every_forwarder());
  stage.world.etcd.start();
  stage.run_for(1s);
  stage.progress.require_ready();
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

// Its members are back, but they must choose a leader before any forwarder can register.
TEST(KnownIssueNoEtcd, NobodyIsRefusedTwoSecondsAfterItsMembersAreBack) {
  WithoutEtcd stage;
  stage.world.plan.traffic.udp = 0.5;
  stage.world.etcd.stop();
  stage.kill_every_forwarder(200ms);
  stage.run_for(800ms);
  stage.world.etcd.start();
  stage.world.etcd.lose_leader();
  stage.world.timeline.after(3s, [&] { stage.world.etcd.elect(); });
  stage.run_for(2100ms);
  const size_t refused = stage.newcomers_refused();
  expect_known_issue("refused in a calm", [&] { EXPECT_EQ(refused, 0U) << "refused in a calm"; });
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

void expect_late_answers(WithoutEtcd& stage) {
  stage.world.etcd.stop();
  stage.kill_every_forwarder(200ms);
  const std::vector<Client*> newcomers = stage.players.connect_newcomers(16);
  stage.run_for(2s);
  expect_known_issue("is unanswered", [&] { WithoutEtcd::expect_answers(newcomers); });
  stage.run_for(4s);
  WithoutEtcd::expect_answers(newcomers);
}

TEST(KnownIssueNoEtcd, AFarClientsSynIsRefusedInTime) {
  WithoutEtcd stage;
  stage.world.plan.traffic.udp = 0;
  auto send = std::move(stage.world.send_to_player);
  stage.world.send_to_player = [&](SiteId site, Bytes packet) {
    stage.world.timeline.after(150ms, [&send, site, copy = copy_of(packet)] { send(site, copy); });
  };
  expect_late_answers(stage);
}

TEST(NoEtcd, SoItIsAfterHandovers) {
  WithoutEtcd stage;
  for (ForwarderProcess& forwarder : stage.fleet.forwarders) forwarder.hand_over();
  stage.run_for(1s);
  for (Host& host : stage.fleet.hosts) host.hand_over();
  stage.run_for(1s);
  for (Host& host : stage.fleet.hosts) stage.restart(host);
  for (Host& host : stage.fleet.hosts) host.hand_over();
  WithoutEtcd::expect_answers(stage.connect_after_killing_every_forwarder());
}

// The host that is never heard may have the flow, and no forwarder can give it a verdict.
TEST(NoEtcd, ANewUdpFlowWaitsBesideASilentHostUntilEtcdIsBack) {
  WithoutEtcd stage;
  stage.fleet.hosts.back().power_off();
  const std::vector<Client*> newcomers = stage.connect_after_killing_every_forwarder();
  for (const Client* client : newcomers) EXPECT_FALSE(client->connection().ended);
  stage.world.etcd.start();
  stage.run_for(4s);
  WithoutEtcd::expect_answers(newcomers);
}

// The other sites reach the host, but a startup forwarder knows no way round.
TEST(NoEtcd, AUdpFlowBehindACutLinkGetsNoErrorAndGoesOn) {
  Steered stage(punctual_plan({1, 1, 1}, /*udp=*/1, 100ms, Kind::kMixed));
  stage.world.plan.saves_etcd = false;
  stage.place_in(0);
  stage.stay_at(2, {});
  stage.connect();
  stage.world.etcd.stop();
  stage.cut(0, 2);
  stage.kill_every_forwarder(0ms);
  stage.run_for(6s);
  EXPECT_EQ(udp_flows_that_go_on(stage), 48);
}

TEST(NoEtcd, OnlyTheSilentHostsUdpFlowsEndOnceEtcdIsBack) {
  Plan plan = WithoutEtcd::plan();
  plan.traffic.longest_life = 1h;
  plan.traffic.retransmit = 100ms;
  plan.traffic.punctual = true;
  Stage stage(plan);
  const std::vector<Client*> clients = stage.players.connect_newcomers(48, 100ms);
  stage.run_for(1s);
  stage.world.etcd.stop();
  stage.hosts_of(2).front()->power_off();
  stage.kill_every_forwarder(0ms);
  stage.run_for(3s);
  stage.pause({stage.hosts_of(1).front()}, 900ms);
  EXPECT_EQ(stage.reset(), 0);
  stage.world.etcd.start();
  stage.run_for(4s);
  for (Client* client : clients)
    EXPECT_EQ(client->connection().reset_by_fabric, client->connection().server->site == 2);
}

struct UdpStage : Stage {
  // A UDP client writes `gap` apart.
  explicit UdpStage(Duration gap) : Stage(plan(gap)) {}

  static Plan plan(Duration gap) {
    Plan plan = plan_with({4, 2, 2, 1, 1});
    plan.traffic.udp = 1;
    plan.traffic.retransmit = gap;
    plan.traffic.punctual = true;
    plan.traffic.longest_life = 1h;
    plan.saves_etcd = false;
    return plan;
  }

  void kill_every_forwarder_in_an_election(Duration lasting) {
    world.etcd.lose_leader();
    world.timeline.after(lasting, [this] { world.etcd.elect(); });
    kill_every_forwarder(50ms);
  }
  void keep_connecting(Duration span) {
    for (Duration passed{}; passed < span; passed += 50ms) {
      players.connect_newcomers(2);
      run_for(50ms);
    }
  }
  Duration slowest_answer() const {
    Duration slowest{};
    for (const Connection& connection : world.history.connections()) {
      const Time answered = connection.established.value_or(connection.ended.value_or(world.now()));
      slowest = std::max(slowest, answered - connection.first_sent);
    }
    return slowest;
  }
};

TEST(Election, ANewUdpFlowIsAnsweredInTimeThoughEveryForwarderIsKilled) {
  for (const Duration gap : {1000ms, 50ms}) {
    for (const Duration election : {1500ms, 5000ms}) {
      UdpStage stage(gap);
      stage.connect();
      stage.keep_connecting(300ms);
      stage.players.connect_newcomers(16);  // The kill swallows their first try.
      stage.kill_every_forwarder_in_an_election(election);
      stage.keep_connecting(election + 500ms);
      stage.run_for(2s);
      EXPECT_LT(stage.slowest_answer(), 2s) << gap / 1ms << " " << election / 1ms;
      EXPECT_EQ(stage.reset(), 0);
    }
  }
}

TEST(Election, AStartupForwarderSparesTheFlowsOfASilentHost) {
  UdpStage stage(50ms);
  stage.connect();
  stage.kill_every_forwarder_in_an_election(1h);
  stage.pause({&stage.fleet.hosts.back()}, 1500ms);
  stage.run_for(1s);
  EXPECT_EQ(stage.reset(), 0);
}

TEST(Election, AStartupForwarderSparesTheFlowsOfAHostThatItsMembershipLacks) {
  UdpStage stage(50ms);
  stage.world.etcd.add_lag(0, 1h);
  stage.fleet.add_host(1);
  stage.run_for(1s);
  stage.connect();
  ASSERT_GT(stage.fleet.hosts.back().agent()->status().holds, 0U);
  for (SiteId site = 1; site < stage.world.plan.sites.size(); ++site) stage.router.shift(site, 0);
  stage.kill_every_forwarder_in_an_election(1h);
  stage.run_for(3s);
  EXPECT_EQ(stage.reset(), 0);
}

// Its own forwarders stay startup forwarders, and its host knows the other sites' only by their old ids.
TEST(Restarts, ALaggingSitesHostIsNotTakenForDeadWhenEveryForwarderIsKilled) {
  for (Duration later = 0ms; later < 1s; later += 100ms) {
    UdpStage stage(1s);
    stage.connect();
    stage.world.etcd.add_lag(1, 3s);
    stage.run_for(later);
    stage.kill_every_forwarder(50ms);
    stage.run_for(4s);
    EXPECT_EQ(stage.reset(), 0) << later / 1ms;
  }
}

// No monitor is left to tell the host that the link is whole again, so it goes on answering through site 1.
// Half of the packets come to a forwarder that must ask it for their route.
TEST(NoEtcd, AHostsAnswersGoRoundThroughAStartupForwarder) {
  Plan plan = punctual_plan({2, 1, 1}, /*udp=*/0, 100ms, Kind::kMixed);
  plan.saves_etcd = false;
  Steered stage(plan);
  stage.place_in(2);
  stage.stay_at(0, {});
  stage.connect();
  stage.world.etcd.stop();
  stage.cut(0, 2);
  stage.run_for(2s);
  stage.kill_every_forwarder(0ms);
  stage.world.network.link(0, 2).cuts = stage.world.network.link(2, 0).cuts = 0;
  stage.run_for(8s);
  EXPECT_EQ(stage.reset(), 0);
  EXPECT_EQ(unanswered(stage), 0);
}

}  // namespace
}  // namespace ff::lab::sim
