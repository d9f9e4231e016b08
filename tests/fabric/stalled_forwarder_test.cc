// A router may hash a whole site's players anew whenever one forwarder's route changes.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

TEST(Stalls, AForwarderThatRunsAgainKeepsItsRoute) {
  WiredFabric fabric;
  ASSERT_EQ(fabric.forwarder(1).announcement(), Announcement::kPreferred);
  fabric.frozen = {1};
  fabric.run_for(400ms);
  fabric.frozen.clear();
  int lowered_ms = 0;
  for (int ms = 0; ms < 1000; ++ms) {
    fabric.run_for(1ms);
    lowered_ms += fabric.forwarder(1).announcement() != Announcement::kPreferred ? 1 : 0;
  }
  EXPECT_EQ(fabric.forwarder(1).announcement(), Announcement::kPreferred);
  EXPECT_EQ(lowered_ms, 0);
}

// A forwarder whose pings came back late from every site would take its own links for slow.
TEST(Stalls, APingWaitsInNoInbox) {
  WiredFabric fabric;
  const ClusterKey& key = fabric.settings.keys.cluster.front();
  auto letter = [&, sequence = uint64_t{1} << 40](const auto& message, size_t copies) mutable {
    Writer writer;
    begin_datagram(writer, fuzzing::node_info(1).address);
    for (size_t copy = 0; copy < copies; ++copy) msg::write(writer, message);
    fabric.deliver(2, Sealer({key}).seal(writer, {Channel::kTable, 0, NodeId{2}, ++sequence, NodeId{1}}));
  };
  for (int count = 0; count < 1000; ++count) letter(msg::Closed{flow_from(1, Protocol::kTcp), 1}, 20);
  const size_t before = fabric.tapped.size();
  letter(msg::Ping{7}, 1);
  ASSERT_GT(fabric.tapped.size(), before);
  EXPECT_TRUE(msg::begins_with<msg::Pong>(std::get<Opened>(read_unchecked(fabric.tapped.back().bytes)).body));
}

// The pings are behind its packets, or have found no room.
TEST(Stalls, AnOverloadedAgentSaysSoThoughItReadsNoPing) {
  WiredFabric fabric;
  for (uint16_t port = 1; port <= 20; ++port)
    fabric.from_player(1, udp_packet(flow_from(port, Protocol::kUdp)));
  fabric.run_for(100ms);
  Time told_at = fabric.now;
  for (Time now = fabric.now; now < fabric.now + 1s; now += 10ms) {
    const size_t before = fabric.tapped.size();
    fabric.agent(5)->on_overload();
    fabric.agent(5)->tick(now);
    for (const WiredFabric::Sent& sent : std::span(fabric.tapped).subspan(before)) {
      msg::read_all(std::get<Opened>(read_unchecked(sent.bytes)).body,
                    [&]<typename Message>(const Message& message) {
                      if constexpr (std::is_same_v<Message, msg::Arrivals>) {
                        if (sent.to == 1 && message.is_overloaded) told_at = now;
                      }
                    });
    }
    ASSERT_LT(now - told_at, kSuspectAfter);
  }
}

}  // namespace
}  // namespace ff
