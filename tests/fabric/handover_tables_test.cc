// What a handover carries beside the votes and the packets that are under way.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

constexpr uint32_t kAddresses = 30;

// Each flow is answered, and sends once more.
void open_from_each_address(WiredFabric& fabric, uint16_t port) {
  for (uint32_t address = 1; address <= kAddresses; ++address) {
    Flow flow = flow_from(port, Protocol::kUdp);
    flow.client.address = IpAddress::v4(0xcb007100 + address);
    const Owned datagram = udp_packet(flow);
    fabric.from_player(1 + port % 3, datagram);
    fabric.run_for(40ms);
    fabric.answer_as_server(parse_packet(datagram, Direction::kToServer), 0);
    fabric.from_player(1 + port % 3, datagram);
  }
  fabric.run_for(100ms);
}

TEST(Handover, AnAddressKeepsItsHost) {
  WiredFabric fabric;
  fabric.settings.services.front().affinity = Affinity::kAddress;
  for (uint32_t id = 1; id <= WiredFabric::kNodes; ++id) fabric.hand_over(id);
  fabric.frozen = {4, 5};
  fabric.run_for(500ms);
  open_from_each_address(fabric, 1);
  ASSERT_EQ(fabric.holds(6), kAddresses);
  fabric.frozen = {};
  fabric.run_for(2s);

  for (uint32_t id = 1; id <= 3; ++id) fabric.hand_over(id);
  for (uint16_t port = 2; port <= 4; ++port) open_from_each_address(fabric, port);
  EXPECT_EQ(fabric.holds(6), 4 * kAddresses);
}

TEST(Handover, UdpVotesStayOutOfTcpsShare) {
  constexpr uint16_t kFlows = 100;
  WiredFabric fabric(kFlows, /*max_holds=*/50'000);
  fabric.settings.max_udp_flows = 1 << 20;
  for (uint32_t id = 1; id <= 3; ++id) fabric.hand_over(id);
  fabric.run_for(1s);
  for (uint16_t port = 1; port <= 2 * kFlows; ++port)
    fabric.from_player(1, udp_packet(flow_from(port, Protocol::kUdp)));
  fabric.run_for(100ms);
  const ForwarderStatus before = fabric.forwarder(1).status();
  ASSERT_GT(before.votes, kFlows);
  fabric.hand_over(1);
  EXPECT_EQ(fabric.forwarder(1).status().active_votes, before.active_votes);
}

// Their depositor may have stopped, and cannot make them again.
TEST(Handover, AnAgentKeepsItsDeposits) {
  WiredFabric fabric;
  const ClusterKey& key = fabric.settings.keys.cluster.front();
  const Flow flow = flow_from(1, Protocol::kTcp);
  const Revision epoch = fabric.membership()->revision;
  const msg::Page page{.id = 1, .last = UINT32_MAX, .cover = {epoch, {NodeId{6}}}};
  const ShardId shard = fabric.forwarder(1).shard_of(flow);
  Writer entries;
  entries.put(msg::Listed{flow, {NodeId{6}}});
  msg::Deposit deposit{Ballot{70'000}, epoch, page, entries.bytes()};
  deposit.page.shard = shard;
  fabric.deliver(4, seal(key, 1, 4, deposit));
  fabric.hand_over(4);

  const size_t earlier = fabric.tapped.size();
  constexpr uint32_t kSuccessor = 10;  // In the first site.
  fabric.frozen = {kSuccessor};
  fabric.deliver(4, seal(key, kSuccessor, 4, msg::Copy{1, shard, epoch, 0, UINT32_MAX}));
  fabric.run_for(50ms);
  const auto address = std::span(flow.client.address.bytes).last(4);
  EXPECT_TRUE(std::ranges::any_of(
      std::span(fabric.tapped).subspan(earlier),
      [&](const WiredFabric::Sent& sent) { return !std::ranges::search(sent.bytes, address).empty(); }));
}

}  // namespace
}  // namespace ff
