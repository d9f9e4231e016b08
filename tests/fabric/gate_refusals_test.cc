// A host turns down a connection that has won its round.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

constexpr uint16_t kTries = 30;

// Returns how many clients were told within a quarter of a second.
size_t try_ports(WiredFabric& fabric, Protocol protocol) {
  fabric.to_players.clear();
  for (uint16_t port = 1000; port < 1000 + kTries; ++port) {
    const Flow flow = flow_from(port, protocol);
    fabric.from_player(1 + port % 3,
                       flow.is_tcp() ? tcp_packet(flow, {.flags = tcp::kSyn}) : udp_packet(flow));
  }
  fabric.run_for(250ms);
  std::set<uint16_t> told;
  for (const Owned& sent : fabric.to_players)
    told.insert(parse_packet(sent, Direction::kToClient).flow.client.port);
  fabric.run_for(3s);
  return told.size();
}

// To the forwarders the hosts seem to serve the port, as with one that a host keeps spare for its next claim.
TEST(AGatesRefusal, ForWantOfAServerCountsOnceAndByItsCause) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    WiredFabric fabric;
    for (const uint32_t host : {4, 5, 6}) {
      std::vector<Service> services = fabric.settings.services;
      services.front().placement = Placement::kClaimed;
      fabric.agent(host)->services().set(services, {});
    }
    EXPECT_EQ(try_ports(fabric, protocol), kTries);
    EXPECT_EQ(fabric.count(Counter::kRefusedUnclaimed), kTries);
    EXPECT_EQ(fabric.count("refused_connections"), kTries);
  }
}

TEST(AGatesRefusal, ForWantOfRoomDoesToo) {
  WiredFabric fabric(50'000, /*max_holds=*/4);
  const size_t told = try_ports(fabric, Protocol::kUdp);
  ASSERT_GT(told, 0U);
  EXPECT_EQ(told + fabric.to_servers.size(), kTries);
  EXPECT_EQ(fabric.count(Counter::kRefusedTableFull), told);
  EXPECT_EQ(fabric.count("refused_connections"), told);
}

// The clients send too often for any of their votes to grow old.
TEST(AGatesRefusal, KeepsNoUdpClientAtThatHost) {
  for (const Duration gap : {16ms, 250ms, 1500ms}) {
    WiredFabric fabric;
    const auto keep_trying = [&](Duration span) {
      for (const Time end = fabric.now + span; fabric.now < end; fabric.run_for(gap)) {
        for (uint16_t port = 1000; port < 1000 + kTries; ++port)
          fabric.from_player(1 + port % 3, udp_packet(flow_from(port, Protocol::kUdp)));
      }
    };
    // The forwarders do not know that the first host refuses everybody, until it is drained.
    std::vector<Service> services = fabric.settings.services;
    services.front().placement = Placement::kClaimed;
    fabric.agent(4)->services().set(services, {});
    keep_trying(3s);
    ASSERT_LT(fabric.holds(5) + fabric.holds(6), kTries);

    const auto drained = std::make_shared<Membership>(*fabric.membership());
    auto hosts = std::make_shared<std::vector<HostRecord>>(*drained->sites[0].hosts);
    for (BackendRecord& backend : hosts->front().backends) backend.weight = 0;
    drained->sites[0].hosts = hosts;
    build_steering(*drained, nullptr);
    for (const uint32_t id : {1, 2, 3}) fabric.forwarder(id).on_membership(drained, fabric.now);
    keep_trying(500ms);
    EXPECT_EQ(fabric.holds(5) + fabric.holds(6), kTries) << gap / 1ms;
  }
}

}  // namespace
}  // namespace ff
