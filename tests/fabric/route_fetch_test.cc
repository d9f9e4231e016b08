// Forwarders that restart while no seat moves: open flows resume, and nothing counts as caught up.
#include <gmock/gmock.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class RouteFetchTest : public testing::Test {
 protected:
  static constexpr uint16_t kFlows = 30;

  RouteFetchTest() { send_on_every_flow(); }

  void send_on_every_flow() {
    fabric_.to_servers.clear();
    for (uint16_t port = 1; port <= kFlows; ++port)
      fabric_.from_player(1, udp_packet(flow_from(port, Protocol::kUdp)));
    fabric_.run_for(200ms);
  }

  WiredFabric fabric_;
};

TEST_F(RouteFetchTest, RoutesComeBackBeforeSeatsOrAView) {
  fabric_.restart_forwarders({1, 2, 3});
  EXPECT_EQ(fabric_.forwarder(1).announcement(), Announcement::kLastResort);
  fabric_.run_for(20ms);
  send_on_every_flow();
  EXPECT_THAT(fabric_.to_servers, SizeIs(kFlows));
  EXPECT_THAT(fabric_.to_players, IsEmpty());
  EXPECT_EQ(fabric_.forwarder(1).status().seats_caught_up, 0);
}

TEST_F(RouteFetchTest, ALookupIsAnsweredByOtherForwardersThatHaveNoSeatsYet) {
  fabric_.frozen = {1};
  fabric_.restart_forwarders({1, 2, 3});
  fabric_.run_for(20ms);
  fabric_.frozen = {4, 5, 6};  // So it can learn nothing from the agents.
  send_on_every_flow();
  EXPECT_EQ(fabric_.forwarder(1).status().counters[Counter::kPassedToHostsSite], kFlows);
}

TEST_F(RouteFetchTest, ALoneRestartLeavesTheAgentsAloneAndIsOnlyALastResort) {
  fabric_.restart_forwarders({1});
  EXPECT_EQ(fabric_.forwarder(1).announcement(), Announcement::kLastResort);
  fabric_.run_for(200ms);
  EXPECT_EQ(fabric_.forwarder(1).status().votes, 0);
}

}  // namespace
}  // namespace ff
