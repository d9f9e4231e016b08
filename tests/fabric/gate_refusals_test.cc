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

}  // namespace
}  // namespace ff
