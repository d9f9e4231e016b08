// Any UDP flow keeps its address at its host, whichever way its datagrams go.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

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

}  // namespace
}  // namespace ff
