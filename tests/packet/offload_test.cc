#include "packet/offload.h"

#include <gtest/gtest.h>

#include "tests/packet/raw.h"

namespace ff {
namespace {

using raw::Data;

constexpr size_t kMss = 101;  // Odd, as a checksum's words are not.
constexpr uint32_t kFirstSeq = 0xffffff80;
constexpr uint8_t kPushed = tcp::kAck | tcp::kPsh;

class Offload : public testing::TestWithParam<raw::Path> {
 protected:
  static Data timestamps(size_t now = 5) { return raw::join({{1, 1, 8, 10}, raw::u32(now), raw::u32(6)}); }
  static uint16_t tcp_at() { return GetParam().v4() ? 20 : 40; }

  static Data wrap(const Data& segment, size_t id = 0, uint8_t ecn = 0) {
    return GetParam().v4() ? GetParam().ipv4(6, segment, {}, 0x4000, id, ecn)
                           : GetParam().ipv6(6, segment, ecn);
  }
  // Bytes `begin` to `end` of one stream.
  static Data segment(size_t begin, size_t end, uint8_t flags = tcp::kAck) {
    const Data payload = raw::slice(raw::counting(end), begin, end);
    return wrap(GetParam().tcp(kFirstSeq + begin, 9, flags, payload, timestamps()), begin / kMss);
  }
  // As the kernel hands it over.
  static Data unfinished(const Data& packet, uint8_t protocol = 6, size_t checksum_at = 16) {
    const Data sum = raw::checksum(
        raw::join({GetParam().addresses(), raw::u16(protocol), raw::u16(packet.size() - tcp_at())}));
    return raw::with(packet, tcp_at() + checksum_at, raw::u16(~(sum[0] * 256U + sum[1])));
  }
  static std::vector<Data> split(const Data& whole, size_t most = 100, size_t room_bytes = 4096) {
    Data room(room_bytes);
    std::vector<MutableBytes> segments;
    split_segments(parse_packet(whole, Direction::kToServer), kMss, most, room, segments);
    std::vector<Data> copies;
    std::ranges::transform(segments, std::back_inserter(copies), raw::copy);
    return copies;
  }

  SegmentJoiner joiner_;
};

INSTANTIATE_TEST_SUITE_P(BothFamilies, Offload, testing::Values(raw::v4(), raw::v6()),
                         [](const auto& path) { return path.param.v4() ? "v4" : "v6"; });

TEST_P(Offload, OnlyTheLastPieceIsShortOrPushedOrFinal) {
  const uint8_t last = kPushed | tcp::kFin;
  EXPECT_EQ(split(unfinished(segment(0, 250, last))),
            (std::vector{segment(0, 101), segment(101, 202), segment(202, 250, last)}));
}

// A virtual machine's card may hand over a long packet that it has verified.
TEST_P(Offload, TheLongPacketsOwnChecksumDoesNotMatter) {
  EXPECT_EQ(split(segment(0, 250)), split(unfinished(segment(0, 250))));
}

TEST_P(Offload, PiecesPastTheLimitOrTheRoomAreLeftOut) {
  const Data whole = segment(0, 303, kPushed);
  const std::vector<Data> first{segment(0, kMss)};
  EXPECT_EQ(split(whole, 1), first);
  EXPECT_EQ(split(whole, 3, 2 * first[0].size() - 1), first);
}

TEST_P(Offload, FinishesEveryUdpChecksumAndNeverAsZero) {
  for (size_t word = 0; word <= 0xffff; ++word) {
    const Data expected = GetParam().ip(17, GetParam().udp(raw::u16(word)));
    Data packet = unfinished(expected, 17, 6);
    finish_checksum(packet, tcp_at(), tcp_at() + 6);
    ASSERT_EQ(packet, expected);
  }
}

TEST_P(Offload, JoinsSegmentsAsTheKernelWouldHaveSentThem) {
  ASSERT_TRUE(joiner_.begin(segment(0, 101)));
  ASSERT_TRUE(joiner_.append(segment(101, 202)));
  ASSERT_TRUE(joiner_.append(segment(202, 250, kPushed)));
  const SegmentJoiner::Joined joined = joiner_.take();
  EXPECT_EQ(raw::copy(joined.packet), unfinished(segment(0, 250, kPushed)));
  EXPECT_EQ(joined.segments, 3);
  EXPECT_EQ(joined.payload_at, tcp_at() + 32);
  EXPECT_EQ(joined.tcp_at, tcp_at());
  EXPECT_EQ(joined.segment_bytes, kMss);
  EXPECT_FALSE(joiner_.append(segment(250, 260)));
}

TEST_P(Offload, ALoneSegmentLeavesAsItCame) {
  ASSERT_TRUE(joiner_.begin(segment(0, 101)));
  EXPECT_EQ(raw::copy(joiner_.take().packet), segment(0, 101));
}

TEST_P(Offload, AGamesPacketsNeverWait) {
  EXPECT_FALSE(joiner_.begin(segment(0, 101, kPushed)));
  EXPECT_FALSE(joiner_.begin(segment(0, 0)));
  EXPECT_FALSE(joiner_.begin(GetParam().ip(17, GetParam().udp(raw::counting(kMss)))));
}

TEST_P(Offload, NoSegmentWithAFlippedBitIsJoined) {
  const Data second = segment(101, 202);
  ASSERT_TRUE(joiner_.begin(segment(0, 101)));
  for (size_t bit = 0; bit < 8 * second.size(); ++bit) {
    Data damaged = second;
    damaged[bit / 8] ^= 1U << bit % 8;
    EXPECT_FALSE(joiner_.append(damaged)) << bit;
    EXPECT_TRUE(bit / 8 < tcp_at() || !SegmentJoiner().begin(damaged)) << bit;
  }
  EXPECT_TRUE(joiner_.append(second));
}

TEST_P(Offload, JoiningHidesNoDifferenceBetweenSegments) {
  const raw::Path& path = GetParam();
  raw::Path neighbour = path;
  ++neighbour.from.port;
  const uint32_t seq = kFirstSeq + kMss;
  const Data payload = raw::counting(kMss);
  const Data next = path.tcp(seq, 9, tcp::kAck, payload, timestamps());
  const std::vector<std::pair<const char*, Data>> others{
      {"a gap", segment(102, 203)},
      {"a repeat", segment(0, 101)},
      {"longer", segment(101, 203)},
      {"a bare ACK", segment(101, 101)},
      {"FIN", segment(101, 202, tcp::kAck | tcp::kFin)},
      {"ECN's echo", segment(101, 202, tcp::kAck | 0x40)},
      {"a congestion mark", wrap(next, 1, 3)},
      {"another ack", wrap(path.tcp(seq, 10, tcp::kAck, payload, timestamps()))},
      {"another window", wrap(path.tcp(seq, 9, tcp::kAck, payload, timestamps(), 1))},
      {"another time", wrap(path.tcp(seq, 9, tcp::kAck, payload, timestamps(6)))},
      {"no options", wrap(path.tcp(seq, 9, tcp::kAck, payload))},
      {"another port", wrap(neighbour.tcp(seq, 9, tcp::kAck, payload, timestamps()))},
      {"IP options",
       path.v4() ? path.ipv4(6, next, {1, 1, 1, 1}) : path.ipv6(60, raw::join({raw::extension(6), next}))},
  };
  ASSERT_TRUE(joiner_.begin(segment(0, 101)));
  for (const auto& [what, packet] : others) EXPECT_FALSE(joiner_.append(packet)) << what;
  EXPECT_TRUE(joiner_.append(wrap(next)));
}

TEST_P(Offload, NothingFollowsAShortOrPushedSegment) {
  for (const auto& [end, flags] : {std::pair{150, tcp::kAck}, std::pair{202, kPushed}}) {
    SegmentJoiner joiner;
    ASSERT_TRUE(joiner.begin(segment(0, 101)));
    ASSERT_TRUE(joiner.append(segment(101, end, flags)));
    EXPECT_FALSE(joiner.append(segment(end, end + 10)));
  }
}

TEST_P(Offload, AJoinedPacketFitsItsLengthField) {
  constexpr size_t kLarge = 16380;  // Four fit in 64 KiB, but not with their header.
  ASSERT_TRUE(joiner_.begin(segment(0, kLarge)));
  for (const size_t count : {1, 2, 3}) {
    EXPECT_EQ(joiner_.append(segment(count * kLarge, (count + 1) * kLarge)), count < 3);
  }
}

}  // namespace
}  // namespace ff
