// What a dying host's clients cost: the open ones a lookup each, and the closed ones a probe and no more.
#include <gtest/gtest.h>

#include "packet/parse.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

constexpr Duration kClientRoundTrip = 20ms;
constexpr uint32_t kIsn = 1000;
constexpr uint32_t kServerNext = 77;

class ProbesTest : public testing::Test {
 protected:
  // Opens tuples through the first site, lets the cached routes lapse, and stops one host.
  ProbesTest() {
    for (uint16_t port = 1; port <= 90; ++port)
      fabric_.from_player(1, tcp_packet(flow_from(port, Protocol::kTcp), {.seq = kIsn, .flags = tcp::kSyn}));
    fabric_.run_for(17s);
    for (uint16_t port = 1; port <= 90; ++port)
      tuples_ += fabric_.forwarder(1).votes(flow_from(port, Protocol::kTcp)).at(0).host == NodeId{5} ? 1 : 0;
    fabric_.frozen = {5};
  }

  // `answer(probe)` is what the client sends back.
  void answer_probes(Duration span, const std::function<Segment(const Packet&)>& answer) {
    for (const Time end = fabric_.now + span; fabric_.now < end;) {
      const std::vector<Owned> on_the_way = std::exchange(fabric_.to_players, {});
      fabric_.run_for(kClientRoundTrip);
      for (const Owned& bytes : on_the_way) {
        const Packet packet = parse_packet(bytes, Direction::kToClient);
        if (!packet.has(tcp::kRst)) fabric_.from_player(1, tcp_packet(packet.flow, answer(packet)));
        if (packet.has(tcp::kRst) && packet.seq == kServerNext) reset_.insert(packet.flow.client.port);
      }
    }
  }

  WiredFabric fabric_;
  size_t tuples_ = 0;
  std::set<uint16_t> reset_;
};

TEST_F(ProbesTest, AClosedClientIsProbedOnceAndNeverLookedUp) {
  answer_probes(5s, [](const Packet& probe) { return Segment{.seq = probe.ack, .flags = tcp::kRst}; });
  ASSERT_GT(tuples_, 0);
  EXPECT_EQ(fabric_.count(Counter::kProbeDyingHost), tuples_);
  EXPECT_EQ(fabric_.count(Counter::kLookupWide), 0);
  EXPECT_EQ(fabric_.count("reset_connections"), 0);
}

TEST_F(ProbesTest, AnotherConnectionsResetDoesNotHideAnOpenClient) {
  answer_probes(500ms, [](const Packet& probe) { return Segment{.seq = probe.ack + 1, .flags = tcp::kRst}; });
  ASSERT_EQ(fabric_.count(Counter::kProbeDyingHost), tuples_);
  answer_probes(
      1500ms, [](const Packet&) { return Segment{.seq = kIsn + 1, .ack = kServerNext, .flags = tcp::kAck}; });
  EXPECT_EQ(reset_.size(), tuples_);
}

TEST_F(ProbesTest, AfterASecondFailureAClientThatIgnoredARoundIsProbedBeforeTheNext) {
  fabric_.run_for(600ms);
  fabric_.frozen.insert(6);
  fabric_.run_for(800ms);
  fabric_.to_players.clear();
  answer_probes(
      250ms, [](const Packet&) { return Segment{.seq = kIsn + 1, .ack = kServerNext, .flags = tcp::kAck}; });
  ASSERT_GT(tuples_, 0);
  for (uint16_t port = 1; port <= 90; ++port) {
    if (fabric_.forwarder(1).votes(flow_from(port, Protocol::kTcp)).at(0).host != NodeId{5}) continue;
    EXPECT_TRUE(reset_.contains(port)) << port;
  }
}

}  // namespace
}  // namespace ff
