// Wrong resets that a deadline forces. journal/forced-resets.md gives each one's twin: a run that looks the
// same to every node that could act, and in which the reset is owed.
#include <gtest/gtest.h>

#include "lab/rules/known_issues.h"
#include "lab/rules/socket_marks.h"
#include "tests/known_issue.h"
#include "tests/sim/mending.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// The checks would throw at the first wrong reset. Each test reads their findings instead, and has a control:
// the same script short of the fault, which must reset nobody.
struct Forced : Steered {
  explicit Forced(Plan plan) : Steered(std::move(plan)) { world.findings.collect(); }

  std::vector<Client*> connect_at(SiteId site, Duration settle) {
    place_in(0);
    stay_at(site, {});
    std::vector<Client*> clients = players.connect_newcomers(48);
    run_for(settle);
    EXPECT_EQ(refused_of(clients), 0U);
    EXPECT_EQ(reset(), 0);
    return clients;
  }
  void reconnect_at_first_site(const std::vector<Client*>& clients) {
    players.close_all();
    stay_at(0, {});
    for (const Client* client : clients) players.reconnect(client->connection());
  }
  void deliver_datagram(SiteId site, const Connection& one, size_t index) {
    PacketSpace space;
    const Bytes packet =
        build_udp(space, one.flow, Direction::kToServer, one.message(Direction::kToServer, index));
    mark_as_linux(space, one.flow.is_v4(), one.number, index + 1);
    fleet.forwarders[site].receive_from_player(copy_of(packet));
  }
  // The checks have no name for some of these resets, and excuse others.
  void expect_no_finding_but(Breach breach, std::string_view known_issue = {}) const {
    for (const Finding& finding : world.findings.all()) {
      EXPECT_EQ(name_of(finding.breach), name_of(breach)) << finding.detail;
      EXPECT_TRUE(finding.known_issue.empty() || finding.known_issue == known_issue) << finding.detail;
    }
  }
  ptrdiff_t findings_of(std::string_view known_issue) const {
    return std::ranges::count(world.findings.all(), known_issue, &Finding::known_issue);
  }
  // The split has ended no flow, and those that have not closed go on after it.
  void expect_all_to_go_on() {
    EXPECT_EQ(udp_flows_that_go_on(*this), 48);
    EXPECT_EQ(reset(), 0);
    EXPECT_TRUE(world.findings.all().empty());
  }
};

void expect_wrong_resets(ptrdiff_t resets, ptrdiff_t in_the_control) {
  EXPECT_EQ(in_the_control, 0);
  expect_known_issue("live connections were reset",
                     [&] { EXPECT_EQ(resets, 0) << "live connections were reset"; });
}

// Site 0 is cut off, and goes on serving its flows. Some begin there 900 ms into the cut, on the ports of
// flows that have just ended, and the router then takes everybody away. Returns how many of those are reset.
ptrdiff_t reset_on_reused_ports_in_an_isolation(Duration cut_for) {
  Forced stage(punctual_plan({1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut));
  const std::vector<Client*> clients = stage.connect_at(0, 1s);
  stage.set_split(1, true);
  stage.run_for(900ms);
  stage.reconnect_at_first_site(clients);
  stage.run_for(100ms);
  stage.stay_at(1, cut_for - 1s);
  stage.set_split(1, false);
  stage.run_for(2s);
  stage.expect_no_finding_but(Breach::kWrongUdpReset, known_issue::kUnheardFlow);
  EXPECT_EQ(stage.findings_of(known_issue::kUnheardFlow), stage.reset());
  return stage.reset();
}

TEST(ReusedPorts, AUdpFlowThatBeginsInAnIsolationOutlivesTheSitesVerdict) {
  for (Duration cut_for = 1100ms; cut_for <= 1450ms; cut_for += 50ms)
    EXPECT_EQ(reset_on_reused_ports_in_an_isolation(cut_for), 0) << cut_for / 1ms;
}

// The cut comes at every moment of the opening. At some, the other sites have voted and never hear the route.
TEST(YoungFlows, AUdpFlowThatOpensAsItsSiteIsCutOffOutlivesTheSitesVerdict) {
  for (Duration cut_after{}; cut_after <= 80ms; cut_after += 10ms) {
    Plan plan = punctual_plan({1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut);
    for (const SiteId far : {1, 2}) plan.sites[0].delay_to[far] = plan.sites[far].delay_to[0] = 20ms;
    Forced stage(std::move(plan));
    stage.place_in(0);
    stage.stay_at(0, {});
    stage.players.connect_newcomers(48);
    stage.run_for(cut_after);
    stage.set_split(1, true);
    stage.run_for(600ms);
    stage.stay_at(1, 850ms);
    stage.set_split(1, false);
    stage.run_for(2s);
    EXPECT_EQ(stage.reset(), 0) << cut_after / 1ms;
    EXPECT_TRUE(stage.world.findings.all().empty()) << cut_after / 1ms;
  }
}

// The isolated site serves them all along, and the cut ends before the router has moved anybody. To the
// others it looks dead, and so it does for the flows that have opened there in the cut.
TEST(KnownIssueResets, UdpFlowsOfAnIsolatedSiteGoOn) {
  const auto play = [](Duration cut_for) {
    Forced stage(punctual_plan({1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut));
    stage.connect_at(0, 1s);
    stage.set_split(1, true);
    stage.run_for(cut_for);
    stage.set_split(1, false);
    stage.run_for(2s);
    stage.expect_no_finding_but(Breach::kWrongUdpReset, known_issue::kUnheardFlow);
    EXPECT_EQ(stage.findings_of(known_issue::kUnheardFlow), stage.reset());
    return stage.reset();
  };
  expect_wrong_resets(play(2s), play(900ms));
  expect_wrong_resets(reset_on_reused_ports_in_an_isolation(1800ms), 0);
}

// Its 48 UDP flows are served within site 0, so no other site sees their datagrams. Site 1 is farther from
// the others.
struct FlowsInOneOfSixSites : Forced {
  static Plan plan(Duration to_second_site) {
    Plan plan = punctual_plan({1, 1, 1, 1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut);
    for (SiteId site = 2; site < 6; ++site)
      plan.sites[site].delay_to[1] = plan.sites[1].delay_to[site] = to_second_site;
    return plan;
  }
  explicit FlowsInOneOfSixSites(Duration to_second_site = 20ms) : Forced(plan(to_second_site)) {
    connect_at(0, 1s);
  }
};

// The other four take both sites for dead. But no deadline covers the loss of two, so nothing forces a guess.
TEST(WaitingFlows, UdpFlowsWithinTwoSitesThatAreCutOffTogetherGoOn) {
  for (const Duration to_second_site : {5ms, 20ms, 80ms}) {
    for (const Duration cut_for : {2000ms, 3000ms, 3600ms, 4000ms, 15000ms}) {
      SCOPED_TRACE(fmt::format("{} ms away, for {} ms", to_second_site / 1ms, cut_for / 1ms));
      FlowsInOneOfSixSites stage(to_second_site);
      stage.set_split(2, true);
      stage.run_for(cut_for);
      stage.expect_all_to_go_on();
    }
  }
}

TEST(WaitingFlows, UdpFlowsOfTwoSitesThatDieTogetherEndAtTheirNextDatagram) {
  FlowsInOneOfSixSites stage;
  stage.darken(0);
  stage.darken(1);
  stage.run_for(5s);
  EXPECT_EQ(stage.reset(), 0);
  stage.stay_at(2, 500ms);
  EXPECT_EQ(stage.reset(), 48);
}

TEST(KnownIssueWaits, ListeningUdpClientsOfTwoSitesThatDieTogetherAreTold) {
  FlowsInOneOfSixSites stage;
  stage.darken(0);
  stage.darken(1);
  stage.run_for(5s);
  expect_known_issue("still wait", [&] { EXPECT_EQ(stage.reset(), 48) << "some still wait"; });
}

// The last flow is at a site that is far from the client, and ends about when a stay would be over. The sites
// from `first_far` on are cut off. With `moves_after`, it comes there only that long after the cut.
void expect_the_next_flow_to_go_on(SiteId first_far, std::optional<Duration> moves_after = std::nullopt) {
  for (Duration ends_after = 900ms; ends_after <= 1700ms; ends_after += 50ms) {
    for (const bool marks : {false, true}) {
      SCOPED_TRACE(fmt::format("{} ms, {}", ends_after / 1ms, marks));
      Plan plan = punctual_plan({1, 1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut);
      plan.traffic.marks = marks;
      for (SiteId site = 0; site < 4; ++site)
        plan.sites[site].delay_to[site ^ 2] = plan.sites[site].delay_to[site ^ 3] = 60ms;
      Forced stage(std::move(plan));
      const std::vector<Client*> clients = stage.connect_at(moves_after ? 0 : first_far, 2s);
      stage.set_split(first_far, true);
      if (moves_after) {
        stage.run_for(*moves_after);
        stage.stay_at(first_far, {});
      }
      stage.run_for(ends_after);
      stage.reconnect_at_first_site(clients);
      stage.run_for(2s);
      stage.expect_all_to_go_on();
    }
  }
}

TEST(ReusedPorts, AUdpFlowOutlivesALastFlowThatWasAcrossASplit) { expect_the_next_flow_to_go_on(2); }

TEST(ReusedPorts, AUdpFlowOutlivesALastFlowThatWasLeftAtAnIsolatedSite) { expect_the_next_flow_to_go_on(3); }

TEST(ReusedPorts, AUdpFlowOutlivesALastFlowThatMovedToAnIsolatedSite) {
  expect_the_next_flow_to_go_on(3, 5s);
}

// Like ReusedPorts.ATuplesNextFlowOutlivesAShortVisitToTheLastOnesSite, but every socket's packets look
// alike.
TEST(ReusedPorts, AUdpFlowWithNoMarksInheritsNoStay) {
  Plan plan = punctual_plan({1, 1, 1, 1}, /*udp=*/1, 300ms, Kind::kCut);
  plan.traffic.marks = false;
  Forced stage(std::move(plan));
  const std::vector<Client*> clients = stage.connect_at(2, 1600ms);
  stage.set_split(2, true);
  stage.run_for(700ms);
  stage.reconnect_at_first_site(clients);
  stage.run_for(200ms);
  stage.stay_at(2, 700ms);
  stage.expect_all_to_go_on();
}

// They begin at a cut-off site, open in a short visit to the majority, and come back for a while.
TEST(WaitingFlows, AUdpFlowThatOpensInAShortAbsenceFromACutOffSiteGoesOn) {
  for (const Duration away_for : {200ms, 500ms}) {
    Plan plan = punctual_plan({1, 1, 1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut);
    plan.traffic.marks = false;
    Forced stage(std::move(plan));
    stage.set_split(2, true);
    stage.stay_at(1, 1500ms);
    stage.players.connect_newcomers(48, 100ms);
    stage.run_for(1050ms);
    stage.stay_at(4, away_for);
    stage.stay_at(1, 500ms);
    stage.stay_at(4, 2s);
    stage.expect_all_to_go_on();
  }
}

// The network delivers the last flows' packets to a site across the split, while the next flows are served.
// The last flows came through site 2, and may have ended just before the split.
TEST(ReusedPorts, AUdpFlowOutlivesLateCopiesOfItsTuplesLastFlow) {
  for (const SiteId site : {2, 3}) {
    for (const auto& [copies, gap] : {std::pair<size_t, Duration>(3, 1s), {9, 200ms}}) {
      for (const bool at_once : {false, true}) {
        SCOPED_TRACE(fmt::format("{} {} {}", site, copies, at_once));
        Forced stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut));
        const std::vector<Client*> clients = stage.connect_at(2, 1s);
        stage.reconnect_at_first_site(clients);
        if (!at_once) stage.run_for(1s);
        stage.set_split(2, true);
        stage.run_for(at_once ? 800ms : 1s);
        for (size_t index = 0; index < copies; ++index) {
          for (const Client* client : clients) stage.deliver_datagram(site, client->connection(), index);
          stage.run_for(gap);
        }
        stage.run_for(1s);
        stage.expect_all_to_go_on();
      }
    }
  }
}

// Site 3 has never had these flows, so the copies are as a live client's packets.
TEST(WaitingFlows, AUdpFlowOutlivesCopiesOfItsOwnDatagramsAcrossASplit) {
  Forced stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut));
  const std::vector<Client*> clients = stage.connect_at(0, 1s);
  stage.set_split(2, true);
  for (size_t index = 0; index < 3; ++index) {
    stage.run_for(1s);
    for (const Client* client : clients) stage.deliver_datagram(3, client->connection(), index);
  }
  stage.run_for(1s);
  stage.expect_all_to_go_on();
}

// Their host's site is cut off just before it admits them, and is back when they are not yet a second old.
ptrdiff_t reset_under_a_second_old(double udp, Duration cut_after, Duration cut_for) {
  Plan plan = punctual_plan({1, 1, 1}, udp, 100ms, Kind::kCut);
  for (const SiteId site : {1, 2}) plan.sites[0].delay_to[site] = plan.sites[site].delay_to[0] = 160ms;
  Forced stage(std::move(plan));
  stage.place_in(0);
  stage.stay_at(1, 1s);
  stage.lag(1, Channel::kTunnel, 350ms);
  const std::vector<Client*> clients = stage.players.connect_newcomers(48);
  stage.run_for(cut_after - 350ms);
  stage.lag(1, Channel::kTunnel, {});
  stage.set_split(1, true);
  stage.run_for(cut_for);
  stage.set_split(1, false);
  const Time repaired = stage.world.now();
  stage.run_for(2s);
  stage.expect_no_finding_but(Breach::kWrongTcpReset);
  return std::ranges::count_if(clients, [&](const Client* client) {
    const Connection& one = client->connection();
    return one.reset_by_fabric && one.established && repaired - *one.established < 1s;
  });
}

TEST(ALateAdmit, OpensNoTcpConnectionThatIsResetWithinItsSecond) {
  EXPECT_EQ(reset_under_a_second_old(/*udp=*/0, 450ms, 900ms), 0);
  for (Duration cut_after = 400ms; cut_after <= 900ms; cut_after += 50ms)
    EXPECT_EQ(reset_under_a_second_old(/*udp=*/0, cut_after, 1600ms), 0) << cut_after / 1ms;
}

TEST(ALateAdmit, OpensNoUdpFlowThatAShortCutEnds) {
  EXPECT_EQ(reset_under_a_second_old(/*udp=*/1, 450ms, 900ms), 0);
}

// The game server lives. But a machine that is paused with its kernel looks like one that has lost power, and
// an agent that has not run for 5 s like one that is gone for good.
TEST(KnownIssueResets, APausedMachineOrALongStalledAgentKeepsItsClients) {
  const auto play = [](void (Process::*begin)(), void (Process::*end)(), Duration length) {
    Forced stage(punctual_plan({1, 1, 1}, /*udp=*/0));
    stage.connect_at(1, 1s);
    for (Process* host : stage.hosts_of(0)) (host->*begin)();
    stage.run_for(length);
    for (Process* host : stage.hosts_of(0)) (host->*end)();
    stage.run_for(1s);
    stage.expect_no_finding_but(Breach::kWrongTcpReset);
    return stage.reset();
  };
  const auto freeze = std::bind_front(play, &Process::freeze, &Process::thaw);
  const auto stall = std::bind_front(play, &Process::pause, &Process::resume);
  expect_wrong_resets(std::min(freeze(1500ms), stall(6s)), freeze(900ms) + stall(4900ms));
}

}  // namespace
}  // namespace ff::lab::sim
