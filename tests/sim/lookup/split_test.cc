// Sites 0 and 1 lose sites 2 and 3. Whole paths go on, other TCP connections are reset in time, and other UDP
// flows wait.
#include <gtest/gtest.h>

#include "lab/rules/known_issues.h"
#include "lab/sim/check_split.h"
#include "lab/sim/check_timing.h"
#include "tests/sim/mending.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kLength = 4s;

Plan four_sites(double udp, double streamed) {
  Plan plan = plan_with({1, 1, 1, 1});
  plan.kind = Kind::kCut;
  plan.traffic.udp = udp;
  plan.traffic.streamed = streamed;
  plan.traffic.longest_life = 1h;
  return plan;
}

struct SplitStage : Stage {
  SplitStage(double udp, double streamed) : Stage(four_sites(udp, streamed)) { connect(); }

  void split() {
    incident = {.at = world.now(), .cut = kLength, .side = {true, true, false, false}};
    for (const SiteId near : {0, 1}) {
      for (const SiteId far : {2, 3}) cut(near, far);
    }
  }
  // Throws a Violation. Returns how many connections were reset.
  ptrdiff_t judge() {
    run_for(incident.at + kLength - world.now());
    check_timing(world, incident, incident.at);
    return reset();
  }
  void expect_tcp_reset_or_udp_to_go_on() {
    const ptrdiff_t resets = judge();
    if (world.plan.traffic.udp == 0) {
      EXPECT_GT(resets, 10);
    } else {
      EXPECT_EQ(udp_flows_that_go_on(*this), 48);
    }
  }
  Announcement announcement(SiteId site) { return fleet.forwarders[site].announcement(); }

  Incident incident;
};

TEST(EvenSplit, AServerThatKeepsWritingDoesNotOutrunTheReset) {
  SplitStage stage(0, 1);
  stage.split();
  EXPECT_GT(stage.judge(), 10);
}

TEST(EvenSplit, NorDoesItIfItsClientIsShiftedAcrossLater) {
  SplitStage stage(0, 1);
  stage.split();
  stage.run_for(300ms);
  stage.router.shift(0, 2);
  EXPECT_GT(stage.judge(), 10);
}

std::vector<Process*> processes_of(Stage& stage, SiteId site) {
  std::vector<Process*> processes = stage.hosts_of(site);
  processes.insert(processes.begin(), &stage.forwarder(site, 0));
  return processes;
}

// Of the connections that the site's servers have.
ptrdiff_t resets_at(Stage& stage, SiteId site) {
  return std::ranges::count_if(stage.world.history.connections(), [&](const Connection& connection) {
    return connection.reset_by_fabric && connection.server != nullptr && connection.server->site == site;
  });
}

// Site 0 stalls, and the fabric splits evenly meanwhile. The players are at site 1, on its side.
ptrdiff_t resets_at_a_stalled_site(Duration split_after, double udp, Duration convergence = 400ms) {
  Plan plan = plan_with(std::vector<size_t>(6, 1));
  plan.kind = Kind::kCut;
  plan.traffic.udp = udp;
  plan.traffic.longest_life = 1h;
  plan.convergence = convergence;
  Stage stage(std::move(plan));
  for (SiteId site = 0; site < 6; ++site) stage.router.shift(site, 1);
  stage.players.connect_newcomers(200, std::nullopt);
  stage.run_for(1s);
  stage.world.timeline.after(split_after, [&] {
    for (const SiteId near : {0, 1, 2}) {
      for (const SiteId far : {3, 4, 5}) stage.cut(near, far);
    }
  });
  stage.pause(processes_of(stage, 0), 900ms);
  stage.run_for(3s);
  return resets_at(stage, 0);
}

// The far side began to doubt the site, looked its clients up, and never hears it wake.
TEST(EvenSplit, ASiteThatStalledJustBeforeKeepsItsOwnSidesClients) {
  EXPECT_EQ(resets_at_a_stalled_site(750ms, 0.3, 100ms), 0);
  EXPECT_EQ(resets_at_a_stalled_site(750ms, 0), 0);
}

// Until it wakes its side is a minority, whose players the router takes across and then back.
TEST(EvenSplit, NorDoesItLoseThoseWhoWereAcrossMeanwhile) {
  for (const double udp : {0, 1}) {
    for (const Duration split_after : {100ms, 300ms, 600ms})
      EXPECT_EQ(resets_at_a_stalled_site(split_after, udp), 0) << udp << " " << split_after / 1ms;
  }
}

// It hears its near neighbour first, which looks like an even split, and its players come straight back.
TEST(EvenSplit, TheEndOfASitesIsolationIsNone) {
  for (const Duration length : {1500ms, 2500ms}) {
    Plan plan = four_sites(0.7, 0);
    for (SiteId site = 0; site < 4; ++site) {
      plan.sites[site].delay_to[site ^ 1] = 4ms;
      plan.sites[site].delay_to[site ^ 2] = plan.sites[site].delay_to[site ^ 3] = 120ms;
    }
    plan.convergence = 20ms;
    plan.traffic.retransmit = 50ms;
    Stage stage(std::move(plan));
    for (SiteId site = 0; site < 4; ++site) stage.router.shift(site, 1);
    stage.players.connect_newcomers(200, std::nullopt);
    stage.run_for(1500ms);
    for (const SiteId peer : {0, 2, 3}) stage.cut(1, peer);
    stage.run_for(length);
    for (const SiteId peer : {0, 2, 3})
      stage.world.network.link(1, peer).cuts = stage.world.network.link(peer, 1).cuts = 0;
    stage.run_for(2s);
    EXPECT_EQ(resets_at(stage, 2) + resets_at(stage, 3), 0) << length / 1ms;
  }
}

// Sites 0 and 1 do not hear site 2 between the two.
TEST(UnevenSplit, AShortOneAndThenAStallResetNobody) {
  Plan plan = plan_with(std::vector<size_t>(5, 1));
  plan.traffic.longest_life = 1h;
  Stage stage(std::move(plan));
  stage.players.connect_newcomers(200, std::nullopt);
  stage.run_for(1s);
  for (const int cuts : {1, 0}) {
    for (const SiteId near : {0, 1}) {
      for (const SiteId far : {2, 3, 4})
        stage.world.network.link(near, far).cuts = stage.world.network.link(far, near).cuts = cuts;
    }
    if (cuts > 0) stage.run_for(900ms);
  }
  stage.pause(processes_of(stage, 2), 900ms);
  stage.run_for(2s);
  EXPECT_EQ(resets_at(stage, 2), 0);
}

TEST(EvenSplit, AClientThatWasBrieflyAcrossGoesOn) {
  for (const double udp : {0, 1}) {
    SplitStage stage(udp, 0);
    stage.split();
    stage.router.shift(0, 2);
    stage.run_for(700ms);
    stage.router.shift(0, 0);
    stage.expect_tcp_reset_or_udp_to_go_on();
  }
}

TEST(EvenSplit, AClientThatMovesToAHeldUpSiteIsResetInTime) {
  for (Duration moved_after = 1200ms; moved_after <= 1400ms; moved_after += 50ms) {
    for (const double udp : {0, 1}) {
      SplitStage stage(udp, 0);
      stage.split();
      stage.lag(1, Channel::kTable, 3s);
      stage.run_for(moved_after);
      stage.router.shift(0, 1);
      stage.expect_tcp_reset_or_udp_to_go_on();
    }
  }
}

// Its packet comes between the end of the split and the first heartbeat.
TEST(EvenSplit, ASilentClientThatSendsJustAfterTheSplitGoesOn) {
  Stage stage(four_sites(0, 0));
  std::vector<Client*> clients = stage.players.connect_newcomers(48, std::nullopt);
  stage.run_for(2s);
  for (const int cuts : {1, 0}) {
    for (const SiteId near : {0, 1}) {
      for (const SiteId far : {2, 3})
        stage.world.network.link(near, far).cuts = stage.world.network.link(far, near).cuts = cuts;
    }
    stage.run_for(cuts * 3500ms);
  }
  // A client that has had its server's FIN has not been silent.
  std::erase_if(clients, [](const Client* client) { return client->connection().server_closed; });
  ASSERT_GT(clients.size(), 30U);
  for (Client* client : clients) client->begin_exchange();
  stage.run_for(1s);
  for (const Client* client : clients) EXPECT_FALSE(client->connection().reset_by_fabric);
}

TEST(EvenSplit, AHeldUpSiteCallsItsPlayersBack) {
  SplitStage stage(0, 0);
  for (const SiteId peer : {1, 2, 3})
    stage.world.network.link(0, peer).lag[static_cast<size_t>(Channel::kTable)] = 600ms;
  stage.connect();
  ASSERT_EQ(stage.announcement(0), Announcement::kLastResort);
  stage.split();
  stage.run_for(300ms);
  EXPECT_EQ(stage.announcement(0), Announcement::kPreferred);
  EXPECT_GT(stage.judge(), 10);
}

// A stray packet begins a lookup, and the host denies the tuple just before it admits it.
TEST(EvenSplit, AHeldUpSiteTakesBackAClientThatHasOpenedElsewhere) {
  size_t late = 0;
  for (Duration split_after = 1s; split_after <= 1600ms; split_after += 200ms) {
    for (const bool hurries_syn : {false, true}) {
      SplitStage stage(0, 0);
      stage.world.findings.allow(known_issue::kSparseClientInASplit);  // Some are quiet for its first second.
      stage.world.plan.traffic.hurries_syn = hurries_syn;
      stage.run_for(500ms);  // A forwarder that has just started takes any SYN for a second one.
      stage.lag(0, Channel::kTable, 5s);
      for (Duration waited{}; waited < split_after; waited += 50ms) {
        const std::vector<Client*> clients = stage.players.connect_newcomers(8);
        stage.run_for(50ms);
        for (const Client* client : clients) stage.stray_reset(client->connection());
      }
      stage.split();
      EXPECT_GT(stage.judge(), 10);
      late += stage.world.findings.all().size();
    }
  }
  EXPECT_LE(late, 2U);
}

TEST(BareMajority, DoesNotSendItsPlayersToTheSiteThatIsCutOff) {
  Stage stage(plan_with({1, 1, 1}));

  for (const SiteId peer : {0, 1}) stage.cut(2, peer);
  stage.run_for(1s);
  stage.lag(1, Channel::kTable, 600ms);
  stage.players.connect_newcomers(48);
  for (int look = 0; look < 20; ++look) {
    stage.run_for(100ms);
    for (const SiteId site : {0, 1})
      ASSERT_EQ(stage.fleet.forwarders[site].announcement(), Announcement::kPreferred);
  }
}

// The check itself, on a made-up connection whose server is in site 0.
class SplitCheck : public testing::Test {
 protected:
  bool judge() const { return check_split(plan_, connection_, incident_, Time{20s}); }
  // Empty for a miss that is no known issue.
  std::optional<std::string_view> miss() const {
    try {
      judge();
    } catch (const Violation& violation) {
      return violation.known_issue;
    }
    return std::nullopt;
  }

  Plan plan_ = four_sites(0, 0);
  Incident incident_{.at = Time{5s}, .cut = kLength, .side = {true, true, false, false}};
  ServerLife server_;
  Connection connection_{
      .flow = {.protocol = Protocol::kTcp}, .nearest_site = 2, .established = Time{}, .server = &server_};
};

TEST_F(SplitCheck, AnActiveConnectionAcrossMustBeResetInTwoSeconds) {
  connection_.arrivals = {{Time{5100ms}, 2, 2}, {Time{6100ms}, 2, 2}};
  EXPECT_THROW(judge(), Violation);
  connection_.reset_by_fabric = true;
  connection_.ended = Time{7001ms};
  EXPECT_THROW(judge(), Violation);
  connection_.ended = Time{7s};
  EXPECT_FALSE(judge());
}

TEST_F(SplitCheck, AUdpFlowIsOwedNoErrorButMustGoOnAfterTheSplit) {
  connection_.flow.protocol = Protocol::kUdp;
  connection_.arrivals = {{Time{5500ms}, 2, 2}, {Time{6500ms}, 2, 2}, {Time{9100ms}, 2, 2}};
  connection_.stream(Direction::kToServer).written = {Time{5500ms}, Time{6500ms}, Time{9100ms}};
  EXPECT_EQ(miss(), "");
  Connection waiting = connection_;
  connection_.note_delivery(Direction::kToServer, 2, Time{10100ms});
  EXPECT_EQ(miss(), std::nullopt);
  waiting.note_delivery(Direction::kToServer, 2, Time{11s});
  connection_ = waiting;
  EXPECT_EQ(miss(), "");
}

// Its twin is UnseenClients.AClientComesBackLateInASplitAndLeavesAgain.
TEST_F(SplitCheck, AQuietTcpClientsIsOneUntilItCanHaveShownAStay) {
  connection_.arrivals = {{Time{6000ms}, 2, 2}};
  connection_.ended = Time{7s};
  EXPECT_EQ(miss(), std::nullopt);
  connection_.ended = Time{7450ms};
  EXPECT_EQ(miss(), known_issue::kSparseClientInASplit);
  connection_.ended = Time{7451ms};
  EXPECT_EQ(miss(), "");
}

// Its twin is Stays.ABareAckBeforeTheSuspicionBeginsNone.
TEST_F(SplitCheck, SoIsThatOfOneThatWasSeenOnlyBeforeTheSuspicion) {
  connection_.arrivals = {{Time{5269ms}, 2, 2}, {Time{6000ms}, 2, 2}};
  connection_.ended = Time{7450ms};
  EXPECT_EQ(miss(), known_issue::kSparseClientInASplit);
  connection_.ended = Time{7451ms};
  EXPECT_EQ(miss(), "");
  connection_.arrivals.front().at = Time{5270ms};
  connection_.ended = Time{7001ms};
  EXPECT_EQ(miss(), "");
}

// Its twin is Stays.ATcpClientWithNoIdsThatIsServedInAShortPauseGoesOn.
TEST_F(SplitCheck, AndThatOfOneWithNoIdsThatReadsMoreInAPause) {
  connection_.arrivals = {{.at = Time{5300ms}, .site = 2, .meant_for = 2, .unmarked_ack = 1},
                          {.at = Time{6000ms}, .site = 2, .meant_for = 2, .unmarked_ack = 9}};
  connection_.ended = Time{7450ms};
  EXPECT_EQ(miss(), known_issue::kSparseClientInASplit);
  connection_.ended = Time{7451ms};
  EXPECT_EQ(miss(), "");
  connection_.arrivals.back().unmarked_ack = 1;
  connection_.ended = Time{7001ms};
  EXPECT_EQ(miss(), "");
}

TEST_F(SplitCheck, TheTwoSecondsBeginAgainForOneThatIsCalledBack) {
  connection_.arrivals = {{Time{4900ms}, 0, 2}, {Time{5700ms}, 2, 2}};
  connection_.ended = Time{7700ms};
  EXPECT_FALSE(judge());
  connection_.arrivals.front().site = 2;
  EXPECT_THROW(judge(), Violation);
}

TEST_F(SplitCheck, TheTwoSecondsBeginAgainAtAnotherSite) {
  connection_.arrivals = {{Time{5100ms}, 2, 2}, {Time{6100ms}, 3, 3}};
  connection_.reset_by_fabric = true;
  connection_.ended = Time{8101ms};
  EXPECT_THROW(judge(), Violation);
  connection_.ended = Time{8100ms};
  EXPECT_FALSE(judge());
}

}  // namespace
}  // namespace ff::lab::sim
