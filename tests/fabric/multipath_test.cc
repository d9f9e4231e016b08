// A RST would end only one subflow of Multipath TCP, so no connection may use it.
#include <gmock/gmock.h>

#include "packet/headers.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

TEST(Multipath, AServersOfferDoesNotReachTheClient) {
  WiredFabric fabric;
  const Flow flow = flow_from(1, Protocol::kTcp);
  fabric.from_player(1, tcp_packet(flow, {.seq = 1000, .flags = tcp::kSyn}));
  fabric.run_for(100ms);

  // The option goes in as a payload, which the header's length then takes in.
  constexpr size_t kDataOffsetAt = headers::kIpv4Bytes + 12;
  const Owned capable{30, 12, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2};
  Owned syn_ack(kMaxHeaderBytes + capable.size());
  const Segment segment{.seq = 7, .ack = 1001, .flags = tcp::kSyn | tcp::kAck, .payload = capable};
  syn_ack.resize(build_tcp(syn_ack, flow, Direction::kToClient, segment).size());
  syn_ack[kDataOffsetAt] = static_cast<uint8_t>((headers::kTcpBytes + capable.size()) / 4 << 4);
  fabric.from_server(flow, syn_ack);

  ASSERT_EQ(fabric.to_players.size(), 1);
  const Owned options(fabric.to_players.front().end() - std::ssize(capable), fabric.to_players.front().end());
  EXPECT_THAT(options, testing::Each(1));
}

}  // namespace
}  // namespace ff
