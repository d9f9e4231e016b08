// An agent that restarts with a table which takes longer to index than its monitors would wait.
#include <gtest/gtest.h>

#include "fabric/tables/hold_table.h"
#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

constexpr size_t kEnded = 500'000;

class LargeRestartTest : public testing::Test {
 protected:
  LargeRestartTest() {
    const Hasher hasher(fabric_.settings.keys.hash_seed, fabric_.settings.shards);
    for (const uint32_t host : {4, 5, 6}) {
      HoldTable table(fabric_.table(host), fabric_.settings, {.owner = NodeId{host}});
      for (uint32_t ended = 0; ended < kEnded; ++ended) {
        Flow flow = flow_from(1, Protocol::kUdp);
        flow.client.address = IpAddress::v4(0x0b000000 + host * kEnded + ended);
        table.add(hasher.key(flow), 0, to_seconds(fabric_.now + 100s));
      }
      fabric_.crash_agent(host);
    }
    fabric_.run_for(200ms);
    fabric_.from_player(1, udp_packet(live_));
    fabric_.run_for(100ms);
    host_ = static_cast<uint32_t>(fabric_.forwarder(1).votes(live_).at(0).host);
  }

  WiredFabric fabric_{4 * kEnded};
  const Flow live_ = flow_from(2, Protocol::kUdp);
  uint32_t host_ = 0;
};

TEST_F(LargeRestartTest, ItsHostStaysAliveAndDeniesNoFlow) {
  fabric_.crash_agent(host_);
  Agent& agent = *fabric_.agent(host_);
  fabric_.frozen = {host_};
  const Time began = fabric_.now;
  for (size_t seen = fabric_.tapped.size(); agent.is_starting(); agent.tick(fabric_.now)) {
    for (const uint32_t ingress : {1, 2, 3}) fabric_.from_player(ingress, udp_packet(live_));
    fabric_.run_for(200ms);
    for (; seen < fabric_.tapped.size(); ++seen) {
      if (fabric_.tapped[seen].to == host_) agent.on_datagram(Owned(fabric_.tapped[seen].bytes), fabric_.now);
    }
  }
  EXPECT_GT(fabric_.now - began, kDeadAfter);
  fabric_.frozen.clear();
  fabric_.run_for(100ms);
  fabric_.to_servers.clear();
  fabric_.from_player(2, udp_packet(live_));
  fabric_.run_for(2s);
  EXPECT_EQ(fabric_.to_servers.size(), 1U);
  EXPECT_TRUE(fabric_.to_players.empty());
  EXPECT_EQ(fabric_.holds(host_), kEnded + 1);
  EXPECT_EQ(fabric_.holds(4) + fabric_.holds(5) + fabric_.holds(6), 3 * kEnded + 1);
}

using KnownIssueLargeRestart = LargeRestartTest;

// Each step of the index is given 200 ms, as for a table that is several times as large.
TEST_F(KnownIssueLargeRestart, APacketPassesWithinASecondOfTheAgentsStart) {
  fabric_.crash_agent(host_);
  Agent& agent = *fabric_.agent(host_);
  fabric_.frozen = {host_};
  fabric_.to_servers.clear();
  size_t seen = fabric_.tapped.size();
  for (const Time due = fabric_.now + kOutageAllowed; fabric_.now < due; agent.tick(fabric_.now)) {
    fabric_.from_player(1, udp_packet(live_));
    fabric_.run_for(200ms);
    for (; seen < fabric_.tapped.size(); ++seen) {
      if (fabric_.tapped[seen].to == host_) agent.on_datagram(Owned(fabric_.tapped[seen].bytes), fabric_.now);
    }
  }
  expect_known_issue("none passed", [&] { EXPECT_FALSE(fabric_.to_servers.empty()) << "none passed"; });
}

TEST_F(LargeRestartTest, TheKernelIsToldOfTheFlowsThatWereInUseLast) {
  const std::vector<const Hold*> holds =
      latest_udp_holds(HoldTable::records_in(fabric_.table(host_), fabric_.settings), 10);
  EXPECT_EQ(holds.size(), 10U);
  EXPECT_EQ(std::ranges::count(holds, live_, &Hold::flow), 1);
}

// How many of a host's TCP connections are asked about in what is left of their deadline after the longest
// absence of its agent that the host outlives.
size_t asked_in_time(uint32_t connections) {
  constexpr uint32_t kHost = 4;
  WiredFabric fabric(4 * size_t{connections});
  {
    const Hasher hasher(fabric.settings.keys.hash_seed, fabric.settings.shards);
    const Seconds now = to_seconds(fabric.now);
    HoldTable table(fabric.table(kHost), fabric.settings, {.owner = NodeId{kHost}});
    const Owned request(5);
    std::array<uint8_t, kMaxHeaderBytes> room{};
    for (uint32_t number = 0; number < connections; ++number) {
      Flow flow = flow_from(1, Protocol::kTcp);
      flow.client.address = IpAddress::v4(0x0b000000 + number);
      Hold& hold = *table.add(hasher.key(flow), 0, to_seconds(fabric.now + 100s));
      const auto from_client = [&](const Segment& segment) {
        hold.on_client_packet(parse_packet(tcp_packet(flow, segment), Direction::kToServer), now);
      };
      const auto from_server = [&](const Segment& segment) {
        const Bytes packet = build_tcp(room, flow, Direction::kToClient, segment);
        hold.on_server_packet(parse_packet(packet, Direction::kToClient), now);
      };
      from_client({.seq = 10, .flags = tcp::kSyn});
      from_server({.seq = 70, .ack = 11, .flags = tcp::kSyn | tcp::kAck});
      from_client({.seq = 11, .ack = 71, .flags = tcp::kAck, .payload = request});
      from_server({.seq = 71, .ack = 16, .flags = tcp::kAck});
    }
  }
  fabric.crash_agent(kHost);
  fabric.run_for(850ms);
  return fabric.to_servers.size();
}

TEST(KnownIssueLateQuestions, TheServersOfABusyHostAreAskedInTimeAfterItsAgentsRestart) {
  EXPECT_EQ(asked_in_time(8'000), 8'000U);
  const size_t asked = asked_in_time(19'000);
  EXPECT_GE(asked, 8'000U);
  expect_known_issue("late", [&] { EXPECT_EQ(asked, 19'000U) << "the others' resets would be late"; });
}

}  // namespace
}  // namespace ff
