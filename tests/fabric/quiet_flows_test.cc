// A site dies with far more UDP flows that have ended than flows that live.
#include <gtest/gtest.h>

#include "packet/parse.h"
#include "tests/fabric/busy_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

constexpr uint32_t kLasting = 150;
constexpr uint32_t kShort = 180'000;
constexpr uint32_t kDying = 6;

class SiteLossAfterChurn : public testing::Test {
 protected:
  // The lasting flows send every 5 s, or only listen after their first datagram. The short ones send once.
  explicit SiteLossAfterChurn(bool listening = false) {
    const auto keep_up = [&] {
      if (!listening) return send(0, kLasting);
      for (uint32_t number = 0; number < kLasting; ++number)
        fabric_.answer_as_server({.flow = numbered(number)}, 0);
    };
    for (uint32_t round = 0; round < 2; ++round) {
      round == 0 ? send(0, kLasting) : keep_up();
      if (round == 1) send(kLasting, kLasting + kShort);
      fabric_.run_for(round == 0 ? 5s : 4s);
    }
    keep_up();
    fabric_.run_for(2s);
    for (uint32_t number = 0; number < kLasting + kShort; ++number) {
      const auto votes = fabric_.forwarder(1).votes(numbered(number));
      if (!votes.empty() && votes.front().host == NodeId{kDying}) untold_.insert(number);
    }
    doomed_ = untold_.size();

    fabric_.to_players.clear();
    fabric_.frozen = {3, kDying};
    fabric_.run_for(1950ms);
    note_errors();
  }

  static Flow numbered(uint32_t number) {
    Flow flow = flow_from(1, Protocol::kUdp);
    flow.client.address = IpAddress::v4(kFirstAddress + number);
    return flow;
  }
  void send(uint32_t first, uint32_t end) {
    for (uint32_t number = first; number < end; ++number) {
      fabric_.from_player(1 + number % 2, udp_packet(numbered(number)));
      if (number % 150 == 0) fabric_.run_for(1ms);
      for (const WiredFabric::Sent& sent : std::exchange(fabric_.to_servers, {}))
        fabric_.answer_as_server(parse_packet(sent.bytes, Direction::kToServer), 0);
    }
  }
  void note_errors() {
    for (const Owned& bytes : std::exchange(fabric_.to_players, {})) {
      const uint32_t number =
          parse_packet(bytes, Direction::kToClient).flow.client.address.low32() - kFirstAddress;
      if (untold_.erase(number) > 0 && number < kLasting) ahead_of_lasting_ = doomed_ - untold_.size();
    }
  }

  static constexpr uint32_t kFirstAddress = 0x0a000001;
  WiredFabric fabric_{1'000'000};
  std::set<uint32_t> untold_;
  size_t doomed_ = 0;
  size_t ahead_of_lasting_ = 0;  // The flows that were told before the last of those.
};

TEST_F(SiteLossAfterChurn, TheLiveFlowsDoNotWaitInLineWithAllTheEndedOnes) {
  ASSERT_GT(doomed_, 55'000U);
  EXPECT_LT(ahead_of_lasting_, 20'000U);
  EXPECT_EQ(untold_.lower_bound(kLasting), untold_.begin()) << "a lasting flow has no error";
  fabric_.run_for(2s);
  note_errors();
  EXPECT_EQ(untold_.size(), 0U);
}

class SiteLossWithListeners : public SiteLossAfterChurn {
 protected:
  SiteLossWithListeners() : SiteLossAfterChurn(/*listening=*/true) {}
};

TEST_F(SiteLossWithListeners, TheyDoNotWaitInLineWithTheEndedFlows) {
  ASSERT_GT(doomed_, 55'000U);
  EXPECT_LT(ahead_of_lasting_, 20'000U);
  EXPECT_EQ(untold_.lower_bound(kLasting), untold_.begin()) << "a listener has no error";
}

// Any of them may only have paused.
TEST_F(SiteLossAfterChurn, AllAreResetInTimeHoweverMany) { EXPECT_EQ(untold_.size(), 0U); }

TEST(QuietFlows, StaySoThroughAnAudit) {
  WiredFabric fabric;
  const Flow flow = flow_from(1, Protocol::kUdp);
  const auto is_quiet = [&] { return fabric.forwarder(2).votes(flow).at(0).finished; };
  fabric.from_player(1, udp_packet(flow));
  fabric.run_for(10s);
  ASSERT_TRUE(is_quiet());
  fabric.run_for(160s);
  ASSERT_GE(fabric.count(Counter::kAudits), 3U);
  EXPECT_TRUE(is_quiet());
  fabric.from_player(1, udp_packet(flow));
  fabric.run_for(1500ms);
  EXPECT_FALSE(is_quiet());
}

TEST(QuietFlows, WhoseErrorsAreLateAnywayKeepNoNewPlayerOut) {
  BusyFabric fabric;
  fabric.set_reconnects(false);
  fabric.wired().frozen = {4, 5};  // So that the dying host has all.
  fabric.run_for(500ms, 0, 0);
  fabric.set_udp_burst(25);
  EXPECT_EQ(fabric.run_for(14s, 0, 0).last_resorts, 0U) << "the news of quiet flows came in bursts";
  fabric.set_udp_burst(0);
  fabric.wired().frozen = {};
  fabric.run_for(4s, 0, 0);
  const size_t doomed = fabric.wired().holds(kDying);
  fabric.lose_last_site();
  fabric.run_for(2s, 0, 0);
  ASSERT_LT(fabric.wired().count(Counter::kResetDead), doomed / 2);
  for (int second = 2; second < 12; ++second) {
    const BusyFabric::Outcome calm = fabric.run_for(1s, 1, 0);
    EXPECT_EQ(calm.refused + calm.answered_late, 0U) << second;
    EXPECT_GT(calm.opened, 900U) << second;
  }
  EXPECT_GE(fabric.wired().count(Counter::kResetDead), doomed);
}

// No error may leave before 1.5 s, and these forwarders cannot send so many in the time that is left.
TEST(KnownIssueQuietFlows, AreResetInTimeThoughTheForwardersAreTooSlow) {
  BusyFabric fabric;
  fabric.set_udp_burst(25);
  fabric.run_for(14s, 0, 0);
  fabric.set_udp_burst(0);
  fabric.run_for(4s, 0, 0);
  const size_t doomed = fabric.wired().holds(kDying);
  fabric.wired().frozen = {3, kDying};
  EXPECT_EQ(fabric.run_for(1950ms, 0, 0).last_resorts, 0U);
  const uint64_t told = fabric.wired().count(Counter::kResetDead);
  EXPECT_GT(told, 2 * BusyFabric::kWorkPerMs * 400 / 3);  // Two forwarders, for 400 ms, with three copies.
  expect_known_issue("no error in time", [&] { EXPECT_GE(told, doomed) << "no error in time"; });
}

}  // namespace
}  // namespace ff
