// New connections are answered in time while table messages lag, and an ICMP error ends only the flow that it
// is meant for.
#include <gtest/gtest.h>

#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

enum class Pace : uint8_t { kBusy, kSparse };

struct AnswerStage : Stage {
  AnswerStage(Protocol protocol, Pace pace, Duration one_way = 20ms, size_t forwarders = 1)
      : Stage(plan(protocol, pace, one_way, forwarders)) {}
  explicit AnswerStage(Plan given) : Stage(std::move(given)) {}

  static Plan plan(Protocol protocol, Pace pace, Duration one_way, size_t forwarders) {
    Plan plan = plan_with(std::vector<size_t>(4, forwarders), one_way);
    plan.kind = Kind::kCut;
    plan.traffic.udp = protocol == Protocol::kUdp ? 1 : 0;
    plan.traffic.retransmit = pace == Pace::kBusy ? std::optional<Duration>(100ms) : std::nullopt;
    plan.traffic.hurries_syn = pace == Pace::kBusy;
    plan.traffic.longest_life = 1h;
    return plan;
  }

  void send_everyone_to(SiteId to) {
    for (SiteId site = 0; site < 4; ++site) router.shift(site, to);
  }
  void set_split(int cuts) {
    for (const SiteId near : {0, 1}) {
      for (const SiteId far : {2, 3})
        world.network.link(near, far).cuts = world.network.link(far, near).cuts = cuts;
    }
  }
  // Each ended connection's client comes back on the same tuple, until `duration` is over.
  void reconnect_for(Duration duration) {
    const std::deque<Connection>& connections = world.history.connections();
    for (const Time end = world.now() + duration; world.now() < end; run_for(5ms)) {
      const size_t count = connections.size();
      came_back.resize(count);
      for (size_t index = 0; index < count; ++index) {
        if (!connections[index].ended || came_back[index]) continue;
        came_back[index] = true;
        players.reconnect(connections[index]);
      }
    }
  }
  template <typename Test>
  ptrdiff_t count(Test test) {
    return std::ranges::count_if(world.history.connections(), test);
  }
  ptrdiff_t answered_late() {
    return count([&](const Connection& connection) {
      return connection.established.value_or(connection.ended.value_or(world.now())) - connection.first_sent >
             2s;
    });
  }
  ptrdiff_t refused() {
    return count(
        [](const Connection& connection) { return connection.ended && connection.end == End::kRefused; });
  }

  std::vector<bool> came_back;
};

// Of three sites one is dark, so no round wins while another's forwarder restarts.
TEST(Answers, ASynThatAFailureHoldsUpIsLeftForItsRepeat) {
  Plan plan = plan_with({2, 1, 1});
  plan.traffic = {.longest_life = 1h};
  Stage stage(plan);
  stage.darken(2);
  stage.run_for(5s);
  stage.forwarder(0, 0).crash();
  stage.world.timeline.after(300ms, [&] { stage.forwarder(0, 0).restart(); });
  for (int count = 0; count < 100; ++count) {
    stage.players.connect_newcomers(1);
    stage.run_for(5ms);
  }
  stage.run_for(2s);
  for (const Connection& connection : stage.world.history.connections()) {
    ASSERT_TRUE(connection.established) << connection.name();
    const Duration setup = *connection.established - connection.first_sent;
    EXPECT_LT(setup % 1s, 350ms) << connection.name();
    EXPECT_LT(setup, 2s) << connection.name();
  }
}

TEST(Answers, ASparseUdpClientNeedNotSendAgainToBeRefused) {
  AnswerStage stage(Protocol::kUdp, Pace::kSparse, 80ms);
  stage.world.plan.convergence = 5s;
  stage.lag(0, Channel::kTable, 3s);
  stage.lose_what_is_passed_on(0);
  stage.players.connect_newcomers(200);
  stage.run_for(3s);
  EXPECT_EQ(stage.answered_late(), 0);
  EXPECT_GT(stage.refused(), 20);
}

TEST(Answers, TheEndOfASplitDoesNotBeginTheWaitAgain) {
  AnswerStage stage(Protocol::kUdp, Pace::kSparse);
  stage.world.plan.convergence = 5s;
  stage.set_split(1);
  stage.lag(0, Channel::kTable, 3s);
  stage.run_for(1s);
  stage.players.connect_newcomers(96);
  stage.run_for(800ms);
  stage.set_split(0);
  stage.run_for(3s);
  EXPECT_EQ(stage.answered_late(), 0);
  EXPECT_GT(stage.refused(), 20);
}

TEST(Answers, AHeldUpSiteDoesNotRefuseAFlowThatOpensElsewhere) {
  for (Duration moved_after = 800ms; moved_after <= 1200ms; moved_after += 100ms) {
    AnswerStage stage(Protocol::kUdp, Pace::kBusy, 60ms);
    stage.world.plan.convergence = 5s;
    stage.lag(0, Channel::kTable, 3s);
    stage.players.connect_newcomers(96);
    stage.run_for(moved_after);
    stage.router.shift(0, 1);
    stage.run_for(2s);
    EXPECT_EQ(stage.count(&Connection::reset_by_fabric), 0) << moved_after / 1ms;
    EXPECT_EQ(stage.answered_late(), 0) << moved_after / 1ms;
  }
}

// The split takes the routes of some of the flows, but not their votes.
TEST(Answers, NorOneThatOpenedThereJustBeforeASplit) {
  AnswerStage stage(Protocol::kUdp, Pace::kBusy);
  stage.world.plan.convergence = 5s;
  stage.lag(0, Channel::kTable, 3s);
  stage.send_everyone_to(0);
  stage.players.connect_newcomers(96);
  stage.run_for(700ms);
  stage.send_everyone_to(2);
  stage.run_for(120ms);
  stage.set_split(1);
  stage.run_for(400ms);
  stage.send_everyone_to(0);
  stage.run_for(580ms);
  EXPECT_GT(stage.count([](const Connection& connection) { return connection.established.has_value(); }), 20);
  EXPECT_EQ(stage.count(&Connection::reset_by_fabric), 0);
}

TEST(Answers, NoServerIsHandedAnAttemptThatIsRefused) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    for (Duration lag = 600ms; lag <= 800ms; lag += 50ms) {
      AnswerStage stage(protocol, Pace::kSparse, 60ms);
      stage.world.plan.convergence = 5s;
      stage.lag(0, Channel::kTable, lag);
      stage.players.connect_newcomers(48);
      stage.run_for(1050ms);
      const auto in_vain = [](const Connection& connection) {
        return connection.server != nullptr && connection.end == End::kRefused;
      };
      EXPECT_EQ(stage.count(in_vain), 0) << lag / 1ms;
    }
  }
}

TEST(Answers, PacketsThatWaitedAcrossASplitDoNotEndTheTuplesNextFlow) {
  AnswerStage stage(Protocol::kUdp, Pace::kBusy, 60ms);
  stage.connect();
  stage.send_everyone_to(3);
  stage.set_split(1);
  stage.run_for(1600ms);
  for (SiteId site = 0; site < 4; ++site) stage.router.shift(site, site);
  const Time moved_back = stage.world.now();
  EXPECT_EQ(stage.reset(), 0);
  stage.players.close_all();
  stage.reconnect_for(1s);
  const auto is_next = [&](const Connection& connection) {
    return connection.first_sent >= moved_back && connection.established;
  };
  EXPECT_GT(stage.count(is_next), 5);
  EXPECT_EQ(stage.count([&](const Connection& connection) {
    return is_next(connection) && connection.reset_by_fabric;
  }),
            0);
}

TEST(Answers, ASparseUdpFlowGetsThroughWhenTheSplitEnds) {
  AnswerStage stage(Protocol::kUdp, Pace::kSparse, 80ms);
  stage.players.connect_newcomers(400);
  stage.run_for(1s);
  stage.players.close_all();
  stage.run_for(200ms);
  stage.set_split(1);
  stage.run_for(100ms);
  stage.reconnect_for(5ms);
  stage.run_for(1150ms);
  stage.set_split(0);
  stage.run_for(2s);
  EXPECT_EQ(stage.answered_late(), 0);
}

TEST(Answers, ASynThatWaitedForADeadForwarderDoesNotWaitAWholeDeadlineMore) {
  AnswerStage stage(Protocol::kTcp, Pace::kBusy, 45ms);
  stage.world.plan.convergence = 330ms;
  for (const SiteId site : {0, 1}) stage.lag(site, Channel::kTable, 500ms);
  stage.players.connect_newcomers(48);
  stage.run_for(480ms);
  stage.kill_every_forwarder(340ms);
  stage.run_for(3s);
  EXPECT_EQ(stage.answered_late(), 0);
  EXPECT_GT(stage.refused(), 5);
}

TEST(Answers, ASynThatDiesWithAllForwardersIsAnsweredThoughItsResendIsLost) {
  AnswerStage stage(Protocol::kTcp, Pace::kSparse);
  stage.world.plan.convergence = 500ms;
  stage.lag(0, Channel::kTable, 700ms);
  stage.players.connect_newcomers(96);
  stage.run_for(600ms);
  stage.kill_every_forwarder(500ms);
  stage.run_for(4s);
  EXPECT_EQ(stage.answered_late(), 0);
  EXPECT_GT(stage.refused(), 5);
}

// Routes that are fetched before any seat once made the table look full.
TEST(Answers, RestartedForwardersTurnNobodyAway) {
  AnswerStage stage(Protocol::kTcp, Pace::kSparse, 60ms);
  stage.connect();
  for (ForwarderProcess& forwarder : stage.fleet.forwarders) forwarder.crash();
  for (ForwarderProcess& forwarder : stage.fleet.forwarders) forwarder.restart();
  for (int step = 0; step < 40; ++step) {
    stage.players.connect_newcomers(4);
    stage.run_for(50ms);
  }
  EXPECT_EQ(stage.fleet.counters()[Counter::kDeferredSyns] + stage.fleet.counters()[Counter::kRefusedBusy],
            0U);
}

TEST(Answers, ASiteThatStopsGrantingGetsNoNewTuplesBeforeItIsSuspect) {
  AnswerStage stage(Protocol::kTcp, Pace::kSparse);
  stage.send_everyone_to(1);
  const auto connect_for = [&](Duration duration) {
    for (const Time end = stage.world.now() + duration; stage.world.now() < end; stage.run_for(5ms))
      stage.players.connect_newcomers(2);
  };
  connect_for(300ms);
  for (Process* process : stage.fleet.processes_of(0)) process->crash();
  connect_for(100ms);
  const Time noticed = stage.world.now();
  connect_for(200ms);
  stage.run_for(2s);
  EXPECT_GT(stage.refused(), 5);
  EXPECT_EQ(stage.count([&](const Connection& connection) {
    return connection.first_sent >= noticed && !connection.established;
  }),
            0);
}

// A connecting client answers a probe with a RST, which closes its NAT's mapping.
TEST(Answers, AHeldUpSiteAnswersInTimeAndProbesNoConnectingClient) {
  AnswerStage stage(Protocol::kTcp, Pace::kSparse);
  stage.lag(0, Channel::kTable, 3s);
  stage.players.connect_newcomers(24);  // Their slow rounds make the site lower its route.
  stage.run_for(200ms);
  stage.players.connect_newcomers(96);
  stage.run_for(2100ms);
  EXPECT_GT(stage.refused(), 5);
  EXPECT_EQ(stage.answered_late(), 0);
  EXPECT_EQ(stage.fleet.counters()[Counter::kProbeStranded], 0U);
}

// Each half of a split votes for a host of its own, so that no host can win when the split ends.
TEST(Answers, ATieEndsAlthoughItsClientKeepsTrying) {
  AnswerStage stage(Protocol::kTcp, Pace::kBusy, 20ms, 3);
  stage.set_split(1);
  stage.run_for(500ms);
  stage.send_everyone_to(0);
  stage.players.connect_newcomers(48);
  stage.run_for(150ms);
  stage.send_everyone_to(2);
  stage.run_for(850ms);
  stage.set_split(0);
  const Time released = stage.world.now() + 2s;  // The floor lag.
  stage.reconnect_for(5s);
  EXPECT_EQ(stage.refused(), 48);  // Only in the split.
  EXPECT_EQ(stage.count([&](const Connection& connection) {
    return connection.first_sent > released && connection.ended && connection.end == End::kRefused;
  }),
            0);
}

TEST(Answers, QuickResendsDoNotPutOffTheRefusalAtAVerdict) {
  AnswerStage stage(Protocol::kTcp, Pace::kBusy);
  stage.send_everyone_to(1);
  stage.darken(0);
  stage.players.connect_newcomers(48);
  stage.run_for(1s);
  const ptrdiff_t tied_to_the_dead = stage.refused();
  ASSERT_GT(tied_to_the_dead, 5);
  stage.reconnect_for(5ms);
  stage.run_for(500ms);
  EXPECT_EQ(stage.refused(), 2 * tied_to_the_dead);
}

// The word that settles a debt may be lost.
TEST(Answers, ABackstopRefusesNobodyWhileTheIngressLives) {
  AnswerStage stage(Protocol::kTcp, Pace::kSparse);
  stage.send_everyone_to(0);
  stage.lag(0, Channel::kTable, 150ms);
  stage.players.connect_newcomers(48);
  stage.run_for(140ms);
  stage.lag(0, Channel::kTunnel, 900ms);
  stage.run_for(2s);
  EXPECT_EQ(stage.fleet.counters()[Counter::kRefusedBackstop], 0U);
}

TEST(Answers, InACalmAWonRoundIsNotWastedForWantOfTime) {
  AnswerStage stage(Protocol::kTcp, Pace::kSparse, 150ms);
  stage.run_for(2s);
  stage.lag(0, Channel::kTable, 300ms);
  stage.players.connect_newcomers(96);
  stage.run_for(2s);
  EXPECT_EQ(stage.refused(), 0);
  EXPECT_EQ(stage.answered_late(), 0);
}

TEST(Answers, NorAtAForwarderThatHasJustComeBackAlone) {
  AnswerStage stage(Protocol::kTcp, Pace::kSparse, 150ms);
  stage.forwarder(0, 0).crash();
  stage.run_for(4s);
  stage.forwarder(0, 0).restart();
  stage.run_for(1500ms);
  stage.lag(0, Channel::kTable, 300ms);
  stage.players.connect_newcomers(96);
  stage.run_for(2s);
  EXPECT_EQ(stage.refused(), 0);
}

// The server still has a socket, and turns the first SYN down. The second comes before the host's answer.
TEST(Answers, ASynsCopyIsNotDroppedWhileALateOpeningAwaitsItsHost) {
  AnswerStage stage(Protocol::kTcp, Pace::kSparse, 150ms);
  for (Host& host : stage.fleet.hosts) host.set_backend(0, host.node().site == 0 ? 0 : 100, false);
  stage.run_for(1s);
  const std::vector<Client*> clients = stage.players.connect_newcomers(96, std::nullopt);
  stage.run_for(3s);
  for (Client* client : clients) client->leave(End::kVanished);
  stage.lag(0, Channel::kTable, 300ms);
  for (SiteId site = 1; site < 4; ++site) stage.lag(site, Channel::kTunnel, 45ms);
  for (Client* client : clients) {
    if (client->connection().nearest_site == 0) stage.players.reconnect(client->connection());
  }
  stage.run_for(800ms);
  stage.lag(0, Channel::kTable, 0ms);
  stage.run_for(3s);
  const std::deque<Connection>& all = stage.world.history.connections();
  ASSERT_GT(all.size(), clients.size() + 10);
  for (const Connection& connection : all) {
    // The SYN that is sent after a second would need another 450 ms.
    EXPECT_LT(connection.established.value_or(stage.world.now()) - connection.first_sent,
              1400ms + 4 * connection.access_delay);
  }
}

TEST(Answers, AUdpFlowThatBeginsAsASplitEndsIsNotRefused) {
  for (const Duration one_way : {20ms, 50ms, 100ms}) {
    Plan plan = AnswerStage::plan(Protocol::kUdp, Pace::kSparse, one_way, 1);
    for (SiteId site = 0; site < 4; ++site) plan.sites[site].delay_to[site ^ 1] = 4ms;
    AnswerStage stage(plan);
    stage.set_split(1);
    stage.run_for(3s);
    stage.set_split(0);
    stage.players.connect_newcomers(48);
    stage.run_for(2s);
    EXPECT_EQ(stage.refused(), 0) << one_way / 1ms;
    EXPECT_EQ(stage.answered_late(), 0);
  }
}

TEST(Answers, NobodyIsRefusedJustAfterAPause) {
  for (const Duration length : {900ms, 1500ms, 3500ms}) {
    for (Duration after = 0ms; after <= 300ms; after += 50ms) {
      AnswerStage stage(Protocol::kTcp, Pace::kSparse, 75ms);
      stage.connect();
      stage.world.plan.convergence = 20ms;
      stage.pause({&stage.forwarder(2, 0)}, length);
      stage.run_for(after);
      stage.players.connect_newcomers(96);
      stage.run_for(3s);
      EXPECT_EQ(stage.refused(), 0) << length / 1ms << " " << after / 1ms;
    }
  }
}

}  // namespace
}  // namespace ff::lab::sim
