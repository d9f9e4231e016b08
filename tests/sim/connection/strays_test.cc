// No packet follows the route of its tuple's last connection.
#include <gtest/gtest.h>

#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

constexpr size_t kConnections = 48;

// Site 0 hears no table messages while the connections end, their holds go, and the tuples open again.
void move_to_a_site_that_missed_the_reuse(size_t forwarders, bool during_a_cut = false) {
  Plan plan = plan_with({forwarders, 1, 1, 1, 1});
  plan.traffic.udp = 0;
  Stage stage(plan);
  const auto send_everyone_to = [&](SiteId to) {
    for (SiteId site = 0; site < plan.sites.size(); ++site) stage.router.shift(site, to);
  };
  stage.world.plan.convergence = 1h;
  send_everyone_to(1);
  const std::vector<Client*> clients = stage.players.connect_newcomers(kConnections);
  stage.run_for(1s);
  stage.players.close_all();
  for (SiteId from = 1; from < plan.sites.size(); ++from)
    stage.world.network.link(from, 0).lag[static_cast<size_t>(Channel::kTable)] = 1h;
  stage.run_for(25s);
  for (const Client* client : clients) stage.players.reconnect(client->connection());
  stage.run_for(1s);

  if (during_a_cut) {
    for (SiteId peer = 1; peer < plan.sites.size(); ++peer) stage.cut(0, peer);
    stage.world.timeline.after(700ms, [&] {
      for (SiteId peer = 1; peer < plan.sites.size(); ++peer)
        stage.world.network.link(0, peer).cuts = stage.world.network.link(peer, 0).cuts = 0;
    });
    stage.run_for(400ms);
  }
  send_everyone_to(0);
  stage.progress.require_open_connections_work();
  EXPECT_EQ(stage.fleet.counters()[Counter::kDropStray], 0U);
  for (const Connection& connection : stage.world.history.connections())
    EXPECT_TRUE(connection.established && !connection.reset_by_fabric) << connection.name();
}

TEST(Strays, AnIngressDoubtsItsOwnHomesOldRoute) { move_to_a_site_that_missed_the_reuse(1); }
TEST(Strays, AHomeWithholdsItsOldRouteFromAnotherIngress) { move_to_a_site_that_missed_the_reuse(3); }
TEST(Strays, NorDoesItGiveItOutWhileTheOldHostIsSuspect) { move_to_a_site_that_missed_the_reuse(1, true); }

}  // namespace
}  // namespace ff::lab::sim
