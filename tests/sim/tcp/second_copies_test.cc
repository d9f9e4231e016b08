// A connection whose handshake waited out one restart of its agent, and whose data meets the next.
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

TEST(SecondCopies, ASlowHandshakeDoesNotMakeTheNextOutageLate) {
  Plan plan = plan_with({1, 1, 1});
  plan.traffic.udp = 0;
  plan.traffic.retransmit.reset();
  plan.traffic.punctual = true;
  Stage stage(std::move(plan));
  const auto restart_agents = [&](Duration outage) {
    for (Host& host : stage.fleet.hosts) host.crash();
    stage.run_for(outage);
    for (Host& host : stage.fleet.hosts) host.restart();
  };
  const std::vector<Client*> clients = stage.players.connect_newcomers(48, 700ms);
  restart_agents(400ms);
  stage.run_for(700ms);
  restart_agents(150ms);
  stage.run_for(3s);
  size_t hit = 0;
  for (const Client* client : clients) {
    const Connection& connection = client->connection();
    ASSERT_GT(connection.established.value() - connection.first_sent, 400ms);
    const Duration delay = connection.streams[static_cast<size_t>(Direction::kToServer)].worst_delay;
    EXPECT_LT(delay, 1s) << connection.name();
    hit += delay > 400ms ? 1 : 0;
  }
  EXPECT_GT(hit, 0U);
}

}  // namespace
}  // namespace ff::lab::sim
