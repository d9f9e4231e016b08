// What ends a UDP flow must not end its tuple's next one.
#include <gtest/gtest.h>

#include "tests/sim/mending.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// Of the flows that have followed another on their tuple.
ptrdiff_t next_flows_reset(const Stage& stage) {
  return std::ranges::count_if(stage.world.history.connections(), [](const Connection& one) {
    return one.previous != nullptr && one.established && one.reset_by_fabric;
  });
}

// The tuple's last flow was cut off at site 2. The next opens on its host's side, and is at site 2 for only
// the last 700 ms of the split.
TEST(ReusedPorts, ATuplesNextFlowOutlivesAShortVisitToTheLastOnesSite) {
  for (const Duration gap : {125ms, 1000ms}) {
    Routed stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, gap, Kind::kCut));
    stage.world.plan.convergence = 1h;
    stage.place_in(0);
    stage.stay_at(2, {});
    const std::vector<Client*> clients = stage.players.connect_newcomers(48);
    stage.run_for(1600ms);
    stage.set_split(2, true);
    stage.run_for(700ms);
    stage.players.close_all();
    stage.stay_at(0, {});
    for (const Client* client : clients) stage.players.reconnect(client->connection());
    stage.run_for(gap < 1s ? 200ms : 700ms);
    stage.stay_at(2, 700ms);
    stage.set_split(2, false);
    stage.run_for(2s);
    EXPECT_EQ(next_flows_reset(stage), 0) << gap / 1ms;
  }
}

// The last flow's packets come to the far side of a split just after it has begun, and a second later. It
// ends at about the second.
TEST(ReusedPorts, AUdpFlowOutlivesASparseLastFlowThatWasAcrossASplit) {
  for (Duration ends_after = 1100ms; ends_after <= 1250ms; ends_after += 10ms) {
    Plan plan = punctual_plan({1, 1, 1, 1}, /*udp=*/1, 1050ms, Kind::kCut);
    for (SiteId site = 0; site < 4; ++site)
      plan.sites[site].delay_to[site ^ 2] = plan.sites[site].delay_to[site ^ 3] = 60ms;
    Steered stage(std::move(plan));
    stage.world.findings.collect();
    stage.place_in(0);
    stage.stay_at(2, {});
    const std::vector<Client*> clients = stage.players.connect_newcomers(48);
    stage.run_for(2050ms);
    stage.set_split(2, true);
    stage.run_for(ends_after);
    stage.players.close_all();
    stage.stay_at(0, {});
    for (const Client* client : clients) stage.players.reconnect(client->connection());
    stage.run_for(1s);
    EXPECT_EQ(next_flows_reset(stage), 0) << ends_after / 1ms;
  }
}

// They try every 700 ms, in a split, on tuples that a host beyond still holds. Some draw IPv4 ids just behind
// the last flow's.
TEST(ReusedPorts, ASparseFlowGoesOnWhicheverIdsItDraws) {
  Steered stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, 700ms, Kind::kCut));
  stage.place_in(0);
  stage.stay_at(2, {});
  const std::vector<Client*> clients = stage.players.connect_newcomers(48);
  stage.run_for(3s);
  stage.set_split(2, true);
  stage.run_for(300ms);
  stage.players.close_all();
  for (const Client* client : clients) stage.players.reconnect(client->connection());
  stage.run_for(2s);
  EXPECT_EQ(udp_flows_that_go_on(stage), 48);
}

// The split follows each flow's first packet. A single one then comes in on its host's side.
TEST(ReusedPorts, ALonePacketOfAnUnconfirmedFlowIsDelivered) {
  Steered stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, 900ms, Kind::kCut));
  stage.place_in(0);
  stage.stay_at(2, {});
  const std::vector<Client*> clients = stage.players.connect_newcomers(48);
  stage.run_for(800ms);
  stage.set_split(2, true);
  stage.run_for(900ms);
  stage.stay_at(0, 600ms);
  for (const Client* client : clients) {
    const Stream& sent = client->connection().streams[static_cast<size_t>(Direction::kToServer)];
    EXPECT_EQ(sent.delivered, 3U) << client->connection().name();
  }
}

// On their host's side of a split. Returns the longest that any IPv4 packet has taken.
Duration worst_delay_in_a_split(Duration gap, bool marks) {
  Plan plan = punctual_plan({1, 1, 1, 1}, /*udp=*/1, gap, Kind::kCut);
  plan.traffic.marks = marks;
  Steered stage(std::move(plan));
  stage.place_in(0);
  stage.stay_at(0, {});
  const std::vector<Client*> clients = stage.players.connect_newcomers(48);
  stage.run_for(2100ms);
  stage.set_split(2, true);
  stage.run_for(4400ms);
  Duration worst{};
  for (const Client* client : clients) {
    const Connection& one = client->connection();
    const Stream& sent = one.streams[static_cast<size_t>(Direction::kToServer)];
    EXPECT_GE(sent.delivered + 1, sent.written.size()) << one.name();
    if (one.flow.is_v4()) worst = std::max(worst, sent.worst_delay);
  }
  return worst;
}

TEST(ReusedPorts, NoFlowWaitsAtItsGateInASplit) {
  const Duration usual = worst_delay_in_a_split(100ms, /*marks=*/false);
  EXPECT_LT(usual, 100ms);
  for (const Duration gap : {1000ms, 1300ms}) {
    for (const bool marks : {false, true}) EXPECT_LT(worst_delay_in_a_split(gap, marks), usual + 20ms);
  }
}

}  // namespace
}  // namespace ff::lab::sim
