// An overloaded agent misses its servers' answers, and must not take that for a firewall or a lost client.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

// One connection is open and in use. From then on, no packet of its server reaches the agent.
class OverloadedAgentTest : public testing::Test {
 protected:
  OverloadedAgentTest() {
    fabric_.from_player(1, tcp_packet(flow_, {.seq = 10, .flags = tcp::kSyn}));
    fabric_.run_for(100ms);
    fabric_.answer_as_server(parse_packet(fabric_.to_servers.at(0).bytes, Direction::kToServer), 70);
    send_request(11);
    fabric_.run_for(100ms);
    std::array<uint8_t, kMaxHeaderBytes> room{};
    const Bytes ack =
        build_tcp(room, flow_, Direction::kToClient, {.seq = 71, .ack = 16, .flags = tcp::kAck});
    fabric_.from_server(flow_, {ack.begin(), ack.end()});
    while (!fabric_.agent(host_)->backend_of(flow_)) ++host_;
  }

  void send_request(uint32_t seq) {
    fabric_.from_player(1,
                        tcp_packet(flow_, {.seq = seq, .ack = 71, .flags = tcp::kAck, .payload = Owned(5)}));
  }
  // The client resends after each `step`, which takes 200 ms.
  void resend_for(Duration span, const std::function<void()>& step) {
    for (const Time end = fabric_.now + span; fabric_.now < end; step()) send_request(16);
  }
  void run_at_ease() { fabric_.run_for(200ms); }
  void run_overloaded() {
    fabric_.agent(host_)->on_overload();
    fabric_.run_for(200ms);
  }
  uint64_t resets() const { return fabric_.count("reset_connections"); }

  WiredFabric fabric_;
  const Flow flow_ = flow_from(1, Protocol::kTcp);
  uint32_t host_ = 4;
};

TEST_F(OverloadedAgentTest, ItResetsNobodyUntilItKeepsUpAgain) {
  resend_for(10s, [&] { run_overloaded(); });
  EXPECT_EQ(resets(), 0);
  resend_for(2s, [&] { run_at_ease(); });
  EXPECT_EQ(fabric_.count(Counter::kResetUnanswered), 1);
}

TEST_F(OverloadedAgentTest, NorDoesOneWhoseLinkToItsServersLosesPacketsUnseen) {
  fabric_.has_lossy_links = true;
  resend_for(10s, [&] { run_at_ease(); });
  EXPECT_EQ(resets(), 0);
}

TEST_F(OverloadedAgentTest, KeepalivesGoOnUntilTheirAnswersCouldBeHeard) {
  fabric_.run_for(280s);
  for (const Time end = fabric_.now + 60s; fabric_.now < end;) run_overloaded();
  const uint64_t keepalives = fabric_.count(Counter::kProbeKeepalive);
  EXPECT_GT(keepalives, 12);
  fabric_.run_for(55s);
  EXPECT_EQ(resets(), 0);
  EXPECT_GE(fabric_.count(Counter::kProbeKeepalive), keepalives + 3);
  fabric_.run_for(25s);
  EXPECT_EQ(fabric_.count(Counter::kResetVanishedClient), 1);
}

}  // namespace
}  // namespace ff
