// So many datagrams are sent again at once that some share a place in the gate's memory of them.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

constexpr uint16_t kFlows = 1500;

// Each flow sends one to `ingress`, and node `paused` then reads nothing for a while.
size_t count_arrivals(WiredFabric& fabric, uint32_t ingress, uint32_t paused, Duration length) {
  fabric.to_servers.clear();
  const size_t first = fabric.tapped.size();
  fabric.frozen = {paused};
  for (uint16_t port = 1; port <= kFlows; ++port)
    fabric.from_player(ingress, udp_packet(flow_from(port, Protocol::kUdp), 8 + ingress));
  fabric.run_for(length);
  fabric.frozen = {};
  for (size_t index = first, end = fabric.tapped.size(); index < end; ++index) {
    const WiredFabric::Sent sent = fabric.tapped[index];
    if (sent.to == paused) fabric.deliver(paused, sent.bytes);
  }
  fabric.run_for(2s);
  return fabric.to_servers.size();
}

TEST(CrowdedDatagrams, AtAnotherIngressArriveOnceThoughANodeOnTheirWayPauses) {
  for (const uint32_t paused : {3, 6}) {
    for (const Duration length : {20ms, 40ms, 80ms}) {
      WiredFabric fabric;
      ASSERT_EQ(count_arrivals(fabric, 1, paused, 0ms), kFlows);
      EXPECT_EQ(count_arrivals(fabric, 2, paused, length), kFlows) << paused << ", " << length / 1ms << " ms";
    }
  }
}

TEST(CrowdedDatagrams, OfNewFlowsArriveOnceThoughTheirAgentPauses) {
  for (const Duration length : {20ms, 40ms, 80ms, 120ms}) {
    WiredFabric fabric;
    EXPECT_EQ(count_arrivals(fabric, 1, 6, length), kFlows) << length / 1ms << " ms";
  }
}

}  // namespace
}  // namespace ff
