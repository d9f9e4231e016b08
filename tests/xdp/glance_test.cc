// The kernel's quick reader must find plain exactly what the parser does.
#include "kernel/glance.h"

#include <gtest/gtest.h>

#include <random>

#include "packet/build.h"
#include "packet/dscp.h"

namespace ff {
namespace {

// A packet with up to three bytes of its headers changed. An IPv4 header mostly gets its checksum back.
size_t draw_packet(std::mt19937& random, MutableBytes room) {
  constexpr std::array kClients{"10.0.0.9:4000", "[fd00::9]:4000", "[::2]:4000", "[::ff:1:2]:4000"};
  constexpr std::array<uint8_t, 8> kTelling{0, 1, 6, 17, 0x45, 0x60, 127, 0xff};
  const Endpoint client = Endpoint::parse(kClients[random() % kClients.size()]).value();
  const Flow flow{client, Endpoint::parse(client.address.is_v4() ? "198.51.100.1:80" : "[::5]:80").value(),
                  random() % 2 == 0 ? Protocol::kTcp : Protocol::kUdp};
  const std::vector<uint8_t> payload(random() % 30, 7);
  std::array<uint8_t, kMaxHeaderBytes + 30> built{};
  const Bytes packet = flow.is_tcp()
                           ? build_tcp(built, flow, Direction::kToServer, {1, 2, tcp::kAck, 0, payload})
                           : build_udp(built, flow, Direction::kToServer, payload);
  std::ranges::copy(packet, room.begin());
  for (auto changes = random() % 4; changes > 0; --changes)
    room[random() % packet.size()] = random() % 2 == 0 ? kTelling[random() % kTelling.size()] : random();
  if (flow.is_v4() && random() % 8 != 0) headers::seal_ipv4_header(room.first(headers::kIpv4Bytes));
  return packet.size() - (random() % 8 == 0 ? random() % packet.size() : 0);
}

TEST(Glance, AgreesWithTheParser) {
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  size_t plain = 0;
  for (int round = 0; round < 500'000; ++round) {
    std::array<uint32_t, 64> words{};
    const MutableBytes room(reinterpret_cast<uint8_t*>(words.data()), sizeof(words));
    const auto size = static_cast<uint32_t>(draw_packet(random, room));
    const Packet parsed = parse_packet(room.first(size), Direction::kToServer);
    const bool is_padded = room[0] == headers::kPlainIpv4 && size == 46;
    const bool is_plain =
        parsed.kind <= PacketKind::kUdp && (parsed.bytes.size() == size || is_padded) &&
        (parsed.flow.is_v4() ? room[0] == headers::kPlainIpv4 : !headers::is_extension(room[6]));

    const auto reach = [&](uint32_t bytes) { return bytes <= size ? words.data() : nullptr; };
    bpf::Glance seen{};
    const bool is_ip = bpf::glance_at<true>(reach, size, seen) || bpf::glance_at<false>(reach, size, seen);
    ASSERT_EQ(is_ip && seen.is_plain, is_plain) << round;
    if (!is_plain) continue;
    ++plain;
    ASSERT_TRUE(seen.key.matches(SlotKey::of(parsed.flow))) << round;
    ASSERT_EQ(std::tuple(seen.size, seen.flags, seen.dscp),
              std::tuple(parsed.bytes.size(), parsed.flags, dscp_of(parsed.bytes)));
  }
  EXPECT_GT(plain, 100'000);
}

}  // namespace
}  // namespace ff
