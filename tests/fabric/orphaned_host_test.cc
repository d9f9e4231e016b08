// A host whose site has lost its only forwarder, which keeps its seats.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

constexpr uint32_t kItsForwarder = 1;
constexpr uint32_t kHost = 4;
constexpr uint16_t kFlows = 24;

// Only a SYN-ACK passes a NAT, and it takes the server's ISN.
TEST(AnOrphanedHost, TellsALiveHomeOfItsServersIsns) {
  WiredFabric fabric;
  fabric.frozen = {kItsForwarder};
  fabric.run_for(5s);
  for (uint16_t port = 1; port <= kFlows; ++port) {
    const Flow flow = flow_from(port, Protocol::kTcp);
    fabric.from_player(2, tcp_packet(flow, {.seq = 10, .flags = tcp::kSyn}));
    fabric.run_for(30ms);
    ASSERT_FALSE(fabric.to_servers.empty());
    fabric.answer_as_server(parse_packet(fabric.to_servers.back().bytes, Direction::kToServer), 70);
    fabric.from_player(2, tcp_packet(flow, {.seq = 11, .ack = 71, .flags = tcp::kAck}));
    fabric.run_for(10ms);
  }
  ASSERT_GT(fabric.holds(kHost), 0);
  fabric.to_players.clear();
  fabric.frozen.insert(kHost);
  fabric.run_for(2s);
  std::set<uint16_t> probed;
  for (const Owned& sent : fabric.to_players) {
    const Packet packet = parse_packet(sent, Direction::kToClient);
    if (packet.has(tcp::kSyn) && packet.seq == 70) probed.insert(packet.flow.client.port);
  }
  EXPECT_EQ(probed.size(), fabric.holds(kHost));
}

TEST(AnOrphanedHost, EndsIdleUdpFlowsOnTime) {
  for (const std::optional<Duration> timeout : {std::optional<Duration>{}, {60s}}) {
    WiredFabric fabric;
    fabric.settings.services.front().udp_timeout = timeout;
    fabric.agent(kHost)->services().set(fabric.settings.services, {});
    const auto open_at = [&](uint32_t forwarder) {
      for (uint16_t port = 1; port <= kFlows; ++port)
        fabric.from_player(forwarder, udp_packet(flow_from(port + 100 * forwarder, Protocol::kUdp)));
      fabric.run_for(200ms);
      return fabric.holds(kHost);
    };
    const size_t through_its_own = open_at(kItsForwarder);
    ASSERT_GT(through_its_own, 0);
    const size_t all = open_at(2);
    ASSERT_GT(all, through_its_own);
    fabric.frozen = {kItsForwarder};
    fabric.run_for(kUdpIdle - 1s);
    EXPECT_EQ(fabric.holds(kHost), all);
    fabric.run_for(5s);
    EXPECT_EQ(fabric.holds(kHost), 0);
  }
}

}  // namespace
}  // namespace ff
