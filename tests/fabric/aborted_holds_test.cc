// The gate gives up a hold at once when it resets the connection itself.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

TEST(AbortedHolds, TheirClientsLastPacketsAreNoStrays) {
  WiredFabric fabric;
  const Flow flow = flow_from(1, Protocol::kTcp);
  fabric.from_player(1, tcp_packet(flow, {.seq = 10, .flags = tcp::kSyn}));
  fabric.run_for(100ms);
  fabric.answer_as_server(parse_packet(fabric.to_servers.at(0).bytes, Direction::kToServer), 70);
  const Owned request(5);
  fabric.from_player(1, tcp_packet(flow, {.seq = 11, .ack = 71, .flags = tcp::kAck, .payload = request}));
  fabric.run_for(100ms);
  std::array<uint8_t, kMaxHeaderBytes> room{};
  const Bytes ack = build_tcp(room, flow, Direction::kToClient, {.seq = 71, .ack = 16, .flags = tcp::kAck});
  fabric.from_server(flow, {ack.begin(), ack.end()});

  // The server hears no more.
  for (int tries = 0; tries < 15; ++tries) {
    fabric.from_player(1, tcp_packet(flow, {.seq = 16, .ack = 71, .flags = tcp::kAck, .payload = request}));
    fabric.run_for(200ms);
  }
  ASSERT_EQ(fabric.count(Counter::kResetUnanswered), 1U);
  EXPECT_EQ(fabric.count(Counter::kDropStray), 0U);
}

}  // namespace
}  // namespace ff
