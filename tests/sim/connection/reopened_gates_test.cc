// Late copies of an ended connection's packets reopen its gate.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

class ReopenedGates : public Seeded {};
INSTANTIATE_TEST_SUITE_P(Seeds, ReopenedGates, ten_seeds());

// A run's first connection has the ISN 0xffffffe0. Its tuple's last one, on another host, had one 300,000
// lower, as one reconnection in 4,096 does if ISNs are random. A copy of that one's SYN came after its end.
TEST_P(ReopenedGates, NoDataPassesAnEarlierConnectionsGateByItsSequenceNumberAlone) {
  constexpr uint32_t kEarlierIsn = 0xffffffe0 - 300'000;
  Steered stage(punctual_plan({1, 1, 1}, 0), GetParam());
  const Flow flow{{IpAddress::v4(0xcb007102), 2000},
                  {stage.world.plan.settings.services.front().addresses.front(), kGamePort},
                  Protocol::kTcp};
  const auto send = [&](const Segment& segment) {
    PacketSpace space;
    const Bytes packet = build_tcp(space, flow, Direction::kToServer, segment);
    stage.world.history.note_sent(packet, nullptr);
    stage.fleet.forwarders.front().receive_from_player(copy_of(packet));
    stage.run_for(200ms);
  };
  stage.place_in(0);
  send({.seq = kEarlierIsn, .flags = tcp::kSyn});
  send({.seq = kEarlierIsn + 1, .ack = 1, .flags = tcp::kAck});
  send({.seq = kEarlierIsn + 1, .flags = tcp::kRst});
  send({.seq = kEarlierIsn, .flags = tcp::kSyn});
  stage.place_in(1);
  stage.set_split(1, true);
  stage.stay_at(1, 2s);
  stage.players.reconnect({.flow = flow, .nearest_site = 1, .access_delay = 5ms});
  stage.run_for(900ms);
  stage.stay_at(0, 300ms);
  stage.stay_at(1, 2s);
  EXPECT_NE(stage.world.history.connections().front().end, End::kReset);
}

// Nothing if the game server closes the connection by itself before the copies come.
std::optional<Duration> wait_for_a_reset_after_late_copies(uint64_t seed) {
  constexpr uint32_t kIsn = 0xffffffe0;
  Steered stage(punctual_plan({1, 1, 1}, 0), seed);
  stage.place_in(0);
  stage.stay_at(0, {});
  Client& client = *stage.players.connect_newcomers(1, std::nullopt).front();
  stage.run_for(300ms);
  client.begin_exchange();
  stage.run_for(300ms);
  if (client.connection().ended) return std::nullopt;
  const auto send = [&](const Segment& segment) {
    PacketSpace space;
    const Bytes packet = build_tcp(space, client.connection().flow, Direction::kToServer, segment);
    stage.world.history.note_sent(packet, nullptr);
    stage.fleet.forwarders.front().receive_from_player(copy_of(packet));
    stage.run_for(200ms);
  };
  stage.forwarder(2, 0).crash();  // It swallows the client's answers meanwhile.
  stage.stay_at(2, 2s);
  send({.seq = kIsn + 9, .flags = tcp::kRst});
  send({.seq = kIsn, .flags = tcp::kSyn});
  send({.seq = kIsn + 1, .ack = 1, .flags = tcp::kAck});
  send({.seq = kIsn + 1, .flags = tcp::kRst});
  send({.seq = kIsn, .flags = tcp::kSyn});
  stage.stay_at(0, {});
  EXPECT_FALSE(client.connection().ended);
  const Time spoke = stage.world.now();
  client.begin_exchange();
  stage.run_for(10s);
  return client.connection().ended.value_or(stage.world.now()) - spoke;
}

// It guards what the cure for the last one must keep.
TEST_P(ReopenedGates, AClientIsResetAfterLateCopiesHaveReopenedItsServer) {
  std::optional<Duration> waited;
  for (uint64_t seed = GetParam(); !waited && seed <= 100; seed += 10)
    waited = wait_for_a_reset_after_late_copies(seed);
  ASSERT_TRUE(waited) << "Every server has closed its connection.";
  EXPECT_LE(waited.value_or(0s) / 1ms, 2000);
}

}  // namespace
}  // namespace ff::lab::sim
