// A fragmented flow's datagrams are joined at different forwarders, which then have no route for it yet.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

enum class Agents : uint8_t { kRun, kCrash, kHandOver };

// The node reads nothing for a while, as in its handover, and then all that has come.
void pause(WiredFabric& fabric, uint32_t id, Duration length, Agents agents) {
  const size_t first = fabric.tapped.size();
  fabric.frozen = {id};
  fabric.run_for(length);
  if (agents != Agents::kRun) {
    for (const uint32_t agent : {4, 5, 6})
      agents == Agents::kCrash ? fabric.crash_agent(agent) : void(fabric.hand_over(agent));
    fabric.run_for(20ms);
  }
  fabric.frozen = {};
  for (size_t index = first; index < fabric.tapped.size(); ++index) {
    const WiredFabric::Sent sent = fabric.tapped[index];
    if (sent.to == id) fabric.deliver(id, sent.bytes);
  }
}

constexpr uint16_t kFlows = 12;

// Each flow sends three. The last two are alike, as in some games, and both must arrive.
size_t arrivals(uint32_t paused, Duration length, Agents agents = Agents::kRun) {
  WiredFabric fabric;
  for (uint16_t port = 1; port <= kFlows; ++port)
    fabric.from_player(1, udp_packet(flow_from(port, Protocol::kUdp)));
  fabric.run_for(200ms);
  EXPECT_GT(fabric.holds(6), 0);
  for (uint16_t port = 1; port <= kFlows; ++port) {
    for (int copies = 0; copies < 2; ++copies)
      fabric.from_player(2, udp_packet(flow_from(port, Protocol::kUdp), 9));
  }
  pause(fabric, paused, length, agents);
  fabric.run_for(2s);
  return fabric.to_servers.size();
}

TEST(FirstDatagrams, AtAnotherIngressArriveOnceThoughANodeOnTheirWayPauses) {
  for (const uint32_t paused : {3, 6}) {
    for (const Duration length : {20ms, 40ms, 80ms})
      EXPECT_EQ(arrivals(paused, length), 3 * kFlows) << "node " << paused << ", " << length / 1ms << " ms";
  }
}

TEST(FirstDatagrams, ArriveOnceThoughTheirAgentRestartsToo) {
  EXPECT_EQ(arrivals(/*paused=*/3, 80ms, Agents::kCrash), 3 * kFlows);
}

// The first Admit is delivered, its answer is lost, and a new agent gets the second.
TEST(FirstDatagrams, OfNewFlowsArriveOnceThoughTheirAgentCrashesBeforeItsAnswerIsHeard) {
  WiredFabric fabric;
  for (uint16_t port = 1; port <= kFlows; ++port) {
    fabric.from_player(1, udp_packet(flow_from(port, Protocol::kUdp)));
    while (fabric.to_servers.size() < port) fabric.run_for(1ms);
    fabric.frozen = {1};
    fabric.run_for(5ms);
    for (const uint32_t agent : {4, 5, 6}) fabric.crash_agent(agent);
    fabric.frozen = {};
    fabric.run_for(2s);
    ASSERT_EQ(fabric.to_servers.size(), port);
  }
}

// Both copies wait for the successor.
TEST(FirstDatagrams, ArriveOnceThoughTheyWaitThroughAHandover) {
  EXPECT_EQ(arrivals(/*paused=*/6, 80ms, Agents::kHandOver), 3 * kFlows);
}

TEST(FirstDatagrams, ArriveOnceThoughTheirAgentHandsOverBetweenThem) {
  EXPECT_EQ(arrivals(/*paused=*/3, 80ms, Agents::kHandOver), 3 * kFlows);
}

}  // namespace
}  // namespace ff
