// Rounds that meet other hosts' votes.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

// The round's own denials have the stale votes audited, so the rival is gone by the time that it is tried.
TEST(Rounds, AReusedTupleOpensAlthoughAQuorumNamesAStaleRival) {
  WiredFabric fabric;
  const Flow flow = flow_from(1, Protocol::kTcp);
  fabric.from_player(1, tcp_packet(flow, {.seq = 1, .flags = tcp::kSyn}));
  fabric.run_for(100ms);
  const uint32_t rival = fabric.forwarder(1).votes(flow).at(0).host == NodeId{4} ? 5 : 4;
  const msg::Routed stale{flow, {NodeId{rival}, HoldId{9}}};
  for (const uint32_t home : {2, 3})
    fabric.deliver(home, seal(fabric.settings.keys.cluster.front(), rival, home, stale));
  fabric.to_servers.clear();

  fabric.from_player(1, tcp_packet(flow, {.seq = 1U << 30, .flags = tcp::kSyn}));
  fabric.run_for(900ms);
  EXPECT_GE(fabric.count(Counter::kRoundSwitched), 1);
  EXPECT_EQ(fabric.count("refused_connections"), 0);
  EXPECT_EQ(fabric.to_servers.size(), 1);
}

}  // namespace
}  // namespace ff
