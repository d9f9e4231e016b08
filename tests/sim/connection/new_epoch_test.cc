// Connections that are opening while a seat moves.
#include <gtest/gtest.h>

#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

// Two rounds and a trip to the host do not fit into the deadline.
TEST(NewEpoch, ARoundThatMeetsANewEpochBeginsAgainAtOnce) {
  Stage stage(plan_with({1, 1, 1, 1}, 150ms));
  stage.fleet.add_forwarder(2);
  for (int step = 0; step < 100; ++step) {
    stage.players.connect_newcomers(2);
    stage.run_for(10ms);
  }
  stage.run_for(2s);
  EXPECT_EQ(stage.world.etcd.latest().sites[2].seating->forwarders.size(), 2U);
  EXPECT_EQ(std::ranges::count(stage.world.history.connections(), End::kRefused, &Connection::end), 0);
}

// A round to learn the epoch, another to learn the host and a third to win would not fit.
TEST(NewEpoch, AReusedTupleOpensThroughASiteThatKnowsNeitherItsHostNorTheEpoch) {
  constexpr SiteId kLast = 5;
  Plan plan = plan_with(std::vector<size_t>(kLast + 1, 1), 150ms);
  plan.traffic.udp = 0;
  Stage stage(plan);
  const auto delay_news = [&](Duration lag) {
    for (SiteId site = 0; site < kLast; ++site) {
      stage.world.network.link(site, kLast).lag[static_cast<size_t>(Channel::kTable)] = lag;
      stage.router.shift(site, lag > 0s ? 0 : kLast);
    }
    stage.router.shift(kLast, lag > 0s ? 0 : kLast);
  };
  delay_news(1h);
  stage.connect();
  stage.players.close_all();
  stage.run_for(3s);
  delay_news(0s);
  for (Host& host : stage.fleet.hosts) host.set_backend(0, host.node().site == 1 ? 100 : 1, false);
  stage.run_for(1s);
  stage.world.etcd.add_lag(kLast, 10s);
  stage.forwarder(2, 0).crash();
  stage.forwarder(2, 0).restart();
  stage.run_for(150ms);
  const std::deque<Connection>& all = stage.world.history.connections();
  for (size_t left = all.size(); left > 0; --left) stage.players.reconnect(all[left - 1]);
  stage.run_for(3s);
  EXPECT_EQ(std::ranges::count_if(all, [](const Connection& one) { return !one.established; }), 0);
}

}  // namespace
}  // namespace ff::lab::sim
