// An ingress finds a group's routes before it steers any of them, and steering one may move the others'.
#include <gtest/gtest.h>

#include <map>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

// By client port: the servers that its packets reached, and their sequence numbers, in order.
using Arrivals = std::map<uint16_t, std::vector<std::pair<uint32_t, uint32_t>>>;

Arrivals take_arrivals(WiredFabric& fabric) {
  Arrivals arrivals;
  for (const WiredFabric::Sent& sent : std::exchange(fabric.to_servers, {})) {
    const Packet packet = parse_packet(sent.bytes, Direction::kToServer);
    arrivals[packet.flow.client.port].emplace_back(sent.to, packet.seq);
  }
  return arrivals;
}

TEST(Burst, ThatFillsTheRouteCacheAsItGoesReachesTheRightServersInOrder) {
  constexpr uint16_t kFlows = 600;
  WiredFabric fabric;
  for (uint16_t port = 1; port <= kFlows; ++port) {
    fabric.from_player(1, tcp_packet(flow_from(port, Protocol::kTcp), {.flags = tcp::kSyn}));
  }
  fabric.run_for(300ms);
  for (const WiredFabric::Sent& syn : fabric.to_servers)
    fabric.answer_as_server(parse_packet(syn.bytes, Direction::kToServer), UINT32_MAX);
  const Arrivals opened = take_arrivals(fabric);
  ASSERT_EQ(opened.size(), kFlows);
  for (uint16_t port = 1; port <= kFlows; ++port)
    fabric.from_player(1, tcp_packet(flow_from(port, Protocol::kTcp), {.seq = 1, .flags = tcp::kAck}));
  fabric.run_for(50ms);
  ASSERT_EQ(take_arrivals(fabric).size(), kFlows);

  const Owned byte(1);
  std::vector<Owned> burst;
  Arrivals expected;
  const auto add = [&](uint16_t port) {
    const auto seq = static_cast<uint32_t>(burst.size() + 1);
    burst.push_back(
        tcp_packet(flow_from(port, Protocol::kTcp), {.seq = seq, .flags = tcp::kAck, .payload = byte}));
    expected[port].emplace_back(opened.at(port).front().first, seq);
  };
  for (uint16_t port = 1; port <= kFlows; ++port) {
    add(port);
    for (uint16_t earlier = port; earlier > 0; earlier /= 2) add(earlier);
  }
  fabric.forwarder(2).on_player_packets(std::vector<Bytes>(burst.begin(), burst.end()), fabric.now,
                                        fabric.now);
  fabric.run_for(50ms);
  EXPECT_EQ(take_arrivals(fabric), expected);
}

}  // namespace
}  // namespace ff
