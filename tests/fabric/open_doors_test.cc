// What a stranger, or a node that has been taken over, can still do.
#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

TEST(KnownIssueOneKey, AHostCannotResetAnotherHostsPlayer) {
  WiredFabric fabric;
  const Flow flow = flow_from(1, Protocol::kUdp);
  fabric.from_player(1, udp_packet(flow));
  fabric.run_for(100ms);
  const uint32_t other_host = fabric.holds(4) == 1 ? 5 : 4;
  Owned room(kMaxHeaderBytes);
  const Bytes error = build_unreachable(room, flow, Direction::kToClient, Unreachable::kPort);
  fabric.deliver(1, seal(fabric.settings.keys.cluster.front(), other_host, 1, msg::Reply{0, error}));
  fabric.run_for(100ms);
  expect_known_issue("was reset", [&] { EXPECT_TRUE(fabric.to_players.empty()) << "the player was reset"; });
}

struct ForgedSyns {
  static constexpr uint16_t kSyns = 15'000;

  ForgedSyns() {
    for (uint16_t port = 1; port <= kSyns; ++port) {
      fabric.from_player(1, tcp_packet(flow_of(port), {.seq = 1, .flags = tcp::kSyn}));
      if (port % 10 == 0) fabric.run_for(port < kSyns ? 1ms : 100ms);
      for (const WiredFabric::Sent& sent : std::exchange(fabric.to_servers, {}))
        fabric.answer_as_server(parse_packet(sent.bytes, Direction::kToServer), 70);
    }
  }

  static Flow flow_of(uint16_t port) {
    Flow flow = flow_from(port, Protocol::kTcp);
    flow.client.address = IpAddress::v4((10U << 24) + port);
    return flow;
  }
  size_t packets_after_a_death(Duration span) {
    fabric.to_players.clear();
    fabric.frozen = {6};
    fabric.run_for(span);
    return fabric.to_players.size();
  }

  WiredFabric fabric{500'000};
};

TEST(ForgedFlows, DrawNoMoreThanTheirSynsAtAHostsDeath) {
  ForgedSyns flood;
  flood.fabric.run_for(6s);
  EXPECT_LE(flood.packets_after_a_death(70s), ForgedSyns::kSyns);
}

void expect_probes_after_late_handshakes(bool hands_over) {
  ForgedSyns flood;
  flood.fabric.run_for(10s);
  if (hands_over) flood.fabric.hand_over(6);
  std::set<uint16_t> unprobed;
  for (uint16_t port = 1; port <= ForgedSyns::kSyns; port += 10) {
    const Flow flow = ForgedSyns::flow_of(port);
    flood.fabric.from_player(1, tcp_packet(flow, {.seq = 2, .ack = 71, .flags = tcp::kAck}));
    if (flood.fabric.agent(6)->backend_of(flow)) unprobed.insert(port);
  }
  ASSERT_GT(unprobed.size(), 400U);
  flood.fabric.run_for(1500ms);
  flood.packets_after_a_death(1s);
  for (const Owned& sent : flood.fabric.to_players)
    unprobed.erase(parse_packet(sent, Direction::kToClient).flow.client.port);
  EXPECT_EQ(unprobed.size(), 0U);
}

TEST(ForgedFlows, TakeNoProbeFromClientsWhoseHandshakesEndedLate) {
  expect_probes_after_late_handshakes(false);
}

TEST(ForgedFlows, NorFromThoseWhoseHandshakesEndedAtTheNextAgent) {
  expect_probes_after_late_handshakes(true);
}

TEST(ForgedFlows, DelayNoResetOfASilentClientWhoseLastAckWasLost) {
  ForgedSyns flood;
  std::set<uint16_t> open;
  for (uint16_t port = 1; port <= ForgedSyns::kSyns; port += 10) {
    if (flood.fabric.agent(6)->backend_of(ForgedSyns::flow_of(port))) open.insert(port);
  }
  const auto answer_for = [&](Duration span) {
    for (const Time end = flood.fabric.now + span; flood.fabric.now < end; flood.fabric.run_for(10ms)) {
      for (const Owned& sent : std::exchange(flood.fabric.to_players, {})) {
        const Packet packet = parse_packet(sent, Direction::kToClient);
        if (packet.has(tcp::kRst) && packet.seq == 71) open.erase(packet.flow.client.port);
        if (open.contains(packet.flow.client.port))
          flood.fabric.from_player(1, tcp_packet(packet.flow, {.seq = 2, .ack = 71, .flags = tcp::kAck}));
      }
    }
  };
  flood.fabric.to_players.clear();
  answer_for(8s);
  ASSERT_GT(open.size(), 400U);
  flood.fabric.frozen = {6};
  answer_for(kAnswerDue);
  EXPECT_EQ(open.size(), 0U);
}

TEST(KnownIssueForgedFlows, OfAHostsLastSecondsDrawNoMoreThanTheirSyns) {
  ForgedSyns flood;
  const size_t drawn = flood.packets_after_a_death(10s);
  expect_known_issue("amplify", [&] { EXPECT_LE(drawn, ForgedSyns::kSyns) << "the probes amplify"; });
}

TEST(KnownIssueForgedFlows, ThatSendTwiceLeaveRoomForPlayers) {
  constexpr uint32_t kMaxFlows = 3000;
  WiredFabric fabric(kMaxFlows);
  for (uint32_t number = 0; number < 3 * kMaxFlows; ++number, fabric.run_for(1ms)) {
    Flow flow = flow_from(1, Protocol::kUdp);
    flow.client.address = IpAddress::v4((10U << 24) + number);
    fabric.from_player(1, udp_packet(flow));
    flow.client.address = IpAddress::v4((10U << 24) + number - 100);
    fabric.from_player(1, udp_packet(flow));
    for (const WiredFabric::Sent& sent : std::exchange(fabric.to_servers, {}))
      fabric.answer_as_server(parse_packet(sent.bytes, Direction::kToServer), 0);
  }
  fabric.run_for(3s);
  fabric.to_servers.clear();
  for (int tries = 0; tries < 4; ++tries, fabric.run_for(500ms))
    fabric.from_player(1, udp_packet(flow_from(2, Protocol::kUdp)));
  expect_known_issue("no room", [&] { EXPECT_FALSE(fabric.to_servers.empty()) << "there is no room"; });
}

}  // namespace
}  // namespace ff
