// Short UDP flows fill the hosts' tables while a site is silent, and so none of them may end.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

struct FullBesideASilentSite {
  static constexpr uint32_t kPings = 900;
  static constexpr uint32_t kPlayers = 40;

  explicit FullBesideASilentSite(int datagrams_each = 3) {
    fabric.frozen = {3, 6};
    fabric.run_for(3s);
    for (uint32_t first = 0; first < kPings; first += 20)
      pings.merge(send(clients(first, 20), datagrams_each));
    EXPECT_LT(pings.size(), kPings * 2 / 3) << "the tables are not full";
    fabric.run_for(kUdpIdle + 5s);
  }

  static std::set<uint32_t> clients(uint32_t first, uint32_t count) {
    std::set<uint32_t> all;
    while (all.size() < count) all.insert(first++);
    return all;
  }
  // Returns those that reached a server.
  std::set<uint32_t> send(const std::set<uint32_t>& senders, int datagrams_each = 3) {
    std::set<uint32_t> served;
    for (int round = 0; round < datagrams_each; ++round) {
      for (const uint32_t client : senders) {
        Flow flow = flow_from(static_cast<uint16_t>(1 + client), Protocol::kUdp);
        flow.client.address = IpAddress::v4((10U << 24) + (client << 8));
        fabric.from_player(1 + round % 2, udp_packet(flow));
      }
      fabric.run_for(200ms);
      for (const WiredFabric::Sent& sent : std::exchange(fabric.to_servers, {})) {
        const Packet packet = parse_packet(sent.bytes, Direction::kToServer);
        served.insert(packet.flow.client.port - 1);
        fabric.answer_as_server(packet, 0);
      }
    }
    return served;
  }
  void expect_only_errors_for_the_shed() {
    const size_t held = fabric.holds(4) + fabric.holds(5);
    ASSERT_LT(held, pings.size());
    fabric.to_players.clear();
    EXPECT_EQ(send(pings, 10).size(), held) << "a second server";
    std::set<uint16_t> told;
    for (const Owned& sent : fabric.to_players) {
      const Packet packet = parse_packet(sent, Direction::kToClient);
      if (packet.is_port_unreachable()) told.insert(packet.flow.client.port);
    }
    EXPECT_EQ(told.size(), pings.size() - held);
  }

  WiredFabric fabric{50'000, /*max_holds=*/300};
  std::set<uint32_t> pings;
};

TEST(ShedFlows, LeaveRoomForNewPlayers) {
  for (const int datagrams_each : {1, 3}) {
    FullBesideASilentSite stage(datagrams_each);
    const std::set<uint32_t> players = FullBesideASilentSite::clients(1000, FullBesideASilentSite::kPlayers);
    EXPECT_EQ(stage.send(players, 1), players) << datagrams_each;
  }
}

// The homes have audited all votes by then.
TEST(ShedFlows, ReachNoServerIfTheirClientsComeBack) {
  for (const bool agent_restarts : {false, true}) {
    SCOPED_TRACE(agent_restarts);
    FullBesideASilentSite stage;
    if (agent_restarts) stage.fabric.crash_agent(4);
    stage.fabric.agent(5)->set_fault("closed");
    stage.fabric.run_for(kUdpIdle + 60s);
    stage.expect_only_errors_for_the_shed();
  }
}

}  // namespace
}  // namespace ff
