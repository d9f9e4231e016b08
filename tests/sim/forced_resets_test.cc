// Wrong resets that a deadline forces. journal/forced-resets.md gives each one's twin: a run that looks the
// same to every node that could act, and in which the reset is owed.
#include <gtest/gtest.h>

#include "lab/rules/known_issues.h"
#include "lab/rules/socket_marks.h"
#include "tests/known_issue.h"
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
  // More than the site's forwarder keeps fingerprints of. They are for no service, and go no further.
  void flood_with_datagrams(SiteId site, Flow flow) {
    flow.service.port = 9;
    for (uint32_t number = 0; number < 1'200'000; ++number) {
      flow.client.port = static_cast<uint16_t>(1024 + number % 60'000);
      PacketSpace space;
      const Bytes packet = build_udp(space, flow, Direction::kToServer, {});
      mark_as_linux(space, flow.is_v4(), 0, number / 60'000);
      fleet.forwarders[site].receive_from_player(copy_of(packet));
    }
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
  // Of the flows that have followed another on their tuple.
  ptrdiff_t next_flows_reset(std::optional<bool> v4 = std::nullopt) const {
    return std::ranges::count_if(world.history.connections(), [&](const Connection& one) {
      return one.previous != nullptr && one.established && one.reset_by_fabric && v4 != !one.flow.is_v4();
    });
  }
};

Flow v4_flow_of(const std::vector<Client*>& clients) {
  return (*std::ranges::find_if(clients, [](const Client* one) { return one->connection().flow.is_v4(); }))
      ->connection()
      .flow;
}

void expect_wrong_resets(ptrdiff_t resets, ptrdiff_t in_the_control) {
  EXPECT_EQ(in_the_control, 0);
  expect_known_issue("live connections were reset",
                     [&] { EXPECT_EQ(resets, 0) << "live connections were reset"; });
}

// The isolated site serves them all along, and the cut ends before the router has moved anybody.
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
}

// The last flow ends just after the packet that draws its error, at a site that is far from the client. The
// sites from `first_far` on are cut off. With `moves_after`, it comes there only that long after the cut.
ptrdiff_t reset_by_the_last_flows_error(SiteId first_far, Duration ends_after, bool marks,
                                        std::optional<Duration> moves_after = std::nullopt) {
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
  stage.expect_no_finding_but(Breach::kWrongUdpReset, known_issue::kInheritedReset);
  return stage.next_flows_reset();
}

TEST(ReusedPorts, AUdpFlowOutlivesTheErrorOfItsTuplesLastFlow) {
  for (Duration ends_after = 900ms; ends_after <= 1500ms; ends_after += 50ms) {
    for (const bool marks : {false, true})
      EXPECT_EQ(reset_by_the_last_flows_error(2, ends_after, marks), 0) << ends_after / 1ms;
  }
}

// The router has left the last flow at an isolated site for over 1.5 s.
TEST(ReusedPorts, AUdpFlowOutlivesAnIsolatedSitesErrorForItsTuplesLastFlow) {
  for (Duration ends_after = 900ms; ends_after <= 1700ms; ends_after += 50ms) {
    for (const bool marks : {false, true})
      EXPECT_EQ(reset_by_the_last_flows_error(3, ends_after, marks), 0) << ends_after / 1ms;
  }
}

// Its gate cannot tell it from a flow that pauses beside a dark site, which must not wait after each pause.
TEST(KnownIssueResets, AUdpFlowOutlivesTheErrorOfALastFlowThatMovedToAnIsolatedSite) {
  const auto play = [](Duration ends_after) {
    return reset_by_the_last_flows_error(3, ends_after, /*marks=*/true, /*moves_after=*/5s);
  };
  ptrdiff_t reset = 0;
  for (Duration ends_after = 900ms; ends_after <= 1700ms; ends_after += 50ms) reset += play(ends_after);
  expect_wrong_resets(reset, play(500ms));
}

// Like ReusedPorts.ATuplesNextFlowOutlivesAShortVisitToTheLastOnesSite, but every socket's packets look
// alike.
TEST(KnownIssueResets, AUdpFlowWithNoMarksInheritsNoStay) {
  const auto play = [](bool marks) {
    Plan plan = punctual_plan({1, 1, 1, 1}, /*udp=*/1, 300ms, Kind::kCut);
    plan.traffic.marks = marks;
    Forced stage(std::move(plan));
    const std::vector<Client*> clients = stage.connect_at(2, 1600ms);
    stage.set_split(2, true);
    stage.run_for(700ms);
    stage.reconnect_at_first_site(clients);
    stage.run_for(200ms);
    stage.stay_at(2, 700ms);
    stage.set_split(2, false);
    stage.run_for(2s);
    stage.expect_no_finding_but(Breach::kWrongUdpReset, known_issue::kInheritedReset);
    return stage.next_flows_reset();
  };
  expect_wrong_resets(play(false), play(true));
}

// They begin at a cut-off site, and open in a short visit to the majority. The site that they come back to
// takes their pause for jitter, and refuses flows that have been open for a moment.
TEST(KnownIssueResets, AUdpFlowThatOpensInAShortAbsenceFromACutOffSiteGoesOn) {
  const auto play = [](Duration away_for) {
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
    stage.expect_no_finding_but(Breach::kWrongUdpReset);
    return std::ssize(stage.world.findings.all());
  };
  expect_wrong_resets(play(200ms), play(500ms));
}

enum class Copies : uint8_t { kLater, kAfterAFlood, kAtOnce };

// The network delivers the last flows' packets to a site across the split, `gap` apart, while the next flows
// are served. The last flows came through site 2.
ptrdiff_t reset_by_late_copies(SiteId site, size_t copies, Duration gap, Copies when = Copies::kLater) {
  Forced stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut));
  const std::vector<Client*> clients = stage.connect_at(2, 1s);
  stage.reconnect_at_first_site(clients);
  if (when != Copies::kAtOnce) stage.run_for(1s);
  if (when == Copies::kAfterAFlood) stage.flood_with_datagrams(site, v4_flow_of(clients));
  stage.set_split(2, true);
  stage.run_for((when == Copies::kAtOnce ? 800ms : 1s) - gap);
  for (size_t sent = 1; sent <= copies; ++sent) {
    stage.run_for(gap);
    for (const Client* client : clients) stage.deliver_datagram(site, client->connection(), sent - 1);
  }
  stage.run_for(1s);
  stage.expect_no_finding_but(Breach::kWrongUdpReset, known_issue::kInheritedReset);
  return stage.next_flows_reset();
}

TEST(ReusedPorts, AUdpFlowOutlivesLateCopiesOfItsTuplesLastFlow) {
  EXPECT_EQ(reset_by_late_copies(2, 3, 1s), 0);
  EXPECT_EQ(reset_by_late_copies(2, 9, 200ms), 0);
}

// That forwarder has never seen them, so they are as a live client's.
TEST(KnownIssueResets, AUdpFlowOutlivesLatePacketsOfItsTuplesLastFlowAtAnotherSite) {
  expect_wrong_resets(reset_by_late_copies(3, 3, 1s), reset_by_late_copies(3, 0, 1s));
}

// So are copies of a live flow's own datagrams, at a site across the split that it has never come to.
TEST(KnownIssueResets, AUdpFlowOutlivesCopiesOfItsOwnDatagramsAcrossASplit) {
  const auto play = [](size_t copies) {
    Forced stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut));
    const std::vector<Client*> clients = stage.connect_at(0, 1s);
    stage.set_split(2, true);
    for (size_t index = 0; index < copies; ++index) {
      stage.run_for(1s);
      for (const Client* client : clients) stage.deliver_datagram(3, client->connection(), index);
    }
    stage.run_for(1s);
    return stage.reset();
  };
  expect_wrong_resets(play(3), play(1));
}

// One that has forgotten them is no wiser. To go by their ids instead would leave the flows of the next test
// hanging.
TEST(KnownIssueResets, AUdpFlowOutlivesLateCopiesThatABusyForwarderHasForgotten) {
  expect_wrong_resets(reset_by_late_copies(2, 3, 1s, Copies::kAfterAFlood), reset_by_late_copies(2, 3, 1s));
}

// Like ReusedPorts.ASparseFlowIsRefusedWhicheverIdsItDraws.
TEST(ReusedPorts, ASparseFlowIsRefusedWhicheverIdsItDrawsAtABusyForwarder) {
  Forced stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, 700ms, Kind::kCut));
  const std::vector<Client*> clients = stage.connect_at(2, 3s);
  stage.flood_with_datagrams(2, v4_flow_of(clients));
  stage.set_split(2, true);
  stage.run_for(300ms);
  stage.players.close_all();
  for (const Client* client : clients) stage.players.reconnect(client->connection());
  stage.run_for(2s);
  for (const Connection& one : stage.world.history.connections())
    EXPECT_TRUE(one.previous == nullptr || one.ended) << one.name();
  EXPECT_TRUE(stage.world.findings.all().empty());
}

// Each datagram has come here before, as when only a short counter tells them apart.
TEST(ReusedPorts, AnIpv6FlowThatRepeatsItsDatagramsIsResetInTime) {
  for (const Duration gap : {50ms, 500ms}) {
    Forced stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, gap, Kind::kCut));
    std::vector<Client*> clients = stage.connect_at(2, 1s);
    std::erase_if(clients, [](const Client* one) { return one->connection().flow.is_v4(); });
    ASSERT_FALSE(clients.empty());
    stage.set_split(2, true);  // So that no server gets them early.
    for (const Client* client : clients) {
      for (size_t index = 0; index < 200; ++index) {
        if (index * gap > 2s) stage.deliver_datagram(2, client->connection(), index);
      }
    }
    stage.run_for(10ms);
    stage.set_split(2, false);
    stage.run_for(2s);
    stage.set_split(2, true);
    stage.run_for(2s);
    for (const Client* client : clients) EXPECT_TRUE(client->connection().reset_by_fabric) << gap / 1ms;
  }
}

// The twin of that one: with no ids, copies that follow on from their flow are as its own repeats.
TEST(KnownIssueResets, AnIpv6FlowOutlivesCopiesThatFollowOnFromItsTuplesLastFlow) {
  expect_wrong_resets(reset_by_late_copies(2, 8, 200ms, Copies::kAtOnce), reset_by_late_copies(2, 8, 200ms));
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
  if (udp == 0) stage.expect_no_finding_but(Breach::kWrongTcpReset);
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

// Its ingress has not heard that it opened, and owes it a refusal within 2 s of its first packet.
TEST(KnownIssueResets, AUdpFlowThatOpensAsItsHostIsCutOffGetsItsSecond) {
  ptrdiff_t reset = 0;
  for (Duration cut_after = 400ms; cut_after <= 900ms; cut_after += 50ms)
    reset += reset_under_a_second_old(/*udp=*/1, cut_after, 1200ms);
  expect_wrong_resets(reset, reset_under_a_second_old(/*udp=*/1, 450ms, 900ms));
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
