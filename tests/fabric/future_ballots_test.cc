// Ledgers and homes of 0.5.0 can have votes whose ballots lie far in the future.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

class AVoteFromTheFuture : public testing::Test {
 protected:
  Ballot present() const { return Ballot{} + 1min + (fabric.now - fuzzing::kStart); }
  // Each comes from a runner of its own.
  void tell_homes(const auto& message) {
    fabric.frozen.insert(++runner);
    for (const uint32_t home : {1, 2, 3})
      fabric.deliver(home, seal(fabric.settings.keys.cluster.front(), runner, home, message));
  }
  void propose(NodeId host, Ballot ballot, uint32_t isn) {
    tell_homes(msg::Propose{.flow = flow, .host = host, .ballot = ballot, .isn = isn});
  }
  size_t votes() {
    return fabric.forwarder(1).votes(flow).size() + fabric.forwarder(2).votes(flow).size() +
           fabric.forwarder(3).votes(flow).size();
  }

  WiredFabric fabric;
  const Flow flow = flow_from(1, Protocol::kTcp);
  uint32_t runner = 100;
};

TEST_F(AVoteFromTheFuture, IsReleasedWithinSeconds) {
  propose(NodeId{4}, present() + 24h, 5);
  fabric.run_for(kMargin);
  EXPECT_EQ(votes(), 3);
  fabric.run_for(kMargin);
  EXPECT_EQ(votes(), 0);
}

// Their ballots do not show in the vote, and its host may yet admit them.
TEST_F(AVoteFromTheFuture, OutlastsEveryRoundThatItStandsFor) {
  propose(NodeId{4}, present() + 24h, 5);
  for (int second = 0; second < 20; ++second) {
    propose(NodeId{4}, present(), 6);
    fabric.run_for(1s);
    ASSERT_EQ(votes(), 3) << "after " << second << " s";
  }
}

TEST_F(AVoteFromTheFuture, DoesNotHideItsTuplesNextConnectionFromTheProbes) {
  fabric.from_player(1, tcp_packet(flow, {.seq = 1'000'000, .flags = tcp::kSyn}));
  fabric.run_for(100ms);
  fabric.answer_as_server(parse_packet(fabric.to_servers.at(0).bytes, Direction::kToServer), 70);
  fabric.from_player(1, tcp_packet(flow, {.seq = 1'000'001, .ack = 71, .flags = tcp::kAck}));
  fabric.run_for(100ms);
  const NodeId host = fabric.forwarder(1).votes(flow).at(0).host;
  propose(host, present() + 24h, 5);
  tell_homes(msg::Finished{flow, host, 5});
  fabric.run_for(2 * kMargin);
  ASSERT_EQ(votes(), 3);

  fabric.to_players.clear();
  fabric.frozen.insert(static_cast<uint32_t>(host));
  fabric.run_for(1s);
  ASSERT_FALSE(fabric.to_players.empty());
  fabric.from_player(1, tcp_packet(flow, {.seq = 1'000'001, .ack = 71, .flags = tcp::kAck}));
  fabric.run_for(900ms);
  EXPECT_TRUE(parse_packet(fabric.to_players.back(), Direction::kToClient).has(tcp::kRst));
}

}  // namespace
}  // namespace ff
