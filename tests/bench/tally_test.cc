// A benchmark's sink calls no packet wrong that is right, and lets no copy hide a loss.
#include <gtest/gtest.h>

#include "bench/hosts.h"
#include "wire/kernel_echo.h"

namespace ff::bench {
namespace {

const Population kPlayers(1, 10, Protocol::kTcp);

TEST(Tally, AMonitorsQuestionForAKernelIsNoWrongPacket) {
  Hosts hosts({NodeInfo{.id = NodeId{1}}}, kPlayers, {1, {ClusterKey{1}}});
  Tally tally;
  KernelEcho::Datagram question = KernelEcho::question(0, NodeId{1}, 7);
  hosts.check(question, tally, [](const Endpoint&, Bytes) {});
  EXPECT_EQ(tally.wrong, 0);
  question[0] = 0;
  hosts.check(question, tally, [](const Endpoint&, Bytes) {});
  EXPECT_EQ(tally.wrong, 1);
}

TEST(Tally, APacketThatComesTwiceCountsOnce) {
  std::vector<uint64_t> serials;
  std::vector<bool> seen;
  Tally all;
  for (const uint64_t serial : {0, 2, 2, 0}) {
    PacketBuffer buffer{};
    Tally one{.serials = &serials};
    one.count(true, parse_packet(kPlayers.packet(3, buffer, {}, serial), Direction::kToServer).payload);
    one.forget_copies(seen);
    all += one;
  }
  EXPECT_EQ(all.packets, 2);
}

}  // namespace
}  // namespace ff::bench
