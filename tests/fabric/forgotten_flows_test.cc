// UDP flows beside a silent site, where any of their clients may be sending.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

struct BesideASilentSite {
  static constexpr uint32_t kGroup = 10;

  BesideASilentSite() {
    fabric.cut_off = {3, 6};
    fabric.run_for(3s);
  }

  // A group of clients sends for a moment. Returns how many reached a server.
  size_t send(uint32_t group, uint32_t ingress) {
    std::set<uint16_t> served;
    fabric.to_players.clear();
    for (int round = 0; round < 3; ++round) {
      for (uint32_t client = group * kGroup; client < (group + 1) * kGroup; ++client) {
        Flow flow = flow_from(static_cast<uint16_t>(1 + client), Protocol::kUdp);
        flow.client.address = IpAddress::v4((10U << 24) + (client << 8));
        fabric.from_player(ingress, udp_packet(flow));
      }
      fabric.run_for(500ms);
      for (const WiredFabric::Sent& sent : std::exchange(fabric.to_servers, {})) {
        const Packet packet = parse_packet(sent.bytes, Direction::kToServer);
        served.insert(packet.flow.client.port);
        fabric.answer_as_server(packet, 0);
      }
    }
    return served.size();
  }

  // The first group opens beside the cut, and then sends beyond it. Meanwhile a host stops, and the other
  // sites' homes rebuild without its flows. Returns how many of the group have another host.
  size_t strand_first_group() {
    EXPECT_EQ(send(0, 1), kGroup);
    EXPECT_GT(fabric.holds(4), 0U);
    const size_t elsewhere = fabric.holds(5);
    fabric.lapse_host(4);
    fabric.lapse_host(6);  // The rebuild would wait for its list.
    fabric.restart_forwarders({1, 2}, /*seated=*/true);
    for (const Time end = fabric.now + kRetirementWait + 20s; fabric.now < end; fabric.run_for(10s))
      EXPECT_EQ(send(0, 3), 0U);
    EXPECT_EQ(send(++groups, 1), kGroup) << "the rebuild is not over";
    return elsewhere;
  }

  WiredFabric fabric{500, 50'000};
  uint32_t groups = 0;
};

// A group comes and goes every 10 s, so 300 flows at most are not yet overdue.
TEST(KnownIssueSilentSite, LeavesRoomForNewUdpPlayers) {
  BesideASilentSite stage;
  const auto refused_in = [&](Duration span) {
    size_t refused = 0;
    for (const Time end = stage.fabric.now + span; stage.fabric.now < end; stage.fabric.run_for(8500ms))
      refused += BesideASilentSite::kGroup - stage.send(++stage.groups, 1);
    return refused;
  };
  EXPECT_EQ(refused_in(kUdpIdle + 30s), 0U);
  const size_t refused = refused_in(kUdpIdle);
  expect_known_issue("full tables", [&] { EXPECT_EQ(refused, 0U) << "full tables"; });
}

TEST(StrandedUdpClients, StayClosedAfterARebuildThatCouldNotHearThem) {
  BesideASilentSite stage;
  const size_t elsewhere = stage.strand_first_group();
  for (const uint32_t id : {1, 2, 3}) stage.fabric.hand_over(id);
  stage.fabric.cut_off.clear();
  for (int tries = 0; tries < 4; ++tries) ASSERT_LE(stage.send(0, 3), elsewhere) << "a second server";
  EXPECT_EQ(stage.send(++stage.groups, 3), BesideASilentSite::kGroup);
  for (uint32_t step = 0; step < 4; ++step) {
    stage.fabric.run_for(100s);
    ASSERT_EQ(stage.send(0, 1 + step % 2), elsewhere) << "a second server";
  }
  stage.fabric.run_for(kUdpIdle + 5s);
  EXPECT_EQ(stage.send(0, 3), BesideASilentSite::kGroup);
}

TEST(StrandedUdpClients, GetInAfterTheRepairIfNoFlowWasForgotten) {
  BesideASilentSite stage;
  for (int step = 0; step < 4; ++step, stage.fabric.run_for(100s)) ASSERT_EQ(stage.send(0, 3), 0U);
  stage.fabric.cut_off.clear();
  stage.fabric.run_for(2s);
  EXPECT_EQ(stage.send(0, 3), BesideASilentSite::kGroup);
}

// To the other sites this run is the same as one in which those clients have paused beside a dark site.
TEST(KnownIssueForgottenFlows, StayClosedToClientsThatLeaveTheCutOffSiteBeforeItsRepair) {
  BesideASilentSite stage;
  const size_t elsewhere = stage.strand_first_group();
  const size_t served = stage.send(0, 1);
  expect_known_issue("opened anew", [&] { EXPECT_LE(served, elsewhere) << "opened anew"; });
}

}  // namespace
}  // namespace ff
