// A fragmented flow's datagrams are joined at different forwarders, which then have no route for it yet.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

// The node reads nothing for a while, as in its handover, and then all that has come.
void pause(WiredFabric& fabric, uint32_t id, Duration length) {
  const size_t first = fabric.tapped.size();
  fabric.frozen = {id};
  fabric.run_for(length);
  fabric.frozen = {};
  for (size_t index = first; index < fabric.tapped.size(); ++index) {
    const WiredFabric::Sent sent = fabric.tapped[index];
    if (sent.to == id) fabric.deliver(id, sent.bytes);
  }
}

// Each is sent twice, as some games do, and both must arrive.
TEST(FirstDatagrams, AtAnotherIngressArriveOnceThoughANodeOnTheirWayPauses) {
  constexpr uint16_t kFlows = 12;
  for (const uint32_t paused : {3, 6}) {
    for (const Duration length : {20ms, 40ms, 80ms}) {
      WiredFabric fabric;
      for (uint16_t port = 1; port <= kFlows; ++port)
        fabric.from_player(1, udp_packet(flow_from(port, Protocol::kUdp)));
      fabric.run_for(200ms);
      ASSERT_GT(fabric.holds(6), 0);
      for (uint16_t port = 1; port <= kFlows; ++port) {
        for (int copies = 0; copies < 2; ++copies)
          fabric.from_player(2, udp_packet(flow_from(port, Protocol::kUdp), 9));
      }
      pause(fabric, paused, length);
      fabric.run_for(2s);
      EXPECT_EQ(fabric.to_servers.size(), 3 * kFlows) << "node " << paused << ", " << length / 1ms << " ms";
    }
  }
}

}  // namespace
}  // namespace ff
