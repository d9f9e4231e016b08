// A server with a full backlog keeps no socket, and takes only a segment that begins right after the SYN.
// It answers any other with a RST.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

// The client has written, and the server has acknowledged nothing.
struct WaitingClient {
  WaitingClient() {
    const Owned request(5);
    fabric.from_player(1, tcp_packet(flow, {.seq = 10, .flags = tcp::kSyn}));
    fabric.run_for(100ms);
    fabric.answer_as_server(parse_packet(fabric.to_servers.at(0).bytes, Direction::kToServer), 70);
    fabric.from_player(1, tcp_packet(flow, {.seq = 11, .ack = 71, .flags = tcp::kAck, .payload = request}));
    fabric.run_for(100ms);
    fabric.to_servers.clear();
    fabric.to_players.clear();
  }

  WiredFabric fabric;
  const Flow flow = flow_from(1, Protocol::kTcp);
};

TEST(SynCookies, ARestartedAgentDrawsNoAckFromAClientThatWaits) {
  WaitingClient client;
  for (const uint32_t id : {4, 5, 6}) client.fabric.crash_agent(id);
  client.fabric.run_for(500ms);
  EXPECT_EQ(client.fabric.count("probes"), 0U);
  EXPECT_TRUE(client.fabric.to_servers.empty());
}

TEST(KnownIssueSynCookies, TheAnswerToAProbeOfAPausedHostsClientDoesNotReachItsServer) {
  WaitingClient client;
  WiredFabric& fabric = client.fabric;
  fabric.frozen = {static_cast<uint32_t>(fabric.forwarder(1).votes(client.flow).at(0).host)};
  fabric.run_for(700ms);
  fabric.frozen.clear();
  ASSERT_FALSE(fabric.to_players.empty());
  fabric.from_player(1, tcp_packet(client.flow, {.seq = 16, .ack = 71, .flags = tcp::kAck}));
  fabric.run_for(500ms);
  expect_known_issue("to_servers", [&] { EXPECT_TRUE(fabric.to_servers.empty()); });
}

}  // namespace
}  // namespace ff
