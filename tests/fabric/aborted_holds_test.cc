// The gate disowns a connection at once when it resets that itself.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

void open_until_aborted(WiredFabric& fabric, const Flow& flow) {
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
}

TEST(AbortedHolds, TheirClientsLastPacketsAreNoStraysAndDrawAnotherReset) {
  WiredFabric fabric;
  open_until_aborted(fabric, flow_from(1, Protocol::kTcp));
  EXPECT_EQ(fabric.count(Counter::kDropStray), 0U);
  EXPECT_GE(fabric.count(Counter::kResetGone), 1U);
}

TEST(AbortedHolds, LeadALateCopyOfTheSynToNoOtherHostAndThenEnd) {
  WiredFabric fabric;
  const Flow flow = flow_from(1, Protocol::kTcp);
  open_until_aborted(fabric, flow);
  const uint32_t host = fabric.to_servers.front().host;
  fabric.agent(host)->set_fault("it takes no new connections");
  fabric.run_for(10s);
  fabric.from_player(2, tcp_packet(flow, {.seq = 10, .flags = tcp::kSyn}));
  fabric.run_for(1s);
  for (const WiredFabric::Sent& sent : fabric.to_servers) EXPECT_EQ(sent.host, host);
  fabric.run_for(150s);
  EXPECT_EQ(fabric.holds(host), 0);
}

}  // namespace
}  // namespace ff
