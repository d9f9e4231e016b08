// An agent that cannot keep up gets no new connections, so that its open ones have all of its time.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

constexpr uint32_t kSlowHost = 4;

class AgentLagTest : public testing::Test {
 protected:
  // Each datagram for the slow host lies in its queue for `wait`.
  void run_for(Duration span, Duration wait) {
    for (const Time end = fabric_.now + span; fabric_.now < end;) {
      for (; seen_ < fabric_.tapped.size(); ++seen_) {
        if (fabric_.tapped[seen_].to != kSlowHost) continue;
        queue_.push_back(fabric_.tapped[seen_]);
        fabric_.tapped[seen_].bytes.clear();
      }
      for (; !queue_.empty() && queue_.front().at + wait <= fabric_.now; queue_.pop_front())
        fabric_.deliver(kSlowHost, queue_.front().bytes);
      fabric_.run_for(1ms);
    }
  }

  // How many of some new connections go to the slow host. All must go somewhere.
  size_t connect_some(Duration wait) {
    constexpr uint16_t kConnections = 24;
    const uint16_t first = std::exchange(port_, port_ + kConnections);
    for (uint16_t port = first; port < port_; ++port)
      fabric_.from_player(2, tcp_packet(flow_from(port, Protocol::kTcp), {.seq = 1, .flags = tcp::kSyn}));
    run_for(50ms, wait);
    size_t count = 0;
    for (uint16_t port = first; port < port_; ++port)
      count += fabric_.forwarder(2).votes(flow_from(port, Protocol::kTcp)).at(0).host == NodeId{kSlowHost};
    return count;
  }

  WiredFabric fabric_;
  size_t seen_ = fabric_.tapped.size();
  std::deque<WiredFabric::Sent> queue_;
  uint16_t port_ = 1;
};

TEST_F(AgentLagTest, NewConnectionsGoElsewhereUntilItHasCaughtUp) {
  run_for(500ms, 120ms);
  EXPECT_EQ(connect_some(120ms), 0);
  run_for(500ms, 1ms);
  EXPECT_GT(connect_some(1ms), 0);
  EXPECT_EQ(fabric_.count("refused_connections"), 0);
}

TEST_F(AgentLagTest, AShortQueueIsNoOverload) {
  run_for(1s, 50ms);
  EXPECT_GT(connect_some(50ms), 0);
}

TEST_F(AgentLagTest, NorIsWhatPiledUpDuringAPause) {
  fabric_.frozen = {kSlowHost};
  run_for(600ms, 1s);
  fabric_.frozen = {};
  run_for(100ms, 1ms);
  EXPECT_GT(connect_some(1ms), 0);
}

}  // namespace
}  // namespace ff
