// The parser, as a table of packets and verdicts, and against damaged packets.
#include "packet/parse.h"

#include <string>

#include "tests/packet/raw.h"
#include "tests/property.h"

namespace ff {
namespace {

using namespace raw;
using enum PacketKind;

struct Case {
  std::string name;
  Data bytes;
  PacketKind kind;
};

Packet parse(const Data& bytes) { return parse_packet(bytes, Direction::kToServer); }
Data hello() { return {'h', 'e', 'l', 'l', 'o'}; }
Data segment(const Path& path) { return path.tcp(1000, 2000, tcp::kAck, hello()); }

// A router's error about a reply that was on its way to the client, quoting `bytes` of the segment.
Data error_about_reply(const Path& client, size_t bytes, uint8_t type) {
  const Data reply = client.back().ip(6, segment(client.back()));
  Path router = client;
  router.from.address.bytes[15] = 99;
  return router.icmp(type, 4, 1280, slice(reply, 0, (client.v4() ? 20 : 40) + bytes));
}

// Every one of these carries segment() from the client.
std::vector<Case> awkward_segments() {
  const Data four = segment(v4());
  const Data six = segment(v6());
  return {
      {"IPv4", v4().ip(6, four), kTcp},
      {"IPv4 with link padding", join({v4().ip(6, four), Data(9)}), kTcp},
      {"IPv4 options", v4().ipv4(6, four, Data(40, 1)), kTcp},
      {"IPv4 with a congestion mark", v4().ipv4(6, four, {}, 0, 0, 3), kTcp},
      {"TCP options", v4().ip(6, v4().tcp(1000, 2000, tcp::kAck, hello(), Data(12, 1))), kTcp},
      {"IPv6", v6().ip(6, six), kTcp},
      {"extension headers", v6().ip(0, join({extension(43), extension(60, 3), extension(6, 2), six})), kTcp},
      {"atomic fragment", v6().ip(44, join({extension(60), extension(6), six})), kTcp},
  };
}

std::vector<Case> ip_cases() {
  const Data four = v4().ip(6, segment(v4()));
  const Data six = v6().ip(6, segment(v6()));
  const auto udp = [](std::string_view from, std::string_view to) {
    return path(from, to).ip(17, path(from, to).udp({}));
  };
  Data chain;
  for (int header = 0; header < 20; ++header) chain = join({chain, extension(60)});
  return {
      {"empty", {}, kTruncated},
      {"version 5", with(four, 0, {0x55}), kMalformed},
      {"header of 16 bytes", with(four, 0, {0x44}), kMalformed},
      {"length below the header's", with(four, 2, u16(19)), kMalformed},
      {"wrong header checksum", with(four, 8, {63}), kMalformed},
      {"other protocol", v4().ip(47, Data(20)), kUnsupported},
      {"ICMPv6 in IPv4", v4().ip(58, with(Data(8), 0, {128})), kUnsupported},
      {"from multicast", udp("224.0.0.1:1", "192.0.2.1:1"), kUnsupported},
      {"to broadcast", udp("192.0.2.1:1", "255.255.255.255:1"), kUnsupported},
      {"from nobody", udp("0.0.0.0:1", "192.0.2.1:1"), kUnsupported},
      {"from this network", udp("0.1.2.3:1", "192.0.2.1:1"), kUnsupported},
      {"from loopback", udp("127.0.0.53:1", "192.0.2.1:1"), kUnsupported},
      {"from class E", udp("240.0.0.1:1", "192.0.2.1:1"), kUnsupported},
      {"IPv6 from loopback", udp("[::1]:1", "[2001:db8::1]:1"), kUnsupported},
      {"IPv6 to multicast", udp("[2001:db8::1]:1", "[ff02::1]:1"), kUnsupported},
      {"IPv6 from nobody", udp("[::]:1", "[2001:db8::1]:1"), kUnsupported},
      {"mapped source", with(six, 8, copy(v4().from.address.bytes)), kMalformed},
      {"mapped destination", with(six, 24, copy(v4().to.address.bytes)), kMalformed},
      {"extension past the end", v6().ip(60, with(extension(6), 1, {9})), kMalformed},
      // IPsec ends at one host. Were its header skipped like the others, a segment would seem to follow.
      {"authentication header", v6().ip(51, join({extension(6), segment(v6())})), kUnsupported},
      {"authentication header behind options",
       v6().ip(60, join({extension(51), extension(6), segment(v6())})), kUnsupported},
      {"encrypted payload", v6().ip(50, join({extension(6), segment(v6())})), kUnsupported},
      {"hop-by-hop not first", v6().ip(60, join({extension(0), extension(6), segment(v6())})), kMalformed},
      {"route with segments left", v6().ip(43, join({with(extension(6), 3, {1}), segment(v6())})),
       kUnsupported},
      {"endless extensions", v6().ip(60, chain), kUnsupported},
      {"no next header", v6().ip(59, {}), kUnsupported},
  };
}

std::vector<Case> transport_cases(const Path& path) {
  const Data datagram = path.udp(counting(32));
  const uint8_t error = path.v4() ? 3 : 2;
  Path stranger = path;
  stranger.to.address.bytes[15] = 2;
  return {
      {"UDP", path.ip(17, datagram), kUdp},
      {"short UDP header", path.ip(17, Data(7)), kTruncated},
      {"UDP length too small", path.ip(17, with(datagram, 4, u16(7))), kMalformed},
      {"UDP length too large", path.ip(17, with(datagram, 4, u16(41))), kMalformed},
      {"short TCP header", path.ip(6, Data(19)), kTruncated},
      {"TCP offset too small", path.ip(6, with(segment(path), 12, {0x40})), kMalformed},
      {"TCP offset too large", path.ip(6, with(segment(path), 12, {0x70})), kMalformed},
      {"first fragment", path.fragment(datagram, 0, 16), kFragment},
      {"last fragment", path.fragment(datagram, 16, 40), kFragment},
      {"ping", path.icmp(path.v4() ? 8 : 128, 0, 1, hello()), kEchoRequest},
      {"pong", path.icmp(path.v4() ? 0 : 129, 0, 1, hello()), kUnsupported},
      {"unknown error", error_about_reply(path, 8, 100), path.v4() ? kUnsupported : kIcmpError},
      {"redirect", error_about_reply(path, 8, path.v4() ? 5 : 137), kUnsupported},
      {"error quoting 8 bytes", error_about_reply(path, 8, error), kIcmpError},
      {"error quoting 7 bytes", error_about_reply(path, 7, error), kTruncated},
      {"error quoting nothing", path.icmp(error, 0, 0, {}), kTruncated},
      {"error about a first fragment", path.icmp(error, 0, 0, path.back().fragment(datagram, 0, 16)),
       kIcmpError},
      {"error about a later fragment", path.icmp(error, 0, 0, path.back().fragment(datagram, 16, 40)),
       kUnsupported},
      {"error about ICMP", path.icmp(error, 0, 0, path.back().icmp(0, 0, 0, {})), kUnsupported},
      {"error about another sender", path.icmp(error, 0, 0, stranger.back().ip(17, datagram)), kMalformed},
      {"error about the other family",
       path.icmp(error, 0, 0, (path.v4() ? v6() : v4()).back().ip(17, datagram)), kMalformed},
  };
}

std::vector<Case> all_cases() {
  std::vector<Case> all;
  for (const auto& cases : {awkward_segments(), ip_cases(), transport_cases(v4()), transport_cases(v6())}) {
    std::ranges::copy(cases, std::back_inserter(all));
  }
  return all;
}

TEST(Parse, GivesEachPacketItsVerdict) {
  for (const Case& test : all_cases()) EXPECT_EQ(parse(test.bytes).kind, test.kind) << test.name;
}

TEST(Parse, FindsTheSameSegmentBehindAnyHeaders) {
  for (const Case& test : awkward_segments()) {
    SCOPED_TRACE(test.name);
    const Packet packet = parse(test.bytes);
    EXPECT_EQ(packet.flow, (test.bytes[0] >> 4 == 4 ? v4() : v6()).flow(Protocol::kTcp));
    EXPECT_EQ(std::tuple(packet.seq, packet.ack, packet.flags, packet.end_seq()),
              std::tuple(1000, 2000, tcp::kAck, 1005));
    EXPECT_EQ(copy(packet.payload), hello());
    EXPECT_TRUE(checksums_hold(packet));
  }
}

TEST(Parse, CallsEveryPrefixOfAPacketTruncated) {
  for (const Case& test : awkward_segments()) {
    for (size_t size = 0; size < parse(test.bytes).bytes.size(); ++size) {
      EXPECT_EQ(parse(slice(test.bytes, 0, size)).kind, kTruncated) << test.name << " cut to " << size;
    }
  }
}

TEST(Parse, WritesAReplysFlowFromTheClientsSide) {
  for (const Path& path : {v4(), v6()}) {
    const Data reply = path.back().ip(17, path.back().udp(hello()));
    EXPECT_EQ(parse_packet(reply, Direction::kToClient).flow, path.flow(Protocol::kUdp));
  }
}

TEST(Parse, GivesARoutersErrorTheFlowThatItQuotes) {
  for (const Path& path : {v4(), v6()}) {
    const Data bytes = error_about_reply(path, 8, path.v4() ? 3 : 2);
    const Packet packet = parse(bytes);
    EXPECT_EQ(packet.flow, path.flow(Protocol::kTcp));
    EXPECT_EQ(packet.seq, 1000);
    EXPECT_EQ(packet.icmp_code, 4);
    EXPECT_TRUE(checksums_hold(packet));
  }
}

TEST(Checksums, MayBeLeftOutOfUdpOverIpv4Only) {
  for (const Path& path : {v4(), v6()}) {
    EXPECT_EQ(checksums_hold(parse(path.ip(17, with(path.udp(hello()), 6, u16(0))))), path.v4());
  }
}

TEST(Checksums, CatchAnyFlippedBitOfASegment) {
  for (const Path& path : {v4(), v6()}) {
    for (size_t bit = 0; bit < segment(path).size() * 8; ++bit) {
      Data damaged = segment(path);
      damaged[bit / 8] ^= 1U << bit % 8;
      EXPECT_FALSE(checksums_hold(parse(path.ip(6, damaged)))) << bit;
    }
  }
}

bool lies_within(Bytes part, Bytes whole) {
  return part.empty() ||
         (part.data() >= whole.data() && part.data() + part.size() <= whole.data() + whole.size());
}

TEST(Parse, KeepsItsViewsInsideADamagedPacket) {
  expect_property(
      [cases = all_cases()] {
        Data bytes = cases[any_between<size_t>(0, cases.size() - 1)].bytes;
        for (int hits = any_between(1, 3); hits > 0 && !bytes.empty(); --hits) {
          bytes[any_between<size_t>(0, bytes.size() - 1)] = any_between<uint8_t>(0, 255);
        }
        const Packet packet = parse(bytes);
        RC_ASSERT(lies_within(packet.bytes, bytes));
        RC_ASSERT(lies_within(packet.payload, packet.bytes));
        if (checksums_hold(packet) && packet.kind != kUnsupported) {
          RC_ASSERT(packet.flow.service.address.is_v4() == packet.flow.is_v4());
        }
      },
      20000);
}

}  // namespace
}  // namespace ff
