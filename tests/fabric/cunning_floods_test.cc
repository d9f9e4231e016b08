// Floods that get past the sieve or the challenge must still leave room for the players.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

struct CunningFlood {
  static constexpr size_t kPlayers = 10;
  static constexpr uint32_t kMaxFlows = 10'000;

  // The players' network is known from then on.
  explicit CunningFlood(Protocol of) : protocol(of) { EXPECT_EQ(let_players_in(), kPlayers); }

  void send_first(const Flow& flow) {
    fabric.from_player(1,
                       flow.is_tcp() ? tcp_packet(flow, {.seq = 1, .flags = tcp::kSyn}) : udp_packet(flow));
  }
  void forge(uint32_t number) {
    Flow flow = flow_from(1, protocol);
    flow.client.address = IpAddress::v4((16U << 24) + number * 4099 % (64U << 24));
    send_first(flow);
  }
  // Returns how many get in at their first try.
  size_t let_players_in() {
    for (size_t player = 0; player < kPlayers; ++player) send_first(flow_from(++last_port, protocol));
    fabric.run_for(500ms);
    size_t served = 0;
    for (const WiredFabric::Sent& sent : std::exchange(fabric.to_servers, {})) {
      const Packet packet = parse_packet(sent.bytes, Direction::kToServer);
      const Flow& flow = packet.flow;
      if (flow.client.port == 1) continue;
      ++served;
      fabric.answer_as_server(packet, 70);
      fabric.from_player(
          1, flow.is_tcp() ? tcp_packet(flow, {.seq = 2, .ack = 71, .flags = tcp::kAck}) : udp_packet(flow));
    }
    fabric.run_for(100ms);
    fabric.to_servers.clear();
    return served;
  }

  Protocol protocol;
  WiredFabric fabric{kMaxFlows};
  uint16_t last_port = 1;
};

TEST(AFloodInPulses, LeavesRoomForPlayersOfKnownNetworks) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    CunningFlood flood(protocol);
    for (uint32_t number = 1; number <= 5 * 16'000; ++number) {
      flood.forge(number);
      if (number % 200 == 0) flood.fabric.run_for(1ms);
      if (number % 16'000 != 0) continue;
      EXPECT_EQ(flood.let_players_in(), CunningFlood::kPlayers) << number;
      flood.fabric.run_for(10s);
      EXPECT_EQ(flood.let_players_in(), CunningFlood::kPlayers) << number;
    }
    EXPECT_GT(flood.fabric.forwarder(1).status().votes, CunningFlood::kMaxFlows / 10);
  }
}

TEST(AFloodWhoseAddressesAnswerTheChallenge, LeavesRoomForPlayersOfKnownNetworks) {
  constexpr uint32_t kPerSecond = 5'000;
  CunningFlood flood(Protocol::kTcp);
  WiredFabric& fabric = flood.fabric;
  for (uint32_t number = kPerSecond + 1; number <= 11 * kPerSecond; ++number) {
    flood.forge(number);
    flood.forge(number - kPerSecond);
    if (number % 5 == 0) fabric.run_for(1ms);
    for (const Owned& sent : std::exchange(fabric.to_players, {})) {
      const Packet packet = parse_packet(sent, Direction::kToClient);
      if (packet.flags == tcp::kAck && packet.flow.client.port == 1)
        fabric.from_player(1, tcp_packet(packet.flow, {.seq = packet.ack, .flags = tcp::kRst}));
    }
    if (number % (3 * kPerSecond) != 0) continue;
    EXPECT_EQ(flood.let_players_in(), CunningFlood::kPlayers) << number;
  }
  EXPECT_GT(fabric.count(Counter::kProbeAddressProof), kPerSecond);
}

}  // namespace
}  // namespace ff
