// What the emulated ends make of the packets of their 5-tuple's last connection.
#include <gtest/gtest.h>

#include "lab/traffic/tcp_end.h"
#include "lab/traffic/udp_end.h"

namespace ff::lab {
namespace {

constexpr Time kNow{1h};
constexpr ConnId kLast = 0x1fffe;
constexpr ConnId kNext = 0x2ffff;

TEST(ReusedTuple, AConnectingClientsResetIsThatOfTheConnectionThatDrewIt) {
  TcpEnd client({.conn = kNext, .rtt = 20ms}, 100);
  Effects effects;
  client.connect(kNow, effects);
  for (const ConnId sender : {kLast, kNoConn}) {
    effects.clear();
    client.receive({.flags = tcp::kAck, .seq = 5, .ack = 7, .tag = {.conn = sender}}, kNow, effects);
    ASSERT_EQ(effects.packets.size(), 1);
    EXPECT_TRUE(effects.packets[0].has(tcp::kRst));
    EXPECT_EQ(effects.packets[0].tag.conn, sender == kNoConn ? kNext : kLast);
  }
}

// The error answers a datagram of `quoted`, and makes its way as real bytes.
bool ends_udp_flow(ConnId quoted, Direction direction, bool is_v6) {
  const Tuple tuple{.address = 0x0a000001, .port = 2, .is_udp = 1, .is_v6 = is_v6};
  UdpEnd end({.conn = kNext}, 100ms);
  Effects effects;
  if (direction == Direction::kToClient) {
    end.connect(kNow, effects);
  } else {
    end.accept({.tuple = tuple, .flags = tcp::kSyn, .tag = {.conn = kNext}}, kNow, effects);
  }
  std::vector<uint8_t> buffer(kMaxPacketBytes);
  const Message error = answer_unknown({.tuple = tuple, .tag = {.conn = quoted}}, kNow).value_or(Message{});
  end.receive(decode(encode(error, direction, buffer), direction, kNow).value_or(Message{}), kNow, effects);
  EXPECT_FALSE(effects.stream_error);
  return effects.reset;
}

TEST(ReusedTuple, OnlyAUdpServerOutlivesTheLastFlowsLateError) {
  for (const bool is_v6 : {false, true}) {
    EXPECT_FALSE(ends_udp_flow(kLast, Direction::kToServer, is_v6));
    EXPECT_TRUE(ends_udp_flow(kNext, Direction::kToServer, is_v6));
    EXPECT_TRUE(ends_udp_flow(kNoConn, Direction::kToServer, is_v6));  // The fabric's own.
    EXPECT_TRUE(ends_udp_flow(kLast, Direction::kToClient, is_v6));
  }
}

// The IPv4 id or the low half of the flow label, in a client's first datagram.
uint16_t first_mark(ConnId conn, bool marks, bool is_v6) {
  UdpEnd end({.conn = conn, .marks = marks}, 100ms);
  Effects effects;
  end.connect(kNow, effects);
  Message greeting = effects.packets.at(0);
  greeting.tuple = {.address = 0x0a000001, .port = 2, .is_udp = 1, .is_v6 = is_v6};
  std::vector<uint8_t> buffer(kMaxPacketBytes);
  return load_be<uint16_t>(&encode(greeting, Direction::kToServer, buffer)[is_v6 ? 2 : 4]);
}

TEST(ReusedTuple, OnlyMarksTellAUdpClientFromTheLast) {
  for (const bool is_v6 : {false, true}) {
    EXPECT_NE(first_mark(kLast, true, is_v6), first_mark(kNext, true, is_v6));
    EXPECT_EQ(first_mark(kLast, false, is_v6), first_mark(kNext, false, is_v6));
  }
}

}  // namespace
}  // namespace ff::lab
