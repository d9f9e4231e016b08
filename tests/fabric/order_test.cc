// A UDP flow whose path stays the same keeps its order.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

// The ingress keeps the datagrams of the pause's end. A datagram's length is its number.
TEST(Order, HoldsThroughAnAgentsPause) {
  constexpr uint16_t kFlows = 1500;
  WiredFabric fabric;
  for (size_t number = 1; number <= 75; ++number) {
    if (number == 20) fabric.paused = {4, 5, 6};
    ASSERT_EQ(fabric.forwarder(1).announcement(), Announcement::kPreferred) << "the router would move flows";
    if (number == 60) fabric.paused.clear();
    for (uint16_t port = 1; port <= kFlows; ++port) {
      fabric.from_player(1, udp_packet(flow_from(port, Protocol::kUdp), number));
      if (port % (kFlows / 20) == 0) fabric.run_for(1ms);
    }
  }
  fabric.run_for(1s);
  std::map<uint16_t, size_t> latest;
  size_t overtaken = 0;
  for (const WiredFabric::Sent& sent : fabric.to_servers) {
    const Packet packet = parse_packet(sent.bytes, Direction::kToServer);
    size_t& before = latest[packet.flow.client.port];
    overtaken += packet.payload.size() < before ? 1 : 0;
    before = std::max(before, packet.payload.size());
  }
  EXPECT_EQ(std::ranges::count(latest | std::views::values, 75), kFlows);
  EXPECT_EQ(overtaken, 0);
}

}  // namespace
}  // namespace ff
