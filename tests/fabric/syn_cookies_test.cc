// A server with a full backlog keeps no socket, and takes only a segment that begins right after the SYN.
// It answers any other with a RST.
#include <gmock/gmock.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

using testing::ElementsAre;

// The server has sent its SYN-ACK.
struct AnsweredClient {
  AnsweredClient() {
    fabric.from_player(1, tcp_packet(flow, {.seq = 10, .flags = tcp::kSyn}));
    fabric.run_for(100ms);
    fabric.answer_as_server(parse_packet(fabric.to_servers.at(0).bytes, Direction::kToServer), 70);
  }

  // Returns the numbers of the segments that reach the server.
  std::vector<uint32_t> send(const Segment& segment) {
    fabric.to_servers.clear();
    fabric.from_player(1, tcp_packet(flow, segment));
    fabric.run_for(500ms);
    std::vector<uint32_t> numbers;
    for (const WiredFabric::Sent& sent : fabric.to_servers) {
      const Packet packet = parse_packet(sent.bytes, Direction::kToServer);
      EXPECT_TRUE(checksums_hold(packet));
      numbers.push_back(packet.seq);
    }
    return numbers;
  }

  const Owned request = Owned(5);
  WiredFabric fabric;
  const Flow flow = flow_from(1, Protocol::kTcp);
};

// The client has written, and the server has acknowledged nothing.
struct WaitingClient : AnsweredClient {
  WaitingClient() {
    EXPECT_THAT(send({.seq = 11, .ack = 71, .flags = tcp::kAck, .payload = request}), ElementsAre(11));
    fabric.to_servers.clear();
    fabric.to_players.clear();
  }
};

TEST(SynCookies, ARestartedAgentDrawsNoAckFromAClientThatWaits) {
  WaitingClient client;
  for (const uint32_t id : {4, 5, 6}) client.fabric.crash_agent(id);
  client.fabric.run_for(500ms);
  EXPECT_EQ(client.fabric.count("probes"), 0U);
  EXPECT_TRUE(client.fabric.to_servers.empty());
}

TEST(SynCookies, TheAnswerToAProbeOfAPausedHostsClientFitsTheCookie) {
  WaitingClient client;
  WiredFabric& fabric = client.fabric;
  fabric.frozen = {static_cast<uint32_t>(fabric.forwarder(1).votes(client.flow).at(0).host)};
  fabric.run_for(700ms);
  fabric.frozen.clear();
  ASSERT_FALSE(fabric.to_players.empty());
  EXPECT_THAT(client.send({.seq = 16, .ack = 71, .flags = tcp::kAck}), ElementsAre(11));
}

TEST(SynCookies, AServerThatHasShownItsSocketGetsAcksAsTheyCame) {
  WaitingClient client;
  std::array<uint8_t, kMaxHeaderBytes> room{};
  const Bytes ack =
      build_tcp(room, client.flow, Direction::kToClient, {.seq = 71, .ack = 13, .flags = tcp::kAck});
  client.fabric.from_server(client.flow, {ack.begin(), ack.end()});
  EXPECT_THAT(client.send({.seq = 16, .ack = 71, .flags = tcp::kAck}), ElementsAre(16));
}

TEST(SynCookies, BytesThatOvertakeTheHandshakesLastAckFollowOne) {
  AnsweredClient client;
  EXPECT_THAT(client.send({.seq = 16, .ack = 71, .flags = tcp::kAck, .payload = client.request}),
              ElementsAre(11, 16));
}

// The client sent it while it was still connecting.
TEST(SynCookies, ALateAnswerToAProbeDrawsNoQuestionForTheServer) {
  WaitingClient client;
  EXPECT_THAT(client.send({.seq = 10, .flags = tcp::kRst}), ElementsAre());
  client.fabric.run_for(3s);
  EXPECT_THAT(client.send({.seq = 10, .flags = tcp::kRst}), ElementsAre(10));
}

// Its ingress has missed the host's answer. The server might give the copy another ISN.
TEST(SynCookies, AnAnsweredSynIsNotPassedAgain) {
  WiredFabric fabric;
  const Flow flow = flow_from(1, Protocol::kTcp);
  fabric.from_player(1, tcp_packet(flow, {.seq = 10, .flags = tcp::kSyn}));
  while (fabric.to_servers.empty()) fabric.run_for(1ms);
  fabric.answer_as_server(parse_packet(fabric.to_servers.at(0).bytes, Direction::kToServer), 70);
  fabric.frozen = {1};
  fabric.run_for(5ms);
  fabric.frozen.clear();
  fabric.run_for(995ms);
  ASSERT_GT(fabric.count(Counter::kTunnelled), 1U);
  EXPECT_EQ(fabric.to_servers.size(), 1U);

  fabric.from_player(1, tcp_packet(flow, {.seq = 10, .flags = tcp::kSyn}));
  fabric.run_for(100ms);
  EXPECT_EQ(fabric.to_servers.size(), 2U) << "the client's own second SYN";
}

}  // namespace
}  // namespace ff
