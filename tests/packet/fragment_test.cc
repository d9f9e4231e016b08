// Fragments are checked by joining them again.
#include "packet/fragment.h"

#include <gtest/gtest.h>

#include "packet/build.h"
#include "packet/reassembly.h"

namespace ff {
namespace {

TEST(FragmentTest, EverySizeFitsTheLeastMtuAndJoinsAgain) {
  for (const char* endpoint : {"192.0.2.1:80", "[2001:db8::1]:80"}) {
    const Flow flow{Endpoint::parse(endpoint).value(), Endpoint::parse(endpoint).value(), Protocol::kUdp};
    std::vector<uint8_t> buffer(kMaxPacketBytes);
    for (std::vector<uint8_t> payload(1200); payload.size() < 4000; payload.push_back(payload.size() % 251)) {
      Reassembly reassembly(size_t{1} << 20, 1s);
      std::optional<Packet> whole;
      for_each_fragment(build_udp(buffer, flow, Direction::kToClient, payload), 9, [&](Bytes bytes) {
        ASSERT_LE(bytes.size(), 1280);
        const Packet piece = parse_packet(bytes, Direction::kToClient);
        const auto joined = piece.kind == PacketKind::kFragment ? reassembly.add(piece, Time{}) : bytes;
        if (!joined) return;
        whole = parse_packet(*joined, Direction::kToClient);
        EXPECT_TRUE(checksums_hold(*whole) && std::ranges::equal(whole->payload, payload));
      });
      ASSERT_TRUE(whole) << payload.size();
    }
  }
}

TEST(FragmentTest, AFirstPieceShowsItsFlowBehindDestinationOptions) {
  const Flow flow{Endpoint::parse("[2001:db8::1]:80").value(), Endpoint::parse("[2001:db8::2]:81").value(),
                  Protocol::kUdp};
  std::vector<uint8_t> buffer(kMaxPacketBytes);
  std::vector<uint8_t> first;
  for_each_fragment(build_udp(buffer, flow, Direction::kToClient, std::vector<uint8_t>(2000)), 9,
                    [&](Bytes piece) {
                      if (first.empty()) first.assign(piece.begin(), piece.end());
                    });
  first.insert(first.begin() + 48, {std::exchange(first[40], 60), 0, 1, 4, 0, 0, 0, 0});
  for (size_t size = first.size(); size > 48; --size) {
    store_be(&first[4], static_cast<uint16_t>(size - 40));
    const Packet piece = parse_packet(Bytes(first).first(size), Direction::kToClient);
    const std::optional<Packet> datagram = datagram_begun_by(piece, Direction::kToClient);
    EXPECT_EQ(datagram && datagram->flow == flow, size >= 64) << size;
  }
}

}  // namespace
}  // namespace ff
