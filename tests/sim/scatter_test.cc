// A connection that moves to a site whose home has just crashed waits for no wide-area round trip.
#include <gtest/gtest.h>

#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kOneWay = 50ms;

struct ScatterStage : Stage {
  ScatterStage() : Stage(plan()) {}

  static Plan plan() {
    Plan plan = plan_with({2, 1, 1, 1}, kOneWay);
    plan.traffic.udp = 0;
    plan.traffic.longest_life = 1h;
    plan.traffic.punctual = true;
    return plan;
  }
  void send_everyone_to(SiteId to) {
    for (SiteId site = 0; site < 4; ++site) router.shift(site, to);
  }
  uint64_t count(Counter counter) {
    return dynamic_cast<ForwarderProcess&>(forwarder(0, 1)).forwarder()->status().counters[counter];
  }
};

TEST(Scatter, AMovedPacketGoesByTheHomeInItsHostsSite) {
  ScatterStage stage;
  stage.send_everyone_to(1);
  stage.players.connect_newcomers(48, 700ms);
  stage.run_for(1s);
  stage.forwarder(0, 0).crash();
  stage.run_for(300ms);
  stage.send_everyone_to(0);
  stage.run_for(1500ms);
  EXPECT_GT(stage.count(Counter::kLookupScattered), 10);
  for (const Connection& connection : stage.world.history.connections()) {
    // One trip to the site and one to the host. A lookup would add two more.
    const Stream& stream = connection.streams[static_cast<size_t>(Direction::kToServer)];
    EXPECT_TRUE(stream.delivered > 2 || connection.ended) << "only a server's close may cut it short";
    EXPECT_LT(stream.worst_delay, connection.access_delay + 3 * kOneWay) << connection.name();
  }
  stage.expect_all_go_on();
}

TEST(Scatter, AFloodSoonSpendsItsCredit) {
  constexpr size_t kFlood = 60'000;
  ScatterStage stage;
  stage.connect();
  stage.forwarder(0, 0).crash();
  stage.run_for(300ms);
  for (size_t sent = 0; sent < kFlood; ++sent) {
    stage.players.send_forged(0, tcp::kAck);
    if (sent % 100 == 0) stage.run_for(1ms);
  }
  stage.run_for(100ms);
  EXPECT_GT(stage.count(Counter::kLookupWide), kFlood / 3);
  EXPECT_LT(stage.count(Counter::kLookupScattered), kFlood / 6);
}

}  // namespace
}  // namespace ff::lab::sim
