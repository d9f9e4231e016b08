// What a dying host's clients are sent, and what they cost: an open one a probe and no lookup, and one that
// has closed in order nothing.
#include <gmock/gmock.h>

#include "packet/parse.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

using namespace tcp;
using testing::IsEmpty;

constexpr Duration kClientRoundTrip = 20ms;
constexpr uint32_t kIsn = 1000;
constexpr uint32_t kServerIsn = 900'000;
constexpr uint32_t kServerNext = kServerIsn + 1;
constexpr uint32_t kDying = 5;

const auto kAsOpen = [](const Packet&) {
  return Segment{.seq = kIsn + 1, .ack = kServerNext, .flags = kAck};
};
const auto kAsClosed = [](const Packet& probe) { return Segment{.seq = probe.ack, .flags = kRst}; };

class ProbesTest : public testing::Test {
 protected:
  // Through the first site. Only the dying host's clients are remembered.
  void connect(bool servers_answer = true) {
    for (uint16_t port = 1; port <= 90; ++port) send(port, {.seq = kIsn, .flags = kSyn});
    fabric_.run_for(100ms);
    for (const WiredFabric::Sent& syn : std::exchange(fabric_.to_servers, {})) {
      const Packet packet = parse_packet(syn.bytes, Direction::kToServer);
      const uint16_t port = packet.flow.client.port;
      if (fabric_.forwarder(1).votes(packet.flow).at(0).host == NodeId{kDying}) clients_.insert(port);
      if (!servers_answer) continue;
      fabric_.answer_as_server(packet, kServerIsn);
      send(port, kAsOpen(packet));
    }
    fabric_.run_for(100ms);
    ASSERT_THAT(clients_, testing::Not(IsEmpty()));
  }

  void send(uint16_t port, const Segment& segment) {
    fabric_.from_player(ingress_, tcp_packet(flow_from(port, Protocol::kTcp), segment));
  }

  void stop_host() {
    fabric_.to_players.clear();
    fabric_.frozen.insert(kDying);
  }

  // `answer(probe)` is what the client sends back, if anything.
  void answer_probes(Duration span, const std::function<std::optional<Segment>(const Packet&)>& answer) {
    for (const Time end = fabric_.now + span; fabric_.now < end;) {
      const std::vector<Owned> on_the_way = std::exchange(fabric_.to_players, {});
      fabric_.run_for(kClientRoundTrip);
      for (const Owned& bytes : on_the_way) {
        const Packet packet = parse_packet(bytes, Direction::kToClient);
        const uint16_t port = packet.flow.client.port;
        if (packet.has(kRst) && packet.seq == kServerNext) reset_.insert(port);
        if (packet.has(kRst)) continue;
        if (const std::optional<Segment> segment = answer(packet)) send(port, *segment);
      }
    }
  }

  void expect_true_isns() {
    stop_host();
    std::set<uint16_t> probed;
    answer_probes(900ms, [&](const Packet& probe) {
      EXPECT_EQ(std::tuple(probe.flags, probe.seq, probe.ack), std::tuple(kSyn | kAck, kServerIsn, kIsn));
      probed.insert(probe.flow.client.port);
      return std::nullopt;
    });
    EXPECT_EQ(probed, clients_);
  }

  WiredFabric fabric_;
  uint32_t ingress_ = 1;
  std::set<uint16_t> clients_;
  std::set<uint16_t> reset_;
};

TEST_F(ProbesTest, RepeatTheServersIsnAndAcknowledgeNothing) {
  connect();
  expect_true_isns();
}

TEST_F(ProbesTest, TheIsnsOutliveTheAgentAndEveryForwardersProcess) {
  connect();
  fabric_.crash_agent(kDying);
  for (const uint32_t forwarder : {1, 2, 3}) fabric_.hand_over(forwarder);
  fabric_.run_for(2s);
  expect_true_isns();
}

TEST_F(ProbesTest, AnOpenClientIsProbedOnceAndResetWithNoLookup) {
  connect();
  stop_host();
  answer_probes(1s, kAsOpen);
  EXPECT_THAT(reset_, IsEmpty());
  answer_probes(500ms, kAsOpen);
  EXPECT_EQ(reset_, clients_);
  answer_probes(5s, kAsClosed);
  EXPECT_EQ(fabric_.count(Counter::kProbeDyingHost), clients_.size());
  EXPECT_EQ(fabric_.count(Counter::kResetDead), clients_.size());
  EXPECT_EQ(fabric_.count(Counter::kLookupWide), 0);
}

TEST_F(ProbesTest, AClientThatKeepsSendingIsWitnessedOnceAndNeverProbed) {
  connect();
  stop_host();
  for (uint32_t sent = 0; sent < 200; ++sent) {
    for (const uint16_t port : clients_)
      send(port, {.seq = kIsn + 1 + sent, .ack = kServerNext, .flags = kAck});
    fabric_.run_for(5ms);
  }
  answer_probes(500ms, kAsOpen);
  EXPECT_EQ(reset_, clients_);
  EXPECT_EQ(fabric_.count(Counter::kLookupWitnesses), clients_.size());
  EXPECT_EQ(fabric_.count(Counter::kLookupWide), 0);
}

TEST_F(ProbesTest, WhatAClientSentInAStallArrivesAfterIt) {
  connect();
  stop_host();
  fabric_.run_for(600ms);
  for (const uint16_t port : clients_)
    send(port, {.seq = kIsn + 1, .ack = kServerNext, .flags = kAck | kFin});
  fabric_.run_for(200ms);
  fabric_.to_servers.clear();
  fabric_.frozen.clear();
  answer_probes(3s, [](const Packet&) { return std::nullopt; });
  EXPECT_EQ(fabric_.to_servers.size(), clients_.size());
  EXPECT_THAT(reset_, IsEmpty());
}

TEST_F(ProbesTest, AClientThatWasHeardInAStallIsProbedAgainAtTheDeath) {
  connect();
  stop_host();
  answer_probes(600ms, kAsOpen);
  fabric_.frozen.clear();
  fabric_.run_for(150ms);
  stop_host();
  answer_probes(1500ms, kAsOpen);
  EXPECT_EQ(reset_, clients_);
  EXPECT_EQ(fabric_.count(Counter::kProbeDyingHost), 2 * clients_.size());
}

TEST_F(ProbesTest, AClientThatItsHostSawCloseIsNeverProbed) {
  connect();
  for (const uint16_t port : clients_) send(port, {.seq = kIsn + 1, .flags = kRst});
  fabric_.run_for(100ms);
  stop_host();
  fabric_.run_for(5s);
  EXPECT_THAT(fabric_.to_players, IsEmpty());
}

TEST_F(ProbesTest, AClosedClientIsProbedOnceAndNeverLookedUp) {
  connect();
  fabric_.run_for(17s);  // The cached routes lapse.
  stop_host();
  answer_probes(5s, kAsClosed);
  EXPECT_EQ(fabric_.count(Counter::kProbeDyingHost), clients_.size());
  EXPECT_EQ(fabric_.count(Counter::kLookupWide), 0);
  EXPECT_EQ(fabric_.count("reset_connections"), 0);
}

TEST_F(ProbesTest, AnotherConnectionsResetDoesNotHideAnOpenClient) {
  connect();
  fabric_.run_for(17s);
  stop_host();
  answer_probes(500ms, [](const Packet& probe) { return Segment{.seq = probe.ack + 1, .flags = kRst}; });
  ASSERT_EQ(fabric_.count(Counter::kProbeDyingHost), clients_.size());
  answer_probes(1500ms, kAsOpen);
  EXPECT_EQ(reset_, clients_);
}

// The server's answer has left, and the news of it has not.
TEST_F(ProbesTest, WithNoIsnTheProbeIsABareAck) {
  connect(/*servers_answer=*/false);
  stop_host();
  answer_probes(1600ms, [](const Packet& probe) {
    EXPECT_EQ(std::tuple(probe.flags, probe.ack), std::tuple(kAck, kIsn));
    return kAsOpen(probe);
  });
  EXPECT_EQ(reset_, clients_);
}

// Where the client's window begins.
// NOLINTNEXTLINE(misc-multiple-inheritance)
class ProbesWithNoIsn : public ProbesTest, public testing::WithParamInterface<uint32_t> {};

// The client takes an ACK in its window for an old one, and its NAT drops one beyond.
TEST_P(ProbesWithNoIsn, DrawAnAnswerThroughANatWhereverTheWindowLies) {
  constexpr int32_t kWindow = 1 << 28;
  connect(/*servers_answer=*/false);
  stop_host();
  answer_probes(1600ms, [](const Packet& probe) {
    const bool passes_nat = static_cast<int32_t>(probe.seq - GetParam() - kWindow) < 0;
    const bool is_in_window = probe.seq - GetParam() < kWindow;
    return passes_nat && !is_in_window ? std::optional(kAsOpen(probe)) : std::nullopt;
  });
  EXPECT_EQ(reset_, clients_);
}

TEST_F(ProbesTest, ANatsOwnResetsDoNotHideAClientWhoseFirstAnswersWereLost) {
  connect(/*servers_answer=*/false);
  stop_host();
  answer_probes(1600ms, kAsClosed);
  answer_probes(2s, kAsOpen);
  EXPECT_EQ(reset_, clients_);
}

TEST_F(ProbesTest, ALookupThatKnowsNeitherIsnHasAnOldAckForAnyClient) {
  connect(/*servers_answer=*/false);
  stop_host();
  fabric_.frozen.insert({2, 3});
  fabric_.run_for(600ms);
  for (const uint16_t port : clients_)
    send(port, {.seq = kIsn + 1, .ack = kServerNext, .flags = kAck | kFin});
  std::set<uint32_t> acks;
  answer_probes(2s, [&](const Packet& probe) {
    acks.insert(probe.ack);
    return kAsOpen(probe);
  });
  EXPECT_GT(fabric_.count(Counter::kProbeStranded), 0);
  for (const uint32_t sent : {0x4000'0000U, 0xc000'0000U})
    EXPECT_TRUE(
        std::ranges::any_of(acks, [&](uint32_t ack) { return static_cast<int32_t>(sent - ack) > 0; }));
}

INSTANTIATE_TEST_SUITE_P(Windows, ProbesWithNoIsn,
                         testing::Values(0, 0x2aaa'aa00, 0x5555'5500, 0x7fff'ff00, 0xaaaa'aa00, 0xd555'5500,
                                         0xffff'ff00));

TEST_F(ProbesTest, AClientThatMayStillBeConnectingHearsNothing) {
  connect(/*servers_answer=*/false);
  stop_host();
  fabric_.run_for(600ms);
  EXPECT_THAT(fabric_.to_players, IsEmpty());
}

TEST_F(ProbesTest, AnotherHomeResetsTheClientsOfOneThatFails) {
  connect();
  stop_host();
  answer_probes(600ms, kAsOpen);
  fabric_.frozen.insert(1);
  answer_probes(1200ms, [](const Packet&) { return std::nullopt; });
  EXPECT_EQ(reset_, clients_);
}

TEST_F(ProbesTest, AfterASecondFailureAClientThatIgnoredARoundIsProbedBeforeTheNext) {
  connect();
  stop_host();
  fabric_.run_for(600ms);
  fabric_.frozen.insert(6);
  fabric_.run_for(800ms);
  fabric_.to_players.clear();
  answer_probes(250ms, kAsOpen);
  EXPECT_THAT(reset_, testing::IsSupersetOf(clients_));
}

}  // namespace
}  // namespace ff
