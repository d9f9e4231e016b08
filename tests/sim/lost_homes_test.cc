// A host or a site dies while homes lose their votes.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

size_t turned_away(Stage& stage, double udp) {
  stage.world.plan.traffic.udp = udp;
  const size_t count = stage.newcomers_turned_away();
  stage.players.close_all();
  return count;
}

// Sites, the forwarders that crash beside the death, and whether the whole site dies.
class ADeathBesideACrash : public testing::TestWithParam<std::tuple<size_t, size_t, bool>> {};

TEST_P(ADeathBesideACrash, TurnsNoTcpClientAwayTenSecondsLater) {
  const auto [sites, crashes, whole_site] = GetParam();
  Plan plan = punctual_plan(std::vector<size_t>(sites, 1), /*udp=*/0, 100ms, Kind::kMixed);
  Routed stage(std::move(plan));
  stage.connect();
  whole_site ? stage.darken(2) : stage.hosts_of(2).front()->power_off();
  for (SiteId site = 0; site < crashes; ++site) stage.forwarder(site, 0).crash();
  stage.run_for(200ms);
  for (SiteId site = 0; site < crashes; ++site) stage.forwarder(site, 0).restart();
  const Time began = stage.world.now();
  stage.run_for(10s);
  EXPECT_EQ(turned_away(stage, /*udp=*/0), 0U);
  for (const double udp : {0, 1}) {
    while (turned_away(stage, udp) > 0 && stage.world.now() < began + 400s) stage.run_for(8s);
    std::cout << (udp > 0 ? "UDP" : "TCP") << " opens by " << (stage.world.now() - began) / 1s << " s\n";
  }
}

INSTANTIATE_TEST_SUITE_P(LostHomes, ADeathBesideACrash,
                         testing::Values(std::tuple(3, 1, true), std::tuple(6, 6, false)));

// Only the dead site and the crashed home have voted, and the clients have not heard their servers. The
// safety checks throw if a resent SYN reaches a second one.
TEST(LostHomes, ASynThatOnlyTheLostHomesKnewReachesNoSecondServer) {
  Plan plan = punctual_plan({1, 1, 1}, /*udp=*/0, 100ms, Kind::kMixed);
  plan.traffic.retransmit.reset();
  Routed stage(std::move(plan));
  stage.place_in(2);
  stage.stay_at(0, {});
  auto send = std::move(stage.world.send_to_player);
  bool deaf = true;
  stage.world.send_to_player = [&](SiteId from, Bytes bytes) {
    if (!deaf) send(from, bytes);
  };
  for (const SiteId from : {0, 2})
    stage.world.network.link(from, 1).lag[static_cast<size_t>(Channel::kTable)] = 1h;
  const std::vector<Client*> clients = stage.players.connect_newcomers(48);
  stage.run_for(150ms);
  ASSERT_TRUE(
      std::ranges::all_of(clients, [](Client* client) { return client->connection().server != nullptr; }));
  stage.darken(2);
  stage.forwarder(0, 0).crash();
  for (const SiteId from : {0, 2})
    stage.world.network.link(from, 1).lag[static_cast<size_t>(Channel::kTable)] = 0s;
  stage.run_for(200ms);
  stage.forwarder(0, 0).restart();
  for (Host& host : stage.fleet.hosts) host.set_backend(0, 100, /*draining=*/false);
  stage.run_for(10s);
  deaf = false;
  stage.run_for(30s);
  for (Client* client : clients) EXPECT_FALSE(client->connection().established);
}

}  // namespace
}  // namespace ff::lab::sim
