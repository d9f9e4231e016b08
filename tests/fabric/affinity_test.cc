// Any UDP flow keeps its address at its host, whichever way its datagrams go.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

constexpr uint32_t kAddresses = 40;

void send_from_each_address(WiredFabric& fabric, uint16_t port) {
  for (uint32_t address = 1; address <= kAddresses; ++address) {
    Flow flow = flow_from(port, Protocol::kUdp);
    flow.client.address = IpAddress::v4((10U << 24) + address);
    fabric.from_player(1 + address % 3, udp_packet(flow));
  }
  fabric.run_for(200ms);
}

TEST(AddressAffinity, CountsAUdpFlowThatGoesOneWay) {
  for (const Duration later : {1s, 200s}) {
    WiredFabric fabric;
    fabric.settings.services.front().affinity = Affinity::kAddress;
    for (uint32_t id = 1; id <= WiredFabric::kNodes; ++id) fabric.hand_over(id);
    fabric.frozen = {4, 5};
    fabric.run_for(500ms);
    send_from_each_address(fabric, 1);
    ASSERT_EQ(fabric.holds(6), kAddresses);
    fabric.frozen = {};
    fabric.run_for(later);
    send_from_each_address(fabric, 2);
    EXPECT_EQ(fabric.holds(6), 2 * kAddresses) << later / 1s;
  }
}

TEST(KnownIssueAffinity, HoldsForFirstFlowsThatEnterAtTwoSites) {
  WiredFabric fabric;
  fabric.settings.services.front().affinity = Affinity::kAddress;
  fabric.settings.services.front().placement = Placement::kNearest;
  for (uint32_t id = 1; id <= WiredFabric::kNodes; ++id) fabric.hand_over(id);
  fabric.run_for(500ms);
  for (const uint16_t site : {1, 2}) fabric.from_player(site, udp_packet(flow_from(site, Protocol::kUdp)));
  fabric.run_for(500ms);
  ASSERT_EQ(fabric.to_servers.size(), 2);
  expect_known_issue("two hosts", [&] {
    EXPECT_EQ(std::max({fabric.holds(4), fabric.holds(5), fabric.holds(6)}), 2)
        << "the address has two hosts";
  });
}

}  // namespace
}  // namespace ff
