// A bar stands for as long as its sender relies on it.
#include "fabric/tables/bars.h"

#include <gmock/gmock.h>

#include "fabric/node.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

class BarsTest : public testing::Test {
 protected:
  static constexpr Duration kLength = 500ms;

  void raise() {
    const Peer& ingress = *node_.peers.learn(fuzzing::node_info(2), true);
    ASSERT_TRUE(bars_.heed(ingress, flow_, to_ms(kLength)));
  }
  void run_for(Duration span, Bars& bars) {
    for (const Time end = node_.now() + span; node_.now() < end; bars.tick())
      node_.clocks.advance(node_.now() + 1ms);
  }

  fuzzing::Unplugged unplugged_;
  Node node_{fuzzing::small_settings(), fuzzing::node_info(1), 0, static_cast<ForwarderPorts&>(unplugged_),
             fuzzing::kStart};
  Bars bars_{node_};
  const Flow flow_ = flow_from(1, Protocol::kUdp);
};

TEST_F(BarsTest, OneThatIsRaisedAfterAStallLastsItsTimeAndThenLapses) {
  for (Duration stall = 0ms; stall < 5s; stall += 100ms) {
    node_.clocks.advance(node_.now() + stall);
    raise();
    run_for(kLength, bars_);
    EXPECT_TRUE(bars_.has(flow_)) << stall / 1ms;
    run_for(kLength, bars_);
    EXPECT_FALSE(bars_.has(flow_)) << stall / 1ms;
  }
}

TEST_F(BarsTest, ASuccessorKeepsThem) {
  raise();
  run_for(10ms, bars_);
  Archive saving;
  bars_.serialize(saving);
  Bars successor(node_);
  Archive loading(saving.saved());
  successor.serialize(loading);
  run_for(10ms, successor);
  EXPECT_TRUE(successor.has(flow_));
}

TEST(Handover, AGateStillAdmitsNoFlowThatItHasBarred) {
  constexpr Ballot kFabricsClock{1'000'000};
  WiredFabric fabric;
  const ClusterKey& key = fabric.settings.keys.cluster.front();
  const Flow flow = flow_from(1, Protocol::kUdp);
  fabric.deliver(1, seal(key, 4, 1, msg::Beat{.clock = kFabricsClock}));
  fabric.run_for(150ms);
  for (const uint32_t host : {4, 5, 6}) {
    fabric.deliver(host, seal(key, 2, host, msg::Query{1, flow, msg::Asker::kSearch, 1000}));
    fabric.hand_over(host);
  }
  fabric.from_player(3, udp_packet(flow));
  fabric.run_for(100ms);
  EXPECT_GT(fabric.count(Counter::kDropRejectedAdmit), 0);
  EXPECT_THAT(fabric.to_servers, testing::IsEmpty());
}

}  // namespace
}  // namespace ff
