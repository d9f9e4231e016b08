// Short UDP flows fill the hosts' tables while a site is silent, and so none of them may end.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "fabric/tables/hold_table.h"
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

TEST(ShedFlows, StayClosedWhileTheirClientsSendThoughTheyFindNoRoom) {
  FullBesideASilentSite stage;
  WiredFabric& fabric = stage.fabric;
  std::set<uint32_t> senders = stage.pings;
  for (uint32_t first = 1000; first < 1400; first += 20)
    senders.merge(stage.send(FullBesideASilentSite::clients(first, 20)));
  const std::set<uint32_t> served = stage.send(senders, 2);
  ASSERT_LT(served.size(), senders.size());
  fabric.frozen = {6};
  fabric.reboot_host(6, 0);
  fabric.frozen.clear();
  for (Duration since{}; since < 2 * kUdpIdle; since += 20s, fabric.run_for(20s))
    ASSERT_EQ(stage.send(senders, 2).size(), served.size()) << "a second server after " << since / 1s << " s";
  EXPECT_GT(stage.send(FullBesideASilentSite::clients(2000, 20)).size(), 0U) << "the third host takes nobody";
}

// Each host has a few idle flows of one address, beside a silent site. The first also has another service's
// connections for a while.
struct FewIdleFlows {
  static constexpr uint16_t kFlows = 12;

  FewIdleFlows(const Limits& limits, uint16_t tcp_holds) {
    fabric.settings.services.front().limits = limits;
    for (uint32_t id = 1; id <= WiredFabric::kNodes; ++id) fabric.hand_over(id);
    fabric.frozen = {3, 6};
    fabric.run_for(3s);
    opened = open_flows(1);
    const Hasher hasher(fabric.settings.keys.hash_seed, fabric.settings.shards);
    HoldTable table(fabric.table(4), fabric.settings, {.owner = NodeId{4}});
    for (uint16_t port = 1; port <= tcp_holds; ++port)
      table.add(hasher.key(flow_from(port, Protocol::kTcp)), kOthersBackend,
                to_seconds(fabric.now + kUdpIdle + 10s));
    fabric.crash_agent(4);
    fabric.run_for(kUdpIdle + 30s);
  }

  size_t open_flows(uint16_t first) {
    for (uint16_t port = first; port < first + kFlows; ++port, fabric.run_for(100ms))
      fabric.from_player(1, udp_packet(flow_from(port, Protocol::kUdp)));
    return std::exchange(fabric.to_servers, {}).size();
  }

  static constexpr uint16_t kOthersBackend = 9;
  WiredFabric fabric{1000};
  size_t opened = 0;
};

// A host that holds nothing leaves no tombstone, and its votes go at once.
TEST(ShedFlows, KeepTheirHostFromLeavingAsAnIdleOne) {
  FewIdleFlows stage({}, 600);
  ASSERT_LT(stage.fabric.holds(5), stage.opened);
  ASSERT_EQ(stage.fabric.holds(4), 0U);
  EXPECT_FALSE(Agent::holds_nothing(stage.fabric.settings, stage.fabric.table(4)));
}

TEST(OverdueFlows, AreNotShedForTheirShareWhileOnlyOthersHaveThatMuch) {
  FewIdleFlows stage({.table_share = 0.1}, 200);
  EXPECT_EQ(stage.open_flows(1), FewIdleFlows::kFlows);
}

TEST(OverdueFlows, DoNotCountAgainstTheirAddress) {
  FewIdleFlows stage({.flows_per_address = 2}, 0);
  ASSERT_EQ(stage.opened, 4U);
  EXPECT_EQ(stage.open_flows(100), 4U);
}

}  // namespace
}  // namespace ff
