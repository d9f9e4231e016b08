// A dead host's silent clients, while the forwarders that are to tell them stall.
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

// A home that looks such a flow up briefs the others, which then leave it alone. So that lookup must
// outlast the stalls.
TEST(StalledResets, ListeningUdpClientsAreToldThoughTheForwardersKeepStalling) {
  Plan plan = plan_with({1, 1, 1});
  plan.traffic.udp = 1;
  plan.traffic.punctual = true;
  plan.traffic.retransmit = plan.traffic.udp_patience = 200s;
  Stage stage(std::move(plan));
  stage.run_for(3s);
  stage.players.connect_newcomers(24, std::nullopt);
  stage.run_for(2s);
  stage.darken(0);
  stage.run_for(1400ms);
  for (int stalls = 0; stalls < 12; ++stalls) {
    stage.pause({&stage.forwarder(1, 0), &stage.forwarder(2, 0)}, 300ms);
    stage.run_for(100ms);
  }
  stage.run_for(10s);
  for (const Connection& one : stage.world.history.connections())
    EXPECT_TRUE(!one.server->died || one.ended) << one.name() << " still waits";
}

TEST(StalledResets, SoAreThoseOfAHostThatCannotAnswerThem) {
  Plan plan = plan_with({1, 1, 1});
  plan.traffic.udp = 1;
  plan.traffic.punctual = true;
  plan.traffic.retransmit = plan.traffic.udp_patience = 200s;
  Stage stage(std::move(plan));
  stage.players.connect_newcomers(24, std::nullopt);
  stage.run_for(5s);
  stage.world.findings.collect();  // The judge knows nothing of routes.
  for (Host& host : stage.fleet.hosts) host.set_route_to_players(false);
  stage.run_for(900ms);
  stage.pause({&stage.forwarder(0, 0), &stage.forwarder(1, 0), &stage.forwarder(2, 0)}, 900ms);
  stage.run_for(2s);
  for (const Connection& one : stage.world.history.connections()) EXPECT_TRUE(one.ended) << one.name();
}

}  // namespace
}  // namespace ff::lab::sim
