// No datagram shows that its flow is not being served beyond a split, so a UDP flow that is cut off gets no
// error. It waits, and goes on when the split ends.
#include <gtest/gtest.h>

#include "tests/sim/mending.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// The servers are in site 0. The last site, where the clients are, is cut off alone or with a second.
TEST(WaitingFlows, AUdpFlowThatIsCutOffGetsNoErrorAndGoesOnWhenTheSplitEnds) {
  for (const SiteId first_far : {2, 3}) {
    for (const Duration gap : {50ms, 450ms, 1100ms}) {
      for (const bool marks : {false, true}) {
        for (const SiteId opens_at : {0, 3}) {
          SCOPED_TRACE(fmt::format("{} {} {} {}", first_far, gap / 1ms, marks, opens_at));
          Plan plan = punctual_plan({1, 1, 1, 1}, /*udp=*/1, gap, Kind::kCut);
          plan.traffic.marks = marks;
          Steered stage(std::move(plan));
          stage.place_in(0);
          stage.stay_at(opens_at, {});
          stage.players.connect_newcomers(24);
          stage.run_for(2s);
          stage.set_split(first_far, true);
          stage.stay_at(3, 6s);
          EXPECT_EQ(udp_flows_that_go_on(stage), 24);
        }
      }
    }
  }
}

// Each site is alone, and takes the others for dead. The clients' site hears its near neighbour first, and
// the two are a majority against the hosts' site until that is heard too.
TEST(WaitingFlows, OneGoesOnThoughTheSitesOfAThreeWaySplitAreHeardOneByOne) {
  for (const Duration far : {60ms, 100ms, 170ms}) {
    for (Duration length = 3s; length < 3050ms; length += 10ms) {
      Plan plan = punctual_plan({1, 1, 1}, /*udp=*/1, 20ms, Kind::kCut);
      plan.sites = plan_with({1, 1, 1}, far).sites;
      plan.sites[1].delay_to[2] = plan.sites[2].delay_to[1] = 5ms;
      Steered stage(std::move(plan));
      stage.place_in(0);
      stage.stay_at(2, {});
      stage.players.connect_newcomers(24);
      stage.run_for(2s);
      stage.set_split(1, true);
      stage.cut(1, 2);
      stage.run_for(length);
      EXPECT_EQ(udp_flows_that_go_on(stage), 24) << far / 1ms << " " << length / 1ms;
    }
  }
}

// They send once a second. The router takes them across the split for single packets.
TEST(WaitingFlows, OneThatVisitsACutOffSiteTwiceGoesOn) {
  Steered stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, 1s, Kind::kCut));
  stage.place_in(0);
  stage.stay_at(0, {});
  stage.players.connect_newcomers(48);
  stage.run_for(1500ms);
  stage.set_split(2, true);
  for (int visit = 0; visit < 3; ++visit) {
    stage.stay_at(0, visit == 0 ? 1400ms : 700ms);
    stage.stay_at(2, 300ms);
    stage.stay_at(0, {});
    for (Client& client : stage.players.clients()) client.begin_exchange();
  }
  stage.run_for(2s);
  EXPECT_EQ(udp_flows_that_go_on(stage), 48);
}

// Hosts beyond the split still hold their tuples, and the router moves them within their side.
TEST(WaitingFlows, ANewOneOnAHeldTupleOpensWhenTheSplitEnds) {
  for (const Duration gap : {100ms, 600ms}) {
    Steered stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, gap, Kind::kCut));
    stage.place_in(0);
    stage.stay_at(2, {});
    const std::vector<Client*> last = stage.players.connect_newcomers(16);
    stage.run_for(2s);
    stage.set_split(2, true);
    stage.run_for(2500ms);
    stage.players.close_all();
    for (const Client* client : last) stage.players.reconnect(client->connection());
    stage.run_for(1100ms);
    stage.stay_at(3, 2s);
    EXPECT_EQ(udp_flows_that_go_on(stage), 16) << gap / 1ms;
  }
}

// A half of the sites meets every majority, so it knows that no host beyond has a fresh tuple.
TEST(WaitingFlows, ANewOneThatNoHostCanHaveIsStillRefusedInTime) {
  Steered stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, 1s, Kind::kCut));
  stage.set_split(2, true);
  stage.run_for(400ms);
  EXPECT_EQ(stage.newcomers_refused(), 48U);
}

// A flow is served in site 3, which is then cut off with site 4. It sends to the other side for a moment.
struct VisitAcrossASplit : Steered {
  explicit VisitAcrossASplit(bool loses_route)
      : Steered(punctual_plan({1, 1, 1, 1, 1}, /*udp=*/1, 100ms, Kind::kMixed)) {
    place_in(3);
    stay_at(3, {});
    flow = &players.connect_newcomers(1, 100ms).front()->connection();
    while (flow->server == nullptr && !flow->ended) run_for(20us);
    if (loses_route) lag(3, Channel::kTable, 1h);
    run_for(700ms);
    EXPECT_TRUE(flow->established);
    set_split(3, true);
    stay_at(1, 150ms);
    stay_at(3, {});
  }

  const Connection* flow;
};

// With no route at the homes, the visit looks like a new flow's second try.
TEST(WaitingFlows, AUdpFlowThatVisitsTheMajorityInASplitGoesOn) {
  for (const bool loses_route : {false, true}) {
    VisitAcrossASplit stage(loses_route);
    stage.run_for(5s);
    EXPECT_FALSE(stage.flow->ended) << loses_route;
  }
}

// An error names only the ports.
TEST(WaitingFlows, ALateDatagramOfAPortsLastSessionDoesNotEndItsNextInASplit) {
  Steered stage(punctual_plan({1, 1, 1, 1, 1}, /*udp=*/1, 100ms, Kind::kMixed));
  stage.place_in(3);
  stage.stay_at(3, {});
  Client& last = *stage.players.connect_newcomers(1, 100ms).front();
  stage.run_for(700ms);
  PacketSpace space;
  const Buffer straggler = copy_of(build_udp(space, last.connection().flow, Direction::kToServer,
                                             last.connection().message(Direction::kToServer, 0)));
  stage.set_split(3, true);
  last.leave(End::kVanished);
  stage.run_for(1800ms);
  stage.players.reconnect(last.connection());
  const Connection& next = stage.world.history.connections().back();
  stage.stay_at(3, 200ms);
  ASSERT_TRUE(next.established && next.flow == last.connection().flow);
  stage.fleet.forwarders.front().receive_from_player(straggler);
  stage.run_for(5s);
  EXPECT_FALSE(next.ended);
}

}  // namespace
}  // namespace ff::lab::sim
