// What a drained site announces.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

class DrainTest : public testing::Test {
 protected:
  DrainTest() {
    SiteSet drained;
    drained.add(0);
    drained.add(1);
    fabric_.forwarder(1).set_draining(true, drained);
  }

  Announcement announcement_with_frozen(std::set<uint32_t> frozen) {
    fabric_.frozen = std::move(frozen);
    fabric_.run_for(400ms);
    return fabric_.forwarder(1).announcement();
  }

  WiredFabric fabric_;
};

TEST_F(DrainTest, TakesPlayersOnlyWhileNoOtherSiteCan) {
  EXPECT_EQ(announcement_with_frozen({}), Announcement::kWithdrawn);
  EXPECT_EQ(announcement_with_frozen({3, 6}), Announcement::kPreferred);
  EXPECT_EQ(announcement_with_frozen({}), Announcement::kWithdrawn);
}

TEST_F(DrainTest, StandsInForForwardersWhoseHostsDropThePlayers) {
  fabric_.forwarder(3).set_fault("a firewall");
  EXPECT_EQ(announcement_with_frozen({}), Announcement::kPreferred);
  EXPECT_EQ(std::ranges::count(fabric_.forwarder(2).status().closed_forwarders, NodeId{3}), 1);
  fabric_.forwarder(3).set_fault("");
  EXPECT_EQ(announcement_with_frozen({}), Announcement::kWithdrawn);
}

// Or no forced drain would take effect in a fabric whose routing daemons cannot be asked.
TEST_F(DrainTest, DoesNotStandInForARouteInDoubtThoughTheOthersHearOfIt) {
  fabric_.forwarder(3).set_route_doubt("BIRD cannot be asked");
  EXPECT_EQ(announcement_with_frozen({}), Announcement::kWithdrawn);
  EXPECT_EQ(fabric_.forwarder(3).announcement(), Announcement::kPreferred);
  EXPECT_EQ(std::ranges::count(fabric_.forwarder(2).status().closed_forwarders, NodeId{3}), 1);
}

TEST_F(DrainTest, StaysWithdrawnWhileItIsCutOffItself) {
  EXPECT_EQ(announcement_with_frozen({2, 3, 5, 6}), Announcement::kWithdrawn);
}

}  // namespace
}  // namespace ff
