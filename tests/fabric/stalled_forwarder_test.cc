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

}  // namespace
}  // namespace ff
