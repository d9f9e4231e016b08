// When a UDP flow that is cut off from its host gets its error.
#include <gtest/gtest.h>

#include "lab/rules/socket_marks.h"
#include "packet/parse.h"
#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

// Returns a flow that has opened through the first site, on a host of another or of that site.
Flow open_flow(WiredFabric& fabric, bool far) {
  for (uint16_t port = 1;; ++port) {
    const Flow flow = flow_from(port, Protocol::kUdp);
    fabric.from_player(1, udp_packet(flow));
    fabric.run_for(100ms);
    if ((fabric.forwarder(1).votes(flow).at(0).host != NodeId{4}) == far) return flow;
  }
}

// The site is cut off, and the router leaves the client there. It sends every 450 ms. A real loop dates a
// packet from the start of the sleep that the packet ends.
size_t errors_after(int packets, bool counts_ids) {
  WiredFabric fabric;
  const Flow flow = open_flow(fabric, /*far=*/true);
  fabric.frozen = {2, 3, 5, 6};
  fabric.to_players.clear();
  for (int sent = 0; sent < packets; ++sent) {
    Owned owned = udp_packet(flow);
    if (counts_ids) lab::mark_as_linux(owned, flow.is_v4(), /*socket=*/1, sent);
    const Bytes packet = owned;
    fabric.run_for(450ms);
    fabric.forwarder(1).on_player_packets({&packet, 1}, fabric.now - 20ms, fabric.now);
  }
  for (const Bytes answer : fabric.to_players)
    EXPECT_TRUE(parse_packet(answer, Direction::kToClient).is_port_unreachable());
  return fabric.to_players.size();
}

// With no ids it may have been served in each pause, until the router has followed the site's lowered route:
// Stays.APauseEndsOneWhileTheRouterFollowsALoweredRoute.
TEST(CutOffFlows, ASparseOneIsAnsweredThoughItsPacketsEndTheForwardersSleeps) {
  EXPECT_EQ(errors_after(4, /*counts_ids=*/true), 1);
  EXPECT_EQ(errors_after(7, /*counts_ids=*/false), 1);
}

TEST(KnownIssueDeadlines, ASparseClientThatIsLeftAtAnIsolatedSiteIsResetInTime) {
  expect_known_issue("reset late",
                     [] { EXPECT_EQ(errors_after(4, /*counts_ids=*/false), 1) << "reset late"; });
}

TEST(CutOffFlows, DatagramsThatWaitAtTheGateOutlastItsHandover) {
  WiredFabric fabric;
  const Flow flow = open_flow(fabric, /*far=*/false);
  fabric.frozen = {2, 3, 5, 6};
  fabric.run_for(1500ms);
  fabric.to_servers.clear();
  for (int sent = 0; sent < 2; ++sent) fabric.from_player(1, udp_packet(flow));
  fabric.run_for(20ms);
  ASSERT_EQ(fabric.to_servers.size(), 0);
  fabric.hand_over(4);
  fabric.run_for(500ms);
  EXPECT_EQ(fabric.to_servers.size(), 2);
}

}  // namespace
}  // namespace ff
