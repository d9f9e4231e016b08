// Far more UDP flows come and go beside a silent site than the forwarders can record.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

struct BesideASilentSite {
  static constexpr uint32_t kGroup = 10;
  static constexpr Duration kStep = 10s;

  explicit BesideASilentSite(size_t max_holds = 50'000, double table_share = 1)
      : fabric(static_cast<size_t>(500 / table_share), max_holds) {
    fabric.settings.services.front().limits.table_share = table_share;
    for (uint32_t id = 1; id <= WiredFabric::kNodes; ++id) fabric.hand_over(id);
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

  // A group comes and goes in each step. Returns how many of them were refused.
  size_t churn(Duration span, const std::function<void()>& in_each_step) {
    size_t refused = 0;
    for (const Time end = fabric.now + span; fabric.now < end;) {
      const Time next = fabric.now + kStep;
      refused += kGroup - send(++groups, 1);
      in_each_step();
      fabric.run_for(next - fabric.now);
    }
    return refused;
  }

  // The first group opens beside the cut, and then sends beyond it until the homes have forgotten it.
  void strand_first_group() {
    EXPECT_EQ(send(0, 1), kGroup);
    EXPECT_EQ(churn(2 * kUdpIdle, [&] { EXPECT_EQ(send(0, 3), 0U); }), 0U);
  }

  WiredFabric fabric;
  uint32_t groups = 0;
};

TEST(ForgottenUdpFlows, LeaveRoomForNewPlayersForAsLongAsASiteIsSilent) {
  for (const auto& [max_holds, table_share] : {std::pair(50'000, 1.0), {400, 1.0}, {50'000, 0.25}}) {
    SCOPED_TRACE(testing::Message() << max_holds << " holds, a share of " << table_share);
    BesideASilentSite stage(max_holds, table_share);
    const auto play_on = [&] { EXPECT_EQ(stage.send(0, 2), BesideASilentSite::kGroup); };
    EXPECT_EQ(stage.churn(3 * kUdpIdle, play_on), 0U);
    EXPECT_EQ(stage.fabric.count(Counter::kOpened), (stage.groups + 1) * BesideASilentSite::kGroup);
  }
}

TEST(ForgottenUdpFlows, StayClosedToClientsThatWentOnSendingBeyondTheCut) {
  BesideASilentSite stage;
  stage.strand_first_group();
  for (const uint32_t id : {1, 2, 3}) stage.fabric.hand_over(id);
  stage.fabric.cut_off.clear();
  for (int tries = 0; tries < 4; ++tries) ASSERT_EQ(stage.send(0, 3), 0U) << "a second server";
  EXPECT_GE(stage.fabric.to_players.size(), BesideASilentSite::kGroup);
  EXPECT_EQ(stage.send(++stage.groups, 3), BesideASilentSite::kGroup);
  for (uint32_t step = 0; step < 8; ++step) {
    stage.fabric.run_for(100s);
    ASSERT_EQ(stage.send(0, 1 + step % 2), 0U) << "a second server";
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
  stage.strand_first_group();
  const size_t served = stage.send(0, 1);
  expect_known_issue("opened anew", [&] { EXPECT_EQ(served, 0U) << "opened anew"; });
}

}  // namespace
}  // namespace ff
