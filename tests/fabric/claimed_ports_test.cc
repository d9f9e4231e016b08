// A newcomer to a claimed port has one host to go to, and so waits while its agent is briefly away.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

class ASilentClaimant : public testing::Test {
 protected:
  ASilentClaimant() {
    const auto claimed = std::make_shared<Membership>(*fabric_.membership());
    claimed->claims.set({0, flow_.service.port}, NodeId{5});
    claimed->claims.reach(EtcdRevision{1});
    for (const uint32_t id : {1, 2, 3}) fabric_.forwarder(id).on_membership(claimed, fabric_.now);
    fabric_.frozen = {5};
    fabric_.run_for(500ms);
    std::array<uint8_t, 256> buffer{};
    fabric_.from_player(1, build_udp(buffer, flow_, Direction::kToServer, Owned(8)));
    fabric_.run_for(100ms);
  }

  bool was_refused() const {
    return std::ranges::any_of(fabric_.to_players, [](const Owned& sent) {
      return parse_packet(sent, Direction::kToClient).is_port_unreachable();
    });
  }

  Flow flow_ = flow_from(1, Protocol::kUdp);
  WiredFabric fabric_;
};

TEST_F(ASilentClaimant, GetsItsNewcomerWhenItReturns) {
  fabric_.frozen = {};
  fabric_.run_for(1s);
  EXPECT_FALSE(was_refused());
  EXPECT_TRUE(fabric_.agent(5)->backend_of(flow_));
  EXPECT_EQ(fabric_.to_servers.size(), 1);
}

TEST_F(ASilentClaimant, ThatStaysAwayHasItsNewcomerRefusedInTime) {
  fabric_.run_for(1900ms);
  EXPECT_TRUE(was_refused());
  EXPECT_TRUE(fabric_.to_servers.empty());
}

}  // namespace
}  // namespace ff
