// UDP flows end beside a silent site as they do without one, though their clients may be sending there.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/fabric/wired_fabric.h"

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

  // The first group sends beyond the cut.
  void stay_cut_off_until(Time end) {
    for (; fabric.now + 10s < end; fabric.run_for(8500ms)) EXPECT_EQ(send(0, 3), 0U);
    fabric.run_for(end - fabric.now);
  }

  WiredFabric fabric{500, 50'000};
  uint32_t groups = 0;
};

// A group comes and goes every 10 s, so 300 flows at most have not ended.
TEST(ASilentSite, LeavesRoomForNewUdpPlayers) {
  BesideASilentSite stage;
  const auto refused_in = [&](Duration span) {
    size_t refused = 0;
    for (const Time end = stage.fabric.now + span; stage.fabric.now < end; stage.fabric.run_for(8500ms))
      refused += BesideASilentSite::kGroup - stage.send(++stage.groups, 1);
    return refused;
  };
  EXPECT_EQ(refused_in(2 * kUdpIdle + 30s), 0U);
}

// Their hosts take no new flows, so a flow that has ended is refused.
TEST(ASilentSite, KeepsTheFlowsOfItsClientsForTheirIdleTime) {
  for (const bool have_ended : {false, true}) {
    BesideASilentSite stage;
    ASSERT_EQ(stage.send(0, 1), BesideASilentSite::kGroup);
    for (const uint32_t host : {4, 5}) stage.fabric.agent(host)->set_fault("closed");
    stage.stay_cut_off_until(stage.fabric.now + kUdpIdle + (have_ended ? 3s : -1s));
    EXPECT_EQ(stage.fabric.forwarder(1).status().votes, have_ended ? 0 : BesideASilentSite::kGroup);
    EXPECT_EQ(stage.send(0, 1), have_ended ? 0 : BesideASilentSite::kGroup);
  }
}

TEST(ASilentSite, HasNoSayOverTheEndedFlowsOfItsClientsAfterTheRepair) {
  BesideASilentSite stage;
  ASSERT_EQ(stage.send(0, 1), BesideASilentSite::kGroup);
  stage.stay_cut_off_until(stage.fabric.now + kUdpIdle + 3s);
  stage.fabric.cut_off.clear();
  stage.fabric.run_for(2s);
  EXPECT_EQ(stage.send(0, 3), BesideASilentSite::kGroup);
  EXPECT_EQ(stage.fabric.count(Counter::kOpened), 2 * BesideASilentSite::kGroup);
}

}  // namespace
}  // namespace ff
