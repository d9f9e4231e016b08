// Nothing shows that a UDP flow has ended, so its hold and its votes stay for five minutes.
#include <gtest/gtest.h>

#include <map>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

constexpr uint16_t kMaxFlows = 160;

// Each is answered, and sends once more.
void play_short_udp_flows(WiredFabric& fabric, uint16_t flows) {
  for (uint16_t port = 1; port <= flows; ++port) {
    const Owned datagram = udp_packet(flow_from(port, Protocol::kUdp));
    const size_t earlier = fabric.to_servers.size();
    fabric.from_player(1 + port % 3, datagram);
    fabric.run_for(25ms);
    if (fabric.to_servers.size() == earlier) continue;
    fabric.answer_as_server(parse_packet(datagram, Direction::kToServer), 0);
    fabric.from_player(1 + port % 3, datagram);
  }
  fabric.run_for(3s);
}

size_t newcomers_served(WiredFabric& fabric, Protocol protocol) {
  fabric.to_servers.clear();
  for (uint16_t port = 10'000; port < 10'008; ++port) {
    const Flow flow = flow_from(port, protocol);
    fabric.from_player(
        1, flow.is_tcp() ? tcp_packet(flow, {.seq = port, .flags = tcp::kSyn}) : udp_packet(flow));
  }
  fabric.run_for(100ms);
  return fabric.to_servers.size();
}

TEST(EndedUdpFlows, LeaveTcpItsRoomAtTheHomes) {
  WiredFabric fabric(kMaxFlows, /*max_holds=*/50'000);
  play_short_udp_flows(fabric, 2 * kMaxFlows);
  ASSERT_GE(fabric.forwarder(1).status().votes, kMaxFlows);
  EXPECT_EQ(newcomers_served(fabric, Protocol::kTcp), 8);
}

TEST(EndedUdpFlows, LeaveTcpRoomAtTheHosts) {
  WiredFabric fabric(50'000, /*max_holds=*/kMaxFlows);
  play_short_udp_flows(fabric, 4 * kMaxFlows);
  ASSERT_GT(fabric.count(Counter::kRefusedTableFull), 0);
  EXPECT_EQ(newcomers_served(fabric, Protocol::kTcp), 8);
}

// The twin of the next test: until the newcomers have had their answers, every node sees the same.
TEST(EndedUdpFlows, ThatHadOnlyPausedKeepTheirHostsThoughTheTablesAreFull) {
  WiredFabric fabric(50'000, /*max_holds=*/kMaxFlows);
  play_short_udp_flows(fabric, 4 * kMaxFlows);
  fabric.run_for(30s);
  std::map<uint16_t, NodeId> hosts;
  for (uint16_t port = 1; port <= 4 * kMaxFlows; ++port) {
    const auto votes = fabric.forwarder(1).votes(flow_from(port, Protocol::kUdp));
    if (!votes.empty() && votes.front().routed) hosts[port] = votes.front().host;
  }
  ASSERT_GT(hosts.size(), 2 * kMaxFlows);
  newcomers_served(fabric, Protocol::kUdp);

  fabric.to_servers.clear();
  size_t moved = 0;
  for (const auto& [port, host] : hosts) {
    const Flow flow = flow_from(port, Protocol::kUdp);
    fabric.from_player(1, udp_packet(flow));
    fabric.run_for(25ms);
    const auto votes = fabric.forwarder(1).votes(flow);
    moved += votes.empty() || votes.front().host != host ? 1 : 0;
  }
  EXPECT_EQ(moved, 0);
  EXPECT_EQ(fabric.to_servers.size(), hosts.size());
}

TEST(EndedUdpFlows, ThatFillTheirShareCauseCountedRefusalsAndLeaveRoomForTcp) {
  WiredFabric fabric(50'000, /*max_holds=*/kMaxFlows);
  play_short_udp_flows(fabric, 4 * kMaxFlows);
  fabric.run_for(30s);
  const uint64_t earlier = fabric.count(Counter::kRefusedTableFull);
  const size_t served = newcomers_served(fabric, Protocol::kUdp);
  EXPECT_GE(fabric.count(Counter::kRefusedTableFull) - earlier, 8 - served);
  EXPECT_EQ(newcomers_served(fabric, Protocol::kTcp), 8);
}

// Their clients have left by the operator's word. A datagram that comes all the same finds its server.
TEST(QuietUdpFlows, HoldUpADrainOnlyUntilTheirClientsHaveTimedOut) {
  for (const std::optional<Duration> timeout : {std::optional<Duration>{}, {10s}}) {
    WiredFabric fabric;
    fabric.settings.services.front().udp_timeout = timeout;
    for (uint32_t id = 1; id <= WiredFabric::kNodes; ++id) fabric.hand_over(id);
    const auto connections = [&] {
      size_t sum = 0;
      for (const uint32_t host : {4, 5, 6}) sum += fabric.agent(host)->status().holds_by_backend.front();
      return sum;
    };
    play_short_udp_flows(fabric, 20);
    fabric.run_for(26s);
    EXPECT_EQ(connections(), 20U);
    fabric.run_for(4s);
    EXPECT_EQ(connections(), timeout ? 0U : 20U);
    play_short_udp_flows(fabric, 20);
    EXPECT_EQ(connections(), 20U);
    EXPECT_EQ(fabric.count(Counter::kOpened), 20U);
  }
}

}  // namespace
}  // namespace ff
