// The builders, compared byte for byte with the oracle's packets.
#include "packet/build.h"

#include "lab/rules/syn_options.h"
#include "tests/packet/raw.h"
#include "tests/property.h"

namespace ff {
namespace {

using namespace raw;

Path any_path() {
  Path path = any_between(0, 1) == 0 ? v4() : v6();
  for (Endpoint* end : {&path.from, &path.to}) {
    store_be(&end->address.bytes[13], any_between<uint16_t>(0, 0xffff));
    end->port = any_between<uint16_t>(0, 0xffff);
  }
  return path;
}

// Dirty, so that a byte that a builder leaves unwritten shows.
Data room(size_t payload_bytes = 0) { return Data(payload_bytes + kMaxHeaderBytes, 0xa5); }

TEST(Build, WritesTcpAndUdpAsTheOracleDoes) {
  expect_property(
      [](const Data& payload, uint32_t seq, uint32_t ack, uint8_t flags, uint16_t window, bool reply) {
        const Path path = any_path();
        const Path sent = reply ? path.back() : path;
        const Direction direction = reply ? Direction::kToClient : Direction::kToServer;
        Data out = room(payload.size());
        RC_ASSERT(
            copy(build_tcp(out, path.flow(Protocol::kTcp), direction, {seq, ack, flags, window, payload})) ==
            sent.ip(6, sent.tcp(seq, ack, flags, payload, {}, window)));
        RC_ASSERT(copy(build_udp(out, path.flow(Protocol::kUdp), direction, payload)) ==
                  sent.ip(17, sent.udp(payload)));
      },
      2000);
}

TEST(Build, CarriesThroughTheLargestPacketOfOnes) {
  const Data payload(kMaxPacketBytes - 28, 0xff);
  Data out = room(payload.size());
  EXPECT_EQ(copy(build_udp(out, v4().flow(Protocol::kUdp), Direction::kToServer, payload)),
            v4().ip(17, v4().udp(payload)));
}

TEST(Build, NeverWritesAUdpChecksumOfZero) {
  const Data payload = slice(v6().udp({0, 0}), 6, 8);  // It brings the sum to zero.
  Data out = room(payload.size());
  const Data packet = copy(build_udp(out, v6().flow(Protocol::kUdp), Direction::kToServer, payload));
  EXPECT_EQ(slice(packet, 46, 48), u16(0xffff));
}

TEST(Build, QuotesTheClientsPacketInAnUnreachable) {
  struct Case {
    Path path;
    Unreachable what;
    uint8_t type;
    uint8_t code;
  };
  for (const auto& [path, what, type, code] :
       {Case{v4(), Unreachable::kHost, 3, 1}, Case{v4(), Unreachable::kPort, 3, 3},
        Case{v6(), Unreachable::kHost, 1, 0}, Case{v6(), Unreachable::kPort, 1, 4}}) {
    Data out = room();
    EXPECT_EQ(copy(build_unreachable(out, path.flow(Protocol::kTcp), Direction::kToClient, what, 77)),
              path.back().icmp(type, code, 0, path.ip(6, path.tcp(77, 0, tcp::kAck))));
    const Bytes error = build_unreachable(out, path.flow(Protocol::kUdp), Direction::kToClient, what);
    EXPECT_EQ(copy(error), path.back().icmp(type, code, 0, path.ip(17, path.udp({}))));
    EXPECT_EQ(parse_packet(error, Direction::kToClient).flow, path.flow(Protocol::kUdp));
  }
}

TEST(Build, EchoesAPingsIdSequenceAndData) {
  for (const Path& path : {v4(), v6()}) {
    const Data ping = path.icmp(path.v4() ? 8 : 128, 0, 0x12340001, counting(57));
    Data out = room(57);
    EXPECT_EQ(copy(build_echo_reply(out, parse_packet(ping, Direction::kToServer))),
              path.back().icmp(path.v4() ? 0 : 129, 0, 0x12340001, counting(57)));
  }
}

Data mss(size_t value) { return join({{2, 4}, u16(value)}); }

Data clamped(Data packet, size_t mtu) {
  clamp_mss(packet, mtu);
  return packet;
}

TEST(ClampMss, LowersTheOptionAtAnyOffsetAndMendsTheChecksum) {
  expect_property([](uint32_t seq, const Data& payload) {
    const Path path = any_path();
    const auto nops = any_between<size_t>(0, 4);
    const auto syn = [&](size_t value) {
      const Data options = join({{4, 2, 1, 1}, Data(nops, 1), mss(value), Data(4 - nops, 0)});
      return path.ip(6, path.tcp(seq, 0, tcp::kSyn, payload, options));
    };
    const auto offered = any_between<size_t>(536, 2000);
    RC_ASSERT(clamped(syn(offered), 1400) == syn(std::min<size_t>(offered, path.v4() ? 1360 : 1340)));
  });
}

TEST(ClampMss, LeavesOtherPacketsAlone) {
  for (const Data& segment : {
           v4().tcp(1, 1, tcp::kAck, {}, mss(1460)), v4().tcp(1, 0, tcp::kSyn),
           v4().tcp(1, 0, tcp::kSyn, {}, join({{0, 1, 1, 1}, mss(1460)})),  // After the end of the options.
           v4().tcp(1, 0, tcp::kSyn, {}, join({{9, 0, 1, 1}, mss(1460)})),  // After an option with no length.
           v4().tcp(1, 0, tcp::kSyn, u16(1460), {1, 1, 2, 4}),              // Running into the payload.
       }) {
    EXPECT_EQ(clamped(v4().ip(6, segment), 1400), v4().ip(6, segment));
  }
}

TEST(ClampMss, DoesNotMakeADamagedSegmentLookIntact) {
  const Data damaged = with(v4().tcp(1, 0, tcp::kSyn, {}, mss(1460)), 4, u32(2));
  EXPECT_FALSE(checksums_hold(parse_packet(clamped(v4().ip(6, damaged), 1400), Direction::kToServer)));
}

TEST(Build, KeepsASegmentsOptionsInABareAck) {
  const Data options = join({{1, 1, 8, 10}, counting(8), Data(28, 1)});
  for (const Path& path : {v4(), v6()}) {
    const Data segment = path.ip(6, path.tcp(9, 7, tcp::kAck | tcp::kFin, counting(5), options));
    Data out(kMaxBareAckBytes, 0xa5);
    const Bytes built = build_bare_ack(out, parse_packet(segment, Direction::kToServer), 3);
    EXPECT_EQ(Data(built.begin(), built.end()), path.ip(6, path.tcp(3, 7, tcp::kAck, {}, options)));
  }
}

TEST(ScaledWindow, IsASynAcksWindowInTheUnitOfItsScale) {
  const auto window = [](const Data& options) {
    const Data packet = v4().ip(6, with(v4().tcp(1, 1, tcp::kSyn | tcp::kAck, {}, options), 14, u16(65160)));
    return scaled_window(parse_packet(packet, Direction::kToClient));
  };
  EXPECT_EQ(window(mss(1460)), 65160);
  EXPECT_EQ(window({1, 3, 3, 7}), 509);
  EXPECT_EQ(window({1, 3, 3, 200}), 3);
}

TEST(DeclineMultipath, BlanksTheOptionOfASynAckAndMendsTheChecksum) {
  const Data capable = join({{30, 12, 1, 1}, counting(8)});
  for (const Path& path : {v4(), v6()}) {
    const auto segment = [&](uint8_t flags, const Data& option) {
      return path.ip(6, path.tcp(1, 1, flags, {}, join({mss(1460), {1}, option, {3, 3, 7}})));
    };
    for (const uint8_t flags : {uint8_t{tcp::kSyn | tcp::kAck}, tcp::kAck}) {
      Data packet = segment(flags, capable);
      decline_multipath(packet);
      EXPECT_EQ(packet, segment(flags, flags == tcp::kAck ? capable : Data(capable.size(), 1)));
    }
  }
}

Stack stack_with(uint16_t window, uint16_t mss, std::string_view order, uint8_t scale = 7) {
  std::vector<uint8_t> options{2, 4, static_cast<uint8_t>(mss >> 8), static_cast<uint8_t>(mss)};
  for (const char option : order) {
    if (option == 'S') options.insert(options.end(), {1, 1, 4, 2});
    if (option == 'T') options.insert(options.end(), {1, 1, 8, 10, 0, 0, 0, 1, 0, 0, 0, 0});
    if (option == 'W') options.insert(options.end(), {1, 3, 3, scale});
  }
  std::array<uint8_t, kMaxHeaderBytes> room{};
  const Flow flow{{IpAddress::v4(0xcb007102), 1}, {IpAddress::v4(0xc6336401), 80}};
  const Bytes syn = lab::build_syn(room, flow, {.flags = tcp::kSyn, .window = window}, options);
  return stack_of(parse_packet(syn, Direction::kToServer));
}

TEST(StackOf, KnowsLinuxBehindRoutersThatLowerTheMss) {
  for (const uint16_t window : {64'240, 65'535, 32'120, 29'200, 64'800}) {
    for (const uint16_t mss : {1460, 1452, 1360})
      EXPECT_EQ(stack_with(window, mss, "STW"), Stack::kLinux) << window;
  }
  EXPECT_EQ(stack_with(65'280, 1360, "STW", 8), Stack::kLinux);
  EXPECT_EQ(stack_with(64'240, 1460, "SW"), Stack::kLinux);
}

TEST(StackOf, KnowsTheOthers) {
  for (const std::string_view order : {"WTS", "WS", "WST", "SWT"})  // Apple, Windows, FreeBSD and OpenBSD.
    EXPECT_EQ(stack_with(65'535, 1460, order), Stack::kOther) << order;
  for (const auto& [window, mss] : {std::pair{29'184, 1460}, {29'184, 1400}, {65'408, 8960}})
    EXPECT_EQ(stack_with(window, mss, "STW"), Stack::kOther) << "gVisor with " << window;
  EXPECT_EQ(stack_with(28'800, 1440, "STW"), Stack::kUnknown) << "gVisor, or an older Linux, over IPv6";
  for (const std::string_view order : {"", "S", "TW"})
    EXPECT_EQ(stack_with(64'240, 1460, order), Stack::kUnknown);
}

}  // namespace
}  // namespace ff
