// A blocked client's server hears nothing, so its UDP flow ends as an idle one does.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

TEST(ALongBlock, EndsEachUdpFlowAfterItsIdleTime) {
  constexpr uint16_t kPlayers = 20;
  WiredFabric fabric;
  const auto holds = [&] { return fabric.holds(4) + fabric.holds(5) + fabric.holds(6); };
  const auto block_for = [&](const Blocks& blocks, Duration span) {
    const auto next = std::make_shared<Membership>(*fabric.membership());
    next->blocks = std::make_shared<Blocks>(blocks);
    for (const uint32_t host : {4, 5, 6}) fabric.agent(host)->on_membership(next, fabric.now);
    fabric.run_for(span);
  };
  for (const uint16_t senders : {uint16_t{3 * kPlayers}, kPlayers}) {
    for (uint16_t port = 1; port <= senders; ++port)
      fabric.from_player(1, udp_packet(flow_from(port, Protocol::kUdp)));
    fabric.run_for(3s);
  }
  ASSERT_EQ(holds(), 3U * kPlayers);

  block_for({{Prefix::everything(true)}}, kUdpIdle - 7s);
  EXPECT_EQ(holds(), 3U * kPlayers);
  fabric.run_for(3s + 500ms);
  EXPECT_EQ(holds(), kPlayers);
  fabric.run_for(3s);
  EXPECT_EQ(holds(), 0U);
}

}  // namespace
}  // namespace ff
