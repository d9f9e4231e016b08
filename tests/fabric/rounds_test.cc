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

// Whether a datagram that has gone to the node begins with such a message.
template <typename Message>
bool was_sent(const WiredFabric& fabric, uint32_t to) {
  Sealer sealer(fabric.settings.keys.cluster, 0);
  return std::ranges::any_of(fabric.tapped, [&](const WiredFabric::Sent& sent) {
    const Bytes body = std::get<Opened>(sealer.open(sent.bytes)).body;
    return sent.to == to && body.front() == boost::mp11::mp_find<msg::All, Message>::value;
  });
}

TEST(Rounds, OnlyAHomeThatReadsShortFormsIsSentThem) {
  WiredFabric fabric;
  fabric.frozen.insert(2);
  fabric.run_for(2ms);
  fabric.deliver(1, seal(fabric.settings.keys.cluster.front(), 2, 1, msg::Grant{0}));  // Without the flag.

  fabric.from_player(1, tcp_packet(flow_from(1, Protocol::kTcp), {.seq = 1, .flags = tcp::kSyn}));
  fabric.run_for(20ms);
  EXPECT_TRUE(was_sent<msg::Propose>(fabric, 2));
  EXPECT_FALSE(was_sent<msg::ShortPropose>(fabric, 2));
  EXPECT_TRUE(was_sent<msg::ShortPropose>(fabric, 3));
  EXPECT_TRUE(was_sent<msg::ShortGrant>(fabric, 1));
}

}  // namespace
}  // namespace ff
