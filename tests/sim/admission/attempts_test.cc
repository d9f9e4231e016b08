// A UDP flow that cannot open is refused in time, wherever its packets go, and a flow that lives is not.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/sim/mending.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

constexpr size_t kFlows = 96;

struct AttemptStage : Stage {
  // A client writes at most `gap` apart, and at least a quarter of that.
  AttemptStage(size_t sites, Duration gap, Duration one_way = 20ms) : Stage(plan(sites, gap, one_way)) {}
  using Stage::Stage;

  static Plan plan(size_t sites, Duration gap, Duration one_way) {
    Plan plan = plan_with(std::vector<size_t>(sites, 1), one_way);
    plan.kind = Kind::kCut;
    plan.traffic.udp = 1;
    plan.traffic.retransmit = gap;
    plan.traffic.longest_life = 1h;
    return plan;
  }

  void send_everyone_to(SiteId to) {
    for (SiteId site = 0; site < world.plan.sites.size(); ++site) router.shift(site, to);
  }
  // Each client sends one more packet, which the router takes to `site`.
  void pass_through(SiteId site, const std::vector<Client*>& clients) {
    send_everyone_to(site);
    for (Client* client : clients) client->begin_exchange();
    run_for(1ms);
  }
  void open_only_at(SiteId site) {
    for (Host& host : fleet.hosts) host.set_backend(0, 100, /*draining=*/host.node().site != site);
  }
  void favour(SiteId site) {
    for (Host& host : fleet.hosts)
      host.set_backend(0, host.node().site == site ? 100 : 1, /*draining=*/false);
  }
  // It hears no other site's table messages.
  void deafen(SiteId site) {
    for (SiteId from = 0; from < world.plan.sites.size(); ++from) {
      if (from != site) world.network.link(from, site).lag[static_cast<size_t>(Channel::kTable)] = 5s;
    }
  }
  void split(int cuts = 1) {
    for (const SiteId near : {0, 1}) {
      for (const SiteId far : {2, 3})
        world.network.link(near, far).cuts = world.network.link(far, near).cuts = cuts;
    }
  }
  template <typename Test>
  ptrdiff_t count(Test test) {
    return std::ranges::count_if(world.history.connections(), test);
  }
  ptrdiff_t unanswered() {
    return count([](const Connection& connection) { return !connection.established && !connection.ended; });
  }
  ptrdiff_t open() {
    return count([](const Connection& connection) { return connection.established && !connection.ended; });
  }
};

// The split takes the first round's answers, and leaves votes for hosts beyond it. Site 1 then sees one
// packet of each flow, whether that is a second try or a packet of a flow that opened at the last moment.
TEST(Attempts, ASecondTryAtAnotherSiteWaitsLikeAnOpenFlow) {
  for (const bool opened : {false, true}) {
    AttemptStage stage(4, 1s);
    stage.world.plan.traffic.punctual = true;
    stage.send_everyone_to(0);
    if (opened) {
      stage.open_only_at(2);
      stage.run_for(200ms);
      stage.players.connect_newcomers(8);  // An offer needs a stamp.
      stage.run_for(300ms);
      stage.players.close_all();
    }
    const std::vector<Client*> clients = stage.players.connect_newcomers(kFlows);
    if (opened) stage.run_for(60ms);
    stage.split();
    if (opened) stage.pass_through(2, clients);
    stage.run_for(500ms);
    stage.send_everyone_to(1);
    stage.run_for(600ms);
    if (opened) stage.pass_through(2, clients);
    stage.run_for(1s);
    EXPECT_EQ(stage.reset(), 0);
    EXPECT_GT(opened ? stage.open() : stage.unanswered(), opened ? std::ssize(clients) / 2 : 0) << opened;
    udp_flows_that_go_on(stage);
  }
}

// The first try comes before the split is suspected, so its round leaves the same votes. They may stay at one
// site, near or far from the others.
TEST(Attempts, SoDoesOneWhoseFirstCameEarlyInTheSplit) {
  for (const auto& [one_way, next_site] : {std::pair<Duration, SiteId>(20ms, 1), {20ms, 0}, {80ms, 0}}) {
    for (const Duration begun_after : {80ms, 120ms, 160ms, 210ms}) {
      AttemptStage stage(4, 1s, one_way);
      stage.world.plan.traffic.punctual = true;
      stage.send_everyone_to(0);
      stage.split();
      stage.run_for(begun_after);
      stage.players.connect_newcomers(kFlows);
      stage.run_for(500ms);
      stage.send_everyone_to(next_site);
      stage.run_for(2s);
      const ptrdiff_t waiting = stage.unanswered();
      EXPECT_EQ(udp_flows_that_go_on(stage), waiting);
      EXPECT_LT(waiting, kFlows) << "those with votes for hosts in sight are refused";
    }
  }
}

// The hosts are cut off as the flows are admitted, and may be back just before the refusals are due.
TEST(Attempts, ACutThatEndsAtTheLastMomentCostsNoDeadline) {
  for (Duration length = 1300ms; length <= 1700ms; length += 50ms) {
    AttemptStage stage(3, 1s, 100ms);
    stage.world.plan.traffic.punctual = true;
    stage.send_everyone_to(0);
    stage.favour(2);
    stage.run_for(500ms);
    stage.players.connect_newcomers(kFlows);
    for (const int cuts : {1, 0}) {
      for (const SiteId peer : {0, 1})
        stage.world.network.link(2, peer).cuts = stage.world.network.link(peer, 2).cuts = cuts;
      stage.run_for(cuts > 0 ? length : 2s - length);
    }
    // The others took 100 ms more to reach site 0.
    const auto is_late = [](const Connection& connection) {
      return connection.nearest_site == 0 && !connection.established && !connection.ended;
    };
    EXPECT_EQ(stage.count(is_late), 0) << length / 1ms;
  }
}

// The router gives their second tries to the dead site too.
void die_held_up(AttemptStage& stage, Duration dies_after) {
  stage.world.plan.traffic.punctual = true;
  stage.world.plan.convergence = 10s;
  stage.open_only_at(2);
  stage.run_for(200ms);
  stage.send_everyone_to(0);
  stage.lag(0, Channel::kTable, 5s);
  stage.players.connect_newcomers(kFlows);
  stage.run_for(dies_after);
  stage.darken(0);
}

TEST(Attempts, AHeldUpSiteThatDiesHasPassedItsFlowsOn) {
  AttemptStage stage(4, 1s);
  die_held_up(stage, 400ms);
  stage.run_for(500ms);
  EXPECT_EQ(stage.open(), kFlows);
}

// It dies before it knows that it is held up, so no other site has a packet to answer until the third try.
TEST(KnownIssueDeadlines, AUdpFlowWhoseHeldUpSiteDiesAtOnceIsAnsweredInTime) {
  AttemptStage stage(4, 1s);
  die_held_up(stage, 180ms);
  stage.run_for(900ms);
  stage.send_everyone_to(1);
  stage.run_for(920ms);
  expect_known_issue("had no answer", [&] { EXPECT_EQ(stage.unanswered(), 0) << "flows had no answer"; });
  stage.run_for(300ms);
  EXPECT_EQ(stage.open(), kFlows);
}

// Their first round dies with site 3. The next, at site 0, needs the site that lags and so fails too.
TEST(Attempts, OneWithNoTimeForAnotherRoundIsBarredByItsNextLookup) {
  AttemptStage stage(4, 100ms, 55ms);
  stage.world.plan.traffic.punctual = true;
  stage.world.plan.convergence = 10s;
  stage.open_only_at(0);
  stage.run_for(200ms);
  stage.send_everyone_to(3);
  stage.lag(1, Channel::kTable, 5s);
  stage.lag(2, Channel::kTable, 70ms);
  stage.players.connect_newcomers(kFlows);
  stage.run_for(100ms);
  stage.darken(3);
  stage.run_for(650ms);
  stage.send_everyone_to(0);
  stage.run_for(1250ms);
  EXPECT_EQ(stage.unanswered(), 0);
}

// Its own rounds win too, but so late that they look queued.
TEST(Attempts, ASiteThatKnowsItIsHeldUpPassesItsFlowsOnAtOnce) {
  AttemptStage stage(6, 1s);
  stage.world.plan.traffic.udp = 0.5;
  stage.world.plan.traffic.punctual = true;
  stage.world.plan.convergence = 10s;
  stage.send_everyone_to(0);
  stage.lag(0, Channel::kTable, 450ms);
  stage.players.connect_newcomers(8);
  stage.run_for(1200ms);
  stage.players.connect_newcomers(kFlows);
  stage.run_for(250ms);
  EXPECT_EQ(stage.count([](const Connection& made) { return made.established.has_value(); }), kFlows + 8);
}

// The router is slow, so the second SYNs come here too, some to the other forwarder.
TEST(Attempts, AHeldUpSiteOpensNoSlowHandshake) {
  for (const Duration lag : {450ms, 3000ms}) {
    Plan plan = plan_with({2, 1, 1, 1, 1, 1});
    plan.traffic = {.longest_life = 1h};
    AttemptStage stage(std::move(plan));
    stage.world.plan.convergence = 700ms;
    stage.send_everyone_to(0);
    stage.connect();
    stage.run_for(1s);
    stage.lag(0, Channel::kTable, lag);
    for (int count = 0; count < 200; ++count) {
      stage.players.connect_newcomers(1);
      stage.run_for(5ms);
    }
    stage.run_for(1s);
    for (const Connection& connection : stage.world.history.connections()) {
      ASSERT_TRUE(connection.established) << connection.name();
      const Duration setup = *connection.established - connection.first_sent;
      EXPECT_TRUE(setup < 2s && setup % 1s < 250ms) << connection.name() << " " << setup / 1ms;
    }
  }
}

// The first try dies with its site, and the third site's answers are late.
TEST(Attempts, ASecondTryDoesNotWaitToLearnThatTheHomesLag) {
  AttemptStage stage(4, 1s, 110ms);
  stage.world.plan.traffic.punctual = true;
  stage.open_only_at(2);
  stage.run_for(500ms);
  stage.send_everyone_to(0);
  stage.lag(3, Channel::kTable, 5s);
  stage.players.connect_newcomers(kFlows);
  stage.run_for(30ms);
  stage.darken(0);
  stage.send_everyone_to(1);
  stage.run_for(1970ms);
  const auto is_late = [](const Connection& connection) {
    return connection.nearest_site == 0 && !connection.established && !connection.ended;
  };
  EXPECT_EQ(stage.count(is_late), 0);
}

// No quorum answers in time, and one host cannot start until its site hears of it.
TEST(Attempts, AHostThatHasYetToStartHoldsUpNoRefusal) {
  AttemptStage stage(4, 1s);
  stage.world.plan.traffic.punctual = true;
  stage.darken(3);
  stage.run_for(2s);
  stage.world.etcd.add_lag(1, 5s);
  stage.fleet.add_host(1);
  stage.lag(1, Channel::kTable, 5s);
  stage.send_everyone_to(0);
  stage.players.connect_newcomers(kFlows);
  stage.run_for(1500ms);
  EXPECT_EQ(stage.unanswered(), 0);
}

TEST(Attempts, AFlowThatBeginsAsASplitEndsIsNotRefused) {
  for (Duration begun_after = 0ms; begun_after <= 100ms; begun_after += 20ms) {
    AttemptStage stage(4, 1s);
    stage.split();
    stage.run_for(2s);
    stage.split(/*cuts=*/0);
    stage.run_for(begun_after);
    stage.players.connect_newcomers(kFlows);
    stage.run_for(1s);
    EXPECT_EQ(stage.open(), kFlows) << begun_after / 1ms;
  }
}

// The split takes some hosts' answers to the lagging site's last questions.
TEST(Attempts, AFlowWhoseRoundFailedBeforeASplitKeepsItsDeadline) {
  for (Duration split_after = 975ms; split_after <= 1100ms; split_after += 25ms) {
    AttemptStage stage(4, 6s);
    stage.world.plan.traffic.punctual = true;
    stage.world.plan.convergence = 10s;
    stage.send_everyone_to(0);
    stage.lag(0, Channel::kTable, 5s);
    stage.players.connect_newcomers(kFlows);
    stage.run_for(split_after);
    stage.split();
    stage.run_for(1950ms - split_after);
    EXPECT_EQ(stage.unanswered(), 0) << split_after / 1ms;
  }
}

// A split that comes before the hosts have denied the flow hides whether it is open beyond, with votes that
// site 0 has missed. Returns with the flows' third tries on their way.
std::vector<Client*> hide_hosts_by_a_split(AttemptStage& stage, Duration split_after, bool opened) {
  stage.world.plan.traffic.punctual = true;
  stage.world.plan.convergence = 10s;
  stage.open_only_at(2);
  stage.deafen(0);
  stage.run_for(200ms);
  stage.send_everyone_to(opened ? 2 : 0);
  std::vector<Client*> clients = stage.players.connect_newcomers(kFlows);
  if (opened) {
    stage.run_for(300ms);
    stage.open_only_at(1);  // So that site 0's rounds do not come upon the flows' own host.
    stage.run_for(200ms);
    stage.pass_through(0, clients);
  }
  stage.lag(0, Channel::kTable, 5s);
  stage.lose_what_is_passed_on(0);
  stage.run_for(split_after);
  stage.split();
  stage.run_for(1s - split_after);
  stage.pass_through(0, clients);
  if (opened) stage.pass_through(2, clients);
  stage.run_for(1s);
  stage.pass_through(opened ? 2 : 0, clients);
  return clients;
}

TEST(Attempts, OneWhoseHostsCouldNotBeAskedWaitsLikeAnOpenFlow) {
  for (Duration split_after = 850ms; split_after < 975ms; split_after += 25ms) {
    for (const bool opened : {false, true}) {
      AttemptStage stage(4, 6s);
      const std::vector<Client*> clients = hide_hosts_by_a_split(stage, split_after, opened);
      stage.run_for(split_after + 1150ms - 2s);
      stage.pass_through(opened ? 2 : 0, clients);
      stage.run_for(100ms);
      EXPECT_EQ(stage.reset(), 0) << split_after / 1ms;
      stage.send_everyone_to(2);  // Site 0's table messages are still held up.
      const ptrdiff_t go_on = udp_flows_that_go_on(stage);
      EXPECT_TRUE(opened ? go_on == kFlows : stage.unanswered() == 0) << split_after / 1ms;
    }
  }
}

// Site 0's home has turned down the proposals that won just before the split, and can read no other home.
TEST(Attempts, NotIfAnotherSiteHasTriedItSince) {
  for (Duration split_after = 30ms; split_after <= 90ms; split_after += 10ms) {
    AttemptStage stage(4, 6s);
    stage.world.plan.traffic.punctual = true;
    stage.world.plan.convergence = 10s;
    stage.favour(1);
    stage.run_for(200ms);
    stage.send_everyone_to(0);
    stage.lag(0, Channel::kTable, 5s);
    const std::vector<Client*> clients = stage.players.connect_newcomers(kFlows);
    stage.run_for(400ms);
    stage.favour(2);
    stage.run_for(400ms);
    stage.send_everyone_to(2);
    for (Client* client : clients) client->begin_exchange();
    stage.run_for(split_after);
    stage.split();
    stage.run_for(2s);
    EXPECT_EQ(stage.reset(), 0) << split_after / 1ms;
  }
}

// The first try is held up until the split, and the second comes early in it.
TEST(Attempts, ASecondTryEarlyInASplitIsRefusedWithoutAThird) {
  AttemptStage stage(4, 1s);
  stage.world.plan.traffic.punctual = true;
  stage.world.plan.convergence = 10s;
  stage.send_everyone_to(0);
  stage.lag(0, Channel::kTable, 450ms);
  stage.players.connect_newcomers(kFlows);
  stage.run_for(450ms);
  stage.split();
  stage.run_for(1500ms);
  EXPECT_EQ(stage.unanswered(), 0);
}

// A refusal would end UnseenClients.AnEarlierTryOpensAFlowLateWhileItIsAtALongIsolatedSite.
TEST(Attempts, ASiteThatHasLongBeenIsolatedOpensAClientThatStaysOnceItIsBack) {
  for (const Duration gap : {1000ms, 50ms}) {
    for (Duration waits = 2s; waits < 3s; waits += 250ms) {
      AttemptStage stage(3, gap);
      stage.world.plan.traffic.punctual = true;
      stage.world.plan.convergence = 10s;
      stage.send_everyone_to(0);
      for (const SiteId peer : {1, 2}) stage.cut(0, peer);
      stage.run_for(1500ms);
      stage.players.connect_newcomers(kFlows);
      stage.run_for(waits + 100ms);
      EXPECT_EQ(udp_flows_that_go_on(stage), kFlows) << gap / 1ms << " " << waits / 1ms;
    }
  }
}

// Its first packets there look just like a new flow's.
TEST(Attempts, ASiteThatHasLongBeenIsolatedSparesAFlowThatPassesBy) {
  for (const Duration gap : {1000ms, 50ms}) {
    AttemptStage stage(3, gap);
    stage.world.plan.convergence = 10s;
    stage.send_everyone_to(1);
    for (const SiteId peer : {1, 2}) stage.cut(0, peer);
    stage.run_for(1500ms);
    stage.players.connect_newcomers(kFlows);
    stage.run_for(500ms);
    ASSERT_EQ(stage.open(), kFlows);
    stage.send_everyone_to(0);
    stage.run_for(700ms);
    stage.send_everyone_to(1);
    stage.run_for(3s);
    EXPECT_EQ(stage.reset(), 0);
  }
}

// The flows open at the other site's hosts, whose answers are cut off, just before their ingress freezes.
TEST(Attempts, ASiteThatWakesInIsolationSparesTheFlowsThatItWasOpening) {
  Plan plan = AttemptStage::plan(3, 50ms, 20ms);
  plan.convergence = 500ms;
  AttemptStage stage(std::move(plan));
  stage.favour(2);
  stage.send_everyone_to(1);
  stage.players.connect_newcomers(4);
  stage.run_for(300ms);
  for (const SiteId peer : {0, 2}) stage.world.network.link(peer, 1).cuts = 1;
  stage.players.connect_newcomers(kFlows);
  stage.run_for(150ms);
  stage.pause({&stage.forwarder(1, 0)}, 2500ms);
  const ptrdiff_t open = stage.open();
  ASSERT_GT(open, kFlows / 2);
  stage.run_for(2s);
  EXPECT_EQ(stage.open(), open);
}

// The rounds win at the home in the host's site, which their ingress never hears of. Then the host stalls.
TEST(Attempts, AFlowThatOpenedUnheardOutlastsItsHostsStall) {
  for (Duration stall_after = 700ms; stall_after <= 1200ms; stall_after += 100ms) {
    AttemptStage stage(4, 1s);
    stage.world.plan.convergence = 10s;
    stage.favour(1);
    stage.send_everyone_to(0);
    stage.run_for(200ms);
    stage.players.connect_newcomers(8);  // An offer needs a stamp from that home.
    stage.run_for(300ms);
    stage.deafen(0);
    stage.world.network.link(1, 0).lag[static_cast<size_t>(Channel::kTunnel)] = 5s;
    stage.players.connect_newcomers(kFlows);
    stage.run_for(stall_after);
    ASSERT_GT(stage.open(), kFlows / 2);
    stage.pause(stage.hosts_of(1), 900ms);
    stage.run_for(500ms);
    EXPECT_EQ(stage.reset(), 0) << stall_after / 1ms;
  }
}

// Its home has missed them all, and there are too many to ask every host about.
TEST(Attempts, ADeafSiteSparesOpenFlowsThatItCannotSearchFor) {
  Plan plan = AttemptStage::plan(4, 100ms, 20ms);
  for (SitePlan& site : plan.sites) site.hosts = 40;
  AttemptStage stage(std::move(plan));
  stage.world.plan.convergence = 10s;
  stage.deafen(0);
  stage.send_everyone_to(1);
  stage.players.connect_newcomers(8 * kFlows);
  stage.run_for(500ms);
  ASSERT_EQ(stage.open(), 8 * kFlows);
  stage.favour(3);  // So that its rounds do not come upon the flows' own hosts.
  stage.run_for(300ms);
  stage.send_everyone_to(0);
  stage.run_for(3s);
  EXPECT_EQ(stage.reset(), 0);
}

// Its rounds would otherwise time out, and each next try begin another.
TEST(Attempts, AFullHomeAndADeadSiteRefuseAFlowAtOnce) {
  Plan plan = AttemptStage::plan(4, 1s, 20ms);
  plan.settings.max_flows = 64;
  plan.sites[0].forwarders = plan.sites[1].forwarders = 4;
  for (SitePlan& site : plan.sites) site.hosts = 2;
  AttemptStage stage(std::move(plan));
  stage.send_everyone_to(0);
  for (const SiteId peer : {0, 1, 2}) stage.cut(3, peer);
  stage.run_for(2s);
  stage.players.connect_newcomers(kFlows);
  stage.run_for(800ms);
  EXPECT_EQ(stage.open(), 64);
  EXPECT_EQ(stage.unanswered(), 0);
}

TEST(AFullSite, OpensItsPlayersConnectionsByTheOthersVotes) {
  Plan plan = AttemptStage::plan(3, 1s, 20ms);
  plan.settings.max_flows = 64;
  plan.sites[1].forwarders = plan.sites[2].forwarders = 4;
  for (SitePlan& site : plan.sites) site.hosts = 2;
  AttemptStage stage(std::move(plan));
  stage.send_everyone_to(0);
  for (int wave = 0; wave < 12; ++wave) {
    stage.players.connect_newcomers(8);
    stage.run_for(1500ms);
  }
  EXPECT_EQ(stage.open(), 96);
}

TEST(Attempts, AnIsolatedSiteSparesAClientThatTheRouterTakesAway) {
  for (Duration begun_after = 400ms; begun_after <= 1200ms; begun_after += 100ms) {
    AttemptStage stage(3, 100ms);
    stage.world.plan.convergence = 10s;
    stage.send_everyone_to(0);
    for (const SiteId peer : {1, 2}) stage.cut(0, peer);
    stage.run_for(begun_after);
    stage.players.connect_newcomers(kFlows);
    stage.run_for(10ms);
    stage.send_everyone_to(1);
    stage.run_for(2s);
    EXPECT_EQ(stage.reset(), 0) << begun_after / 1ms;
  }
}

// Site 0 hears nothing of the flows while they open, and can read no other home when they move to it.
TEST(Attempts, ASiteThatMissedTheVotesFindsTheFlowsAtTheirHosts) {
  AttemptStage stage(5, 100ms);
  stage.world.plan.convergence = 10s;
  stage.send_everyone_to(1);
  stage.deafen(0);
  stage.players.connect_newcomers(kFlows);
  stage.run_for(500ms);
  ASSERT_EQ(stage.open(), kFlows);
  // So that its own rounds name other hosts.
  for (Host& host : stage.fleet.hosts) host.set_backend(0, 100, /*draining=*/host.node().site != 0);
  stage.run_for(200ms);
  stage.send_everyone_to(0);
  stage.run_for(3s);
  EXPECT_EQ(stage.reset(), 0);
}

// Site 0's home cannot object, since the other site's proposals are lost on the way to it.
TEST(Attempts, ASteadyClientThatHasJustLeftIsNotRefused) {
  for (Duration moved_after = 700ms; moved_after <= 950ms; moved_after += 25ms) {
    AttemptStage stage(5, 100ms, 2ms);
    stage.world.plan.convergence = 10s;
    stage.send_everyone_to(0);
    stage.deafen(0);
    stage.lag(0, Channel::kTable, 5s);
    stage.players.connect_newcomers(kFlows);
    stage.run_for(moved_after);
    stage.send_everyone_to(1);
    stage.run_for(1950ms - moved_after);
    EXPECT_EQ(stage.reset(), 0) << moved_after / 1ms;
    EXPECT_EQ(stage.unanswered(), 0) << moved_after / 1ms;
  }
}

// The second try goes through site 1, and is admitted at about the time that site 0 gives up on the first.
TEST(Attempts, ARefusalNeverFollowsTheReplyToAnotherSitesTry) {
  for (Duration gap = 700ms; gap <= 1100ms; gap += 20ms) {
    AttemptStage stage(5, gap, 50ms);
    stage.world.plan.traffic.punctual = true;
    stage.send_everyone_to(0);
    stage.deafen(0);
    stage.lag(0, Channel::kTable, 5s);
    stage.players.connect_newcomers(kFlows);
    stage.run_for(500ms);
    stage.send_everyone_to(1);
    stage.run_for(1450ms);
    EXPECT_EQ(stage.reset(), 0) << gap / 1ms;
    EXPECT_EQ(stage.unanswered(), 0) << gap / 1ms;
  }
}

// Site 0 has voted for one host, and site 1 opens the flow on another.
TEST(Attempts, NorDoesItIfTheSitesExpectDifferentHosts) {
  for (Duration gap = 700ms; gap <= 1100ms; gap += 20ms) {
    AttemptStage stage(5, gap, 50ms);
    stage.world.plan.traffic.punctual = true;
    stage.world.plan.convergence = 10s;
    stage.send_everyone_to(0);
    stage.deafen(0);
    stage.lag(0, Channel::kTable, 5s);
    stage.players.connect_newcomers(kFlows);
    stage.run_for(100ms);
    stage.favour(2);
    stage.run_for(400ms);
    stage.send_everyone_to(1);
    stage.run_for(1450ms);
    EXPECT_EQ(stage.reset(), 0) << gap / 1ms;
    EXPECT_EQ(stage.unanswered(), 0) << gap / 1ms;
  }
}

// Site 0's forwarder has half the others' `max_flows`, so only its table is full. It cannot know that, and
// refuses its players. It is far from the others.
struct FullSiteStage : AttemptStage {
  FullSiteStage() : AttemptStage(full_plan()) {
    world.plan.settings.max_flows /= 2;
    restart(forwarder(0, 0));
    run_for(5s);
    send_everyone_to(1);
    // A few at a time, which reply to their servers, since unconfirmed flows get only a share of the table.
    for (size_t count = 0; count < world.plan.settings.max_flows + 8; count += 8) {
      const std::vector<Client*> clients = players.connect_newcomers(8);
      run_for(300ms);
      for (Client* client : clients) client->begin_exchange();
    }
    run_for(1s);
    EXPECT_EQ(fleet.forwarders.front().forwarder()->status().votes, world.plan.settings.max_flows);
    send_everyone_to(0);
  }

  static Plan full_plan() {
    Plan full = plan(5, 6s, 5ms);
    for (size_t site = 1; site < full.sites.size(); ++site)
      full.sites[site].delay_to[0] = full.sites[0].delay_to[site] = 50ms;
    full.settings.max_flows = 400;
    full.traffic.punctual = true;
    return full;
  }
};

// The full site keeps no trace of site 1's round, and has not heard of the change in weights.
TEST(Attempts, AFullSitesRefusalEndsNoFlowThatOpensElsewhere) {
  for (Duration second_try = 10ms; second_try <= 300ms; second_try += 10ms) {
    FullSiteStage stage;
    stage.world.etcd.add_lag(0, 20s);
    stage.favour(2);
    stage.run_for(200ms);
    const std::vector<Client*> clients = stage.players.connect_newcomers(32);
    stage.run_for(second_try);
    stage.send_everyone_to(1);
    for (Client* client : clients) client->begin_exchange();
    stage.run_for(1950ms - second_try);
    EXPECT_EQ(stage.reset(), 0) << second_try / 1ms;
    EXPECT_EQ(stage.unanswered(), 0) << second_try / 1ms;
  }
}

TEST(Attempts, ABarDoesNotRefuseTheNextTryFromTheSamePort) {
  FullSiteStage stage;
  const ptrdiff_t open_before = stage.open();
  const Connection& refused = stage.players.connect_newcomers(1).front()->connection();
  for (int step = 0; step < 1000 && !refused.ended; ++step) stage.run_for(1ms);
  ASSERT_TRUE(refused.ended && refused.end == End::kRefused);
  stage.send_everyone_to(1);
  stage.players.reconnect(refused);
  stage.run_for(600ms);
  EXPECT_EQ(stage.open(), open_before + 1);
}

// Each site has the clients for too short a time to give up on them.
TEST(Attempts, TheFirstSiteKeepsTheDeadlineOfAClientThatMovesOn) {
  AttemptStage stage(5, 100ms);
  stage.world.plan.convergence = 10s;
  for (const SiteId site : {0, 1, 2}) stage.lag(site, Channel::kTable, 5s);
  stage.send_everyone_to(0);
  stage.players.connect_newcomers(kFlows);
  for (const SiteId next : {1, 2, 3}) {
    stage.run_for(next == 1 ? 800ms : 550ms);
    stage.send_everyone_to(next);
  }
  stage.run_for(50ms);
  EXPECT_EQ(stage.unanswered(), 0);
}

// The hosts hear the last questions before the refusals only seconds later. By then the tuples have opened at
// other hosts.
TEST(Attempts, AHostSendsNoRefusalThatHasStraggled) {
  AttemptStage stage(5, 6s);
  stage.world.plan.traffic.punctual = true;
  stage.world.plan.convergence = 10s;
  stage.send_everyone_to(0);
  stage.lag(0, Channel::kTable, 10s);
  stage.lose_what_is_passed_on(0);
  const std::vector<Client*> clients = stage.players.connect_newcomers(kFlows);
  stage.run_for(905ms);
  stage.lag(0, Channel::kTunnel, 2s);
  stage.run_for(1s);
  ASSERT_GT(stage.unanswered(), 20);
  stage.players.close_all();

  for (Host& host : stage.fleet.hosts) host.set_backend(0, 100, /*draining=*/host.node().site != 1);
  stage.send_everyone_to(1);
  stage.run_for(200ms);
  for (const Client* client : clients) stage.players.reconnect(client->connection());
  stage.run_for(2s);
  EXPECT_EQ(stage.open(), kFlows);
}

// Site 0's rounds fail, the flows open through site 2, and they come back to site 0 across a split.
// Its lookups end only with the split, when each tuple has a new flow.
TEST(CutOff, AFailedRoundIsNotRefusedOnceItsClientHasLeft) {
  AttemptStage stage(4, 100ms);
  stage.world.plan.convergence = 10s;
  for (Host& host : stage.fleet.hosts) host.set_backend(0, 100, /*draining=*/host.node().site != 2);
  stage.run_for(200ms);
  stage.send_everyone_to(0);
  stage.lag(0, Channel::kTable, 10s);
  const std::vector<Client*> clients = stage.players.connect_newcomers(kFlows);
  stage.run_for(10ms);
  stage.send_everyone_to(2);
  stage.run_for(300ms);
  stage.split();
  stage.run_for(700ms);
  stage.lag(0, Channel::kTable, 0s);
  stage.send_everyone_to(0);
  stage.run_for(1500ms);
  ASSERT_EQ(stage.open(), kFlows);

  stage.players.close_all();
  stage.send_everyone_to(2);
  for (const Client* client : clients) stage.players.reconnect(client->connection());
  stage.run_for(500ms);
  stage.split(/*cuts=*/0);
  stage.run_for(1s);
  EXPECT_EQ(stage.open(), kFlows);
}

// Every home is new, and the rebuild waits for the lists of a site that lags. Only the hosts can tell the old
// flows from the new.
TEST(Attempts, AFlowThatEveryHostDeniesIsRefusedThoughNoHomeIsSure) {
  AttemptStage stage(6, 1s, 45ms);
  stage.world.plan.traffic.punctual = true;
  stage.players.connect_newcomers(kFlows);
  stage.run_for(1500ms);
  stage.lag(1, Channel::kTable, 3s);
  stage.kill_every_forwarder(100ms);
  stage.players.connect_newcomers(kFlows);
  stage.run_for(2s);
  EXPECT_EQ(stage.unanswered(), 0);
  EXPECT_EQ(stage.reset(), 0);
}

// Site 0 can read no home, and has not heard of the hosts that hold most flows.
TEST(Attempts, TheDenialsOfEveryKnownHostRefuseNobodyWhileTheMembershipLags) {
  AttemptStage stage(5, 100ms);
  stage.world.plan.convergence = 10s;
  stage.world.etcd.add_lag(0, 20s);
  stage.deafen(0);
  for (SiteId site = 1; site < 5; ++site) stage.fleet.add_host(site);
  stage.pause({&stage.forwarder(0, 0)}, 1500ms);  // Its own home is then not sure of its seats.
  stage.send_everyone_to(1);
  stage.players.connect_newcomers(kFlows);
  stage.run_for(500ms);
  ASSERT_EQ(stage.open(), kFlows);
  stage.send_everyone_to(0);
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 0);
}

TEST(Attempts, NorDoesTheWordOfAHomeThatBelievesItHasMissedNothing) {
  AttemptStage stage(5, 100ms);
  stage.world.plan.convergence = 10s;
  stage.world.etcd.add_lag(0, 20s);
  stage.deafen(0);
  for (SiteId site = 1; site < 5; ++site) stage.fleet.add_host(site);
  stage.run_for(1500ms);
  stage.send_everyone_to(1);
  stage.players.connect_newcomers(kFlows);
  stage.run_for(500ms);
  ASSERT_EQ(stage.open(), kFlows);
  stage.send_everyone_to(0);
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 0);
}

TEST(CutOff, ASilentFlowOfADarkSiteIsResetThoughItsShardHasNoQuorum) {
  Plan plan = plan_with({2, 2, 2});
  plan.traffic.udp = 1;
  plan.traffic.retransmit = 6s;
  plan.traffic.punctual = true;
  Stage stage(plan);
  stage.connect();
  for (Process* process : stage.fleet.processes_of(0)) process->power_off();
  stage.run_for(300ms);
  stage.forwarder(1, 0).crash();
  stage.forwarder(1, 1).stall_watch();  // So the seats stay empty.
  stage.run_for(1700ms);
  size_t orphans = 0;
  for (const Connection& connection : stage.world.history.connections()) {
    if (!connection.server->died) continue;
    ++orphans;
    EXPECT_TRUE(connection.ended) << connection.name();
  }
  EXPECT_GT(orphans, 10U);
}

// The clients cross the split twice, and their tuples' next flows begin just before the errors are due.
TEST(CutOff, ASteadyClientThatHasPausedGetsNoErrorAfterItHasLeft) {
  AttemptStage stage(4, 100ms);
  for (Host& host : stage.fleet.hosts) host.set_backend(0, 100, /*draining=*/host.node().site != 2);
  stage.run_for(200ms);
  stage.send_everyone_to(2);
  const std::vector<Client*> clients = stage.players.connect_newcomers(kFlows);
  stage.run_for(500ms);
  stage.split();
  for (const SiteId site : {2, 0, 2, 0}) {
    stage.send_everyone_to(site);
    stage.run_for(290ms);
  }
  stage.players.close_all();
  stage.send_everyone_to(2);
  for (const Client* client : clients) stage.players.reconnect(client->connection());
  stage.run_for(1s);
  EXPECT_EQ(stage.open(), kFlows);
}

// It falls asleep while it looks the tuples up, and their host is back long before it wakes.
TEST(CutOff, AForwarderThatWakesEndsNoFlowOnAnOldVerdict) {
  AttemptStage stage(5, 6s);
  stage.world.plan.traffic.punctual = true;
  for (Host& host : stage.fleet.hosts) host.set_backend(0, 100, /*draining=*/host.node().site != 2);
  stage.run_for(200ms);
  const std::vector<Client*> clients = stage.players.connect_newcomers(kFlows);
  const auto reconnect_through = [&](SiteId site) {
    stage.players.close_all();
    stage.send_everyone_to(site);
    for (const Client* client : clients) stage.players.reconnect(client->connection());
  };
  stage.run_for(500ms);
  Process& agent =
      *std::ranges::find(stage.fleet.hosts, 2, [](const Host& host) { return host.node().site; });
  agent.pause();
  stage.run_for(2s);
  reconnect_through(0);
  stage.run_for(50ms);
  stage.forwarder(0, 0).pause();
  stage.players.close_all();
  agent.resume();
  stage.run_for(7s);
  reconnect_through(1);
  stage.run_for(1s);
  stage.forwarder(0, 0).resume();
  stage.run_for(1s);
  EXPECT_EQ(stage.open(), kFlows);
}

// A route waits a few milliseconds for other messages to share its datagram. The server's reply does not.
TEST(CutOff, ASilentFlowIsResetThoughItsHostDiedBeforeAnnouncingIt) {
  for (const bool reboots : {false, true}) {
    AttemptStage stage(5, 6s);
    stage.world.plan.traffic.punctual = true;
    const Connection& connection = stage.players.connect_newcomers(1).front()->connection();
    while (connection.server == nullptr) stage.run_for(100us);
    stage.run_for(100us);
    Host& host = stage.fleet.hosts[connection.server->host];
    host.power_off();
    stage.run_for(100ms);
    if (reboots) host.power_on();
    stage.run_for(1900ms);
    EXPECT_TRUE(connection.established && connection.reset_by_fabric) << reboots;
  }
}

// The isolated site knows these connections only by the votes of its own failed rounds. Stray packets
// began its lookups, long before they opened.
TEST(CutOff, AnIsolatedSiteSparesAYoungConnectionThatPassesBy) {
  AttemptStage stage(3, 100ms);
  stage.world.plan.traffic.udp = 0;
  stage.world.plan.traffic.hurries_syn = true;
  stage.world.plan.convergence = 10s;
  for (const SiteId peer : {1, 2}) stage.cut(0, peer);
  stage.send_everyone_to(0);
  stage.players.connect_newcomers(kFlows);
  stage.run_for(650ms);
  stage.send_everyone_to(1);
  stage.run_for(50ms);
  for (const Connection& connection : stage.world.history.connections()) stage.stray_reset(connection);
  stage.run_for(900ms);
  ASSERT_GT(stage.open(), 20);
  stage.send_everyone_to(0);
  for (Client& client : stage.players.clients()) client.begin_exchange();
  stage.run_for(300ms);
  stage.send_everyone_to(1);
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 0);
}

}  // namespace
}  // namespace ff::lab::sim
