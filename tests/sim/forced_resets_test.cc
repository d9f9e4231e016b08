// Wrong resets that a deadline forces. journal/forced-resets.md gives each one's twin: a run that looks the
// same to every node that could act, and in which the reset is owed.
#include <gtest/gtest.h>

#include "lab/rules/socket_marks.h"
#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// The checks would throw at the first wrong reset.
struct Forced : Steered {
  explicit Forced(Plan plan) : Steered(std::move(plan)) { world.findings.collect(); }

  std::vector<Client*> connect_at(SiteId site, Duration settle) {
    place_in(0);
    stay_at(site, {});
    std::vector<Client*> clients = players.connect_newcomers(48);
    run_for(settle);
    return clients;
  }
  void reconnect_at_first_site(const std::vector<Client*>& clients) {
    players.close_all();
    stay_at(0, {});
    for (const Client* client : clients) players.reconnect(client->connection());
  }
  // Of the flows that have followed another on their tuple.
  ptrdiff_t next_flows_reset() const {
    return std::ranges::count_if(world.history.connections(), [](const Connection& one) {
      return one.previous != nullptr && one.established && one.reset_by_fabric;
    });
  }
};

void expect_wrong_resets(ptrdiff_t resets) {
  expect_known_issue("live connections were reset",
                     [&] { EXPECT_EQ(resets, 0) << "live connections were reset"; });
}

// The isolated site serves them all along, and the cut ends before the router has moved anybody.
TEST(KnownIssueResets, UdpFlowsOfAnIsolatedSiteGoOn) {
  Forced stage(punctual_plan({1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut));
  stage.connect_at(0, 1s);
  stage.set_split(1, true);
  stage.run_for(2s);
  stage.set_split(1, false);
  stage.run_for(2s);
  expect_wrong_resets(stage.reset());
}

// The last flow ends just after the packet that draws its error, at a site that is far from the client.
TEST(KnownIssueResets, AUdpFlowOutlivesTheErrorOfItsTuplesLastFlow) {
  ptrdiff_t reset = 0;
  for (Duration ends_after = 1100ms; ends_after <= 1500ms; ends_after += 50ms) {
    Plan plan = punctual_plan({1, 1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut);
    for (SiteId site = 0; site < 4; ++site)
      plan.sites[site].delay_to[site ^ 2] = plan.sites[site].delay_to[site ^ 3] = 60ms;
    Forced stage(std::move(plan));
    const std::vector<Client*> clients = stage.connect_at(2, 2s);
    stage.set_split(2, true);
    stage.run_for(ends_after);
    stage.reconnect_at_first_site(clients);
    stage.run_for(2s);
    reset += stage.next_flows_reset();
  }
  expect_wrong_resets(reset);
}

// Like ReusedPorts.ATuplesNextFlowOutlivesAShortVisitToTheLastOnesSite, but every socket's packets look
// alike.
TEST(KnownIssueResets, AUdpFlowWithNoMarksInheritsNoStay) {
  Plan plan = punctual_plan({1, 1, 1, 1}, /*udp=*/1, 300ms, Kind::kCut);
  plan.traffic.marks = false;
  Forced stage(std::move(plan));
  const std::vector<Client*> clients = stage.connect_at(2, 1600ms);
  stage.set_split(2, true);
  stage.run_for(700ms);
  stage.reconnect_at_first_site(clients);
  stage.run_for(200ms);
  stage.stay_at(2, 700ms);
  stage.set_split(2, false);
  stage.run_for(2s);
  expect_wrong_resets(stage.next_flows_reset());
}

// The network delivers the last flows' packets across the split, a second apart, while the next are served.
TEST(KnownIssueResets, AUdpFlowOutlivesLateCopiesOfItsTuplesLastFlow) {
  Forced stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut));
  const std::vector<Client*> clients = stage.connect_at(2, 1s);
  stage.reconnect_at_first_site(clients);
  stage.run_for(1s);
  stage.set_split(2, true);
  for (size_t sent = 1; sent <= 3; ++sent) {
    stage.run_for(1s);
    for (const Client* client : clients) {
      const Connection& last = client->connection();
      PacketSpace space;
      const Bytes packet =
          build_udp(space, last.flow, Direction::kToServer, last.message(Direction::kToServer, sent - 1));
      mark_as_linux(space, last.flow.is_v4(), last.number, sent);
      stage.fleet.forwarders[2].receive_from_player(copy_of(packet));
    }
  }
  stage.run_for(1s);
  expect_wrong_resets(stage.next_flows_reset());
}

// Their host's site is cut off just before it admits them, and is back when they are not yet a second old.
TEST(KnownIssueResets, AConnectionThatOpensAsItsHostIsCutOffGetsItsSecond) {
  ptrdiff_t reset = 0;
  for (Duration cut_after = 400ms; cut_after <= 900ms; cut_after += 50ms) {
    Plan plan = punctual_plan({1, 1, 1}, /*udp=*/0, 100ms, Kind::kCut);
    for (const SiteId site : {1, 2}) plan.sites[0].delay_to[site] = plan.sites[site].delay_to[0] = 160ms;
    Forced stage(std::move(plan));
    stage.place_in(0);
    stage.stay_at(1, 1s);
    stage.lag(1, Channel::kTunnel, 350ms);
    const std::vector<Client*> clients = stage.players.connect_newcomers(48);
    stage.run_for(cut_after - 350ms);
    stage.lag(1, Channel::kTunnel, {});
    stage.set_split(1, true);
    stage.run_for(1600ms);
    stage.set_split(1, false);
    const Time repaired = stage.world.now();
    stage.run_for(2s);
    reset += std::ranges::count_if(clients, [&](const Client* client) {
      const Connection& one = client->connection();
      return one.reset_by_fabric && repaired - *one.established < 1s;
    });
  }
  expect_wrong_resets(reset);
}

// Its machine is so starved that the agent does not run for 1.5 s. The game server lives.
TEST(KnownIssueResets, AStarvedHostKeepsItsClients) {
  Forced stage(punctual_plan({1, 1, 1}, /*udp=*/0));
  stage.connect_at(1, 1s);
  stage.pause(stage.hosts_of(0), 1500ms);
  stage.run_for(1s);
  expect_wrong_resets(stage.reset());
}

}  // namespace
}  // namespace ff::lab::sim
