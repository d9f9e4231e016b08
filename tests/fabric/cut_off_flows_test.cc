// A UDP flow beside a split is neither told of it nor held up by it.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

// Returns a flow that has opened through the first site, on a host of another or of that site.
Flow open_flow(WiredFabric& fabric, bool far) {
  for (uint16_t port = 1;; ++port) {
    const Flow flow = flow_from(port, Protocol::kUdp);
    fabric.from_player(1, udp_packet(flow));
    fabric.run_for(100ms);
    if ((fabric.forwarder(1).votes(flow).at(0).host != NodeId{4}) == far) return flow;
  }
}

TEST(CutOffFlows, OneThatIsLeftAtAnIsolatedSiteGetsNoErrorAndGoesOn) {
  WiredFabric fabric;
  const Flow flow = open_flow(fabric, /*far=*/true);
  fabric.frozen = {2, 3, 5, 6};
  fabric.to_players.clear();
  for (int sent = 0; sent < 10; ++sent) {
    fabric.run_for(450ms);
    fabric.from_player(1, udp_packet(flow));
  }
  fabric.run_for(1s);
  fabric.frozen = {};
  fabric.run_for(100ms);
  fabric.to_servers.clear();
  fabric.from_player(1, udp_packet(flow));
  fabric.run_for(900ms);
  EXPECT_EQ(fabric.to_players.size(), 0);
  EXPECT_EQ(fabric.to_servers.size(), 1);
}

TEST(CutOffFlows, OneThatReachesItsHostAfterAPauseIsServedAtOnce) {
  WiredFabric fabric;
  const Flow flow = open_flow(fabric, /*far=*/false);
  fabric.frozen = {2, 3, 5, 6};
  fabric.run_for(1500ms);
  fabric.to_servers.clear();
  for (int sent = 0; sent < 2; ++sent) fabric.from_player(1, udp_packet(flow));
  fabric.run_for(20ms);
  EXPECT_EQ(fabric.to_servers.size(), 2);
}

}  // namespace
}  // namespace ff
