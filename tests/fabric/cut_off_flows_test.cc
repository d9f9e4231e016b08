// When a UDP flow that is cut off from its host gets its error.
#include <gtest/gtest.h>

#include "packet/parse.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

// Returns a flow that has opened through the first site, on a host of another.
Flow open_far_flow(WiredFabric& fabric) {
  for (uint16_t port = 1;; ++port) {
    const Flow flow = flow_from(port, Protocol::kUdp);
    fabric.from_player(1, udp_packet(flow));
    fabric.run_for(100ms);
    if (fabric.forwarder(1).votes(flow).at(0).host != NodeId{4}) return flow;
  }
}

// A real loop dates a packet from the start of the sleep that the packet ends.
TEST(CutOffFlows, ASparseOneIsAnsweredThoughItsPacketsEndTheForwardersSleeps) {
  WiredFabric fabric;
  const Flow flow = open_far_flow(fabric);
  fabric.frozen = {2, 3, 5, 6};
  fabric.to_players.clear();
  const Owned owned = udp_packet(flow);
  const Bytes packet = owned;
  for (int sent = 0; sent < 4; ++sent) {
    fabric.run_for(450ms);
    fabric.forwarder(1).on_player_packets({&packet, 1}, fabric.now - 20ms, fabric.now);
  }
  ASSERT_EQ(fabric.to_players.size(), 1);
  EXPECT_TRUE(parse_packet(fabric.to_players.front(), Direction::kToClient).is_port_unreachable());
}

}  // namespace
}  // namespace ff
