// An agent starts with holds that its predecessor had lent to the kernel, which has passed more packets
// since.
#include <gmock/gmock.h>

#include "fabric/tables/hold_table.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

using namespace tcp;

constexpr uint32_t kIsn = 1'234'567'890;
constexpr uint32_t kServerIsn = 500'000'000;
constexpr Segment kUnusedAck{.seq = kServerIsn + 1, .ack = kIsn + 1, .flags = kAck};
constexpr Segment kNoSocket{.seq = kServerIsn + 1, .flags = kRst};

class UnseenPackets : public testing::Test {
 protected:
  UnseenPackets() {
    send({.seq = kIsn, .flags = kSyn});
    host = fabric.to_servers.at(0).host;
    reply({.seq = kServerIsn, .ack = kIsn + 1, .flags = kSyn | kAck});
  }

  // Returns whether the server has got it.
  bool send(const Segment& segment) {
    const Owned packet = tcp_packet(flow, segment);
    fabric.to_servers.clear();
    fabric.from_player(1, packet);
    fabric.run_for(300ms);
    return std::ranges::count(fabric.to_servers, packet, &WiredFabric::Sent::bytes) > 0;
  }
  void reply(const Segment& segment) {
    std::array<uint8_t, kMaxHeaderBytes> room{};
    const Bytes packet = build_tcp(room, flow, Direction::kToClient, segment);
    fabric.from_server(flow, {packet.begin(), packet.end()});
  }
  void restart_agent() {
    fabric.agent(host)->find_hold(flow)->lent = true;
    fabric.crash_agent(host);
    fabric.to_players.clear();
  }
  // The server gives this answer to whatever it gets, and the client gives none.
  void answer_for(std::chrono::seconds span, const Segment& answer) {
    for (; span > 0s; --span) {
      fabric.to_servers.clear();
      fabric.run_for(1s);
      if (!fabric.to_servers.empty()) reply(answer);
    }
  }
  bool client_has_got(uint8_t flags) const {
    return std::ranges::any_of(fabric.to_players, [&](const Owned& packet) {
      return parse_packet(packet, Direction::kToClient).flags == flags;
    });
  }

  WiredFabric fabric;
  const Flow flow = flow_from(4000, Protocol::kTcp);
  uint32_t host = 0;
};

// The server has echoed 72 bytes and aborted, all unseen. Its RST will have the number that it is asked with.
TEST_F(UnseenPackets, AClosedServerIsAskedWithItsClientsOwnAck) {
  const std::array<uint8_t, 4> request{};
  ASSERT_TRUE(send({.seq = kIsn + 1, .ack = kServerIsn + 1, .flags = kAck}));
  ASSERT_TRUE(send({.seq = kIsn + 1, .ack = kServerIsn + 1, .flags = kAck, .payload = request}));
  reply({.seq = kServerIsn + 1, .ack = kIsn + 5, .flags = kAck});
  restart_agent();
  fabric.run_for(300ms);
  reply(kNoSocket);
  EXPECT_FALSE(send({.seq = kIsn + 73, .ack = kServerIsn + 73, .flags = kAck, .payload = request}));
  ASSERT_EQ(fabric.to_servers.size(), 1U);
  EXPECT_EQ(parse_packet(fabric.to_servers.front().bytes, Direction::kToServer).ack, kServerIsn + 73);
}

TEST_F(UnseenPackets, AnAckThatHasWaitedSinceTheRestartDoesNotShowTheServersNumber) {
  ASSERT_TRUE(send({.seq = kIsn + 1, .ack = kServerIsn + 1, .flags = kAck}));
  restart_agent();
  fabric.agent(host)->set_replies_may_be_old(true);
  reply({.seq = kServerIsn + 1, .ack = kIsn + 4001, .flags = kAck, .window = 0});
  fabric.agent(host)->set_replies_may_be_old(false);
  fabric.run_for(3s);
  EXPECT_TRUE(send({.seq = kIsn + 4001, .ack = kServerIsn + 6, .flags = kAck}));
  EXPECT_FALSE(client_has_got(kRst));

  reply({.seq = kServerIsn + 6, .ack = kIsn + 4001, .flags = kAck});
  EXPECT_FALSE(send({.seq = kIsn + 4001, .ack = kServerIsn + 1'000'000, .flags = kAck}));
}

TEST_F(UnseenPackets, AnUnusedConnectionLivesThoughItsClientAnswersNoProbe) {
  restart_agent();
  answer_for(110s, kUnusedAck);
  EXPECT_FALSE(client_has_got(kAck)) << "the server may defer its accept";
  EXPECT_FALSE(fabric.agent(host)->find_hold(flow)->open()) << "its socket may be half open";
  answer_for(50s, kUnusedAck);
  EXPECT_TRUE(send({.seq = kIsn + 1, .ack = kServerIsn + 1, .flags = kAck}));
  EXPECT_FALSE(client_has_got(kRst));
}

TEST_F(UnseenPackets, AServerIsToldOfAClientThatHasWrittenAndAborted) {
  restart_agent();
  answer_for(3s, {.seq = kServerIsn + 1, .ack = kIsn + 9, .flags = kAck});
  ASSERT_TRUE(client_has_got(kAck)) << "which draws its RST";
  EXPECT_TRUE(send({.seq = kIsn + 9, .flags = kRst}));
}

TEST_F(UnseenPackets, AndOfOneThatHasOnlyAborted) {
  restart_agent();
  answer_for(3s, kUnusedAck);
  fabric.to_players.clear();
  send({.seq = kIsn, .flags = kRst});  // Its answer to a probe.
  EXPECT_TRUE(std::ranges::any_of(fabric.to_players, [](const Owned& packet) {
    return parse_packet(packet, Direction::kToClient).ack == kIsn + 1;
  })) << "which draws an exact RST";
  EXPECT_TRUE(send({.seq = kIsn + 1, .flags = kRst}));
}

TEST_F(UnseenPackets, AServerWithOnlyACookieResetsNobodyWhileThatIsGood) {
  restart_agent();
  answer_for(110s, kNoSocket);
  EXPECT_FALSE(client_has_got(kRst));
  answer_for(50s, kNoSocket);
  EXPECT_TRUE(client_has_got(kRst));
  EXPECT_EQ(fabric.holds(host), 0);
}

TEST_F(UnseenPackets, ALaterSynsClientGetsTheOldSocketsAck) {
  restart_agent();
  fabric.run_for(2s);
  ASSERT_TRUE(send({.seq = kIsn + (1U << 30), .flags = kSyn}));
  reply(kUnusedAck);
  EXPECT_TRUE(client_has_got(kAck));
}

}  // namespace
}  // namespace ff
