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

TEST(KnownIssueForgedFlows, DrawNoMoreThanTheirSynsAtAHostsDeath) {
  constexpr uint16_t kSyns = 1000;
  WiredFabric fabric;
  for (uint16_t port = 1; port <= kSyns; ++port, fabric.run_for(1ms))
    fabric.from_player(1, tcp_packet(flow_from(port, Protocol::kTcp), {.seq = 1, .flags = tcp::kSyn}));
  fabric.frozen = {6};
  fabric.run_for(10s);
  expect_known_issue("amplify", [&] { EXPECT_LE(fabric.to_players.size(), kSyns) << "the probes amplify"; });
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
