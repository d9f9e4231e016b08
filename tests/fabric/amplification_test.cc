// A flood in somebody else's name sends that address no more packets, and no more bytes, than the flood had.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

struct Kind {
  const char* name;
  Owned (*make)(uint16_t port, bool v4);
  bool answered;  // So that a flood that the fabric cannot even parse does not pass.
};

Flow unserved(Flow flow) {
  flow.service.port = 9999;
  return flow;
}

template <uint8_t kFlags, bool kServed>
Owned segment(uint16_t port, bool v4) {
  const Flow flow = flow_from(port, Protocol::kTcp, v4);
  return tcp_packet(kServed ? flow : unserved(flow), {.seq = 1, .ack = 1, .flags = kFlags});
}

template <size_t kPayloadBytes, bool kServed>
Owned datagram(uint16_t port, bool v4) {
  const Flow flow = flow_from(port, Protocol::kUdp, v4);
  return udp_packet(kServed ? flow : unserved(flow), kPayloadBytes);
}

Owned icmp_error(uint16_t port, bool v4) {
  Owned packet(kMaxHeaderBytes);
  packet.resize(
      build_unreachable(packet, flow_from(port, Protocol::kTcp, v4), Direction::kToServer, Unreachable::kPort)
          .size());
  return packet;
}

// An error's type and the unused word after it become a request's, and keep the checksum's sum.
Owned ping(uint16_t port, bool v4) {
  Owned packet = icmp_error(port, v4);
  uint8_t* const icmp = &packet[v4 ? 20 : 40];
  const uint16_t request = v4 ? 8 << 8 : 128 << 8;
  store_be(icmp + 4, static_cast<uint16_t>(load_be<uint16_t>(icmp) + 0xffff - request));
  store_be(icmp, request);
  return packet;
}

class Amplification : public testing::TestWithParam<std::tuple<Kind, bool>> {};

TEST_P(Amplification, IsAtMostOne) {
  constexpr uint16_t kPackets = 4000;
  const auto& [kind, v4] = GetParam();
  WiredFabric fabric;
  size_t bytes_in = 0;
  for (uint16_t sent = 0; sent < kPackets; ++sent) {
    const Owned packet = kind.make(1 + sent % (kPackets / 2), v4);  // Each tuple comes twice.
    bytes_in += packet.size();
    fabric.from_player(1, packet);
    if (sent % 2 == 0) fabric.run_for(1ms);
  }
  fabric.run_for(4s);

  size_t bytes_out = 0;
  for (const Owned& packet : fabric.to_players) bytes_out += packet.size();
  EXPECT_EQ(bytes_out > 0, kind.answered);
  EXPECT_LE(fabric.to_players.size(), kPackets);
  EXPECT_LE(bytes_out, bytes_in);
}

// The servers here never answer, which looks like a firewall only once a client has tried again.
TEST(Refusals, NoneAnswersAFloodOfSynsThatEachComeOnce) {
  for (const bool v4 : {false, true}) {
    WiredFabric fabric;
    for (uint16_t port = 1; port <= 4000; ++port) {
      fabric.from_player(1, segment<tcp::kSyn, true>(port, v4));
      if (port % 2 == 0) fabric.run_for(1ms);
    }
    fabric.run_for(4s);
    EXPECT_EQ(fabric.to_players.size(), 0U) << v4;
  }
}

TEST(Refusals, ReachEveryUdpClientBehindOneAddress) {
  constexpr size_t kClients = 2000;
  WiredFabric fabric;
  fabric.frozen = {4, 5, 6};  // Every host.
  fabric.run_for(2s);
  for (size_t port = 1; port <= kClients; ++port)
    fabric.from_player(1, udp_packet(flow_from(static_cast<uint16_t>(port), Protocol::kUdp), 0));
  fabric.run_for(2s);
  EXPECT_EQ(fabric.to_players.size(), kClients);
}

INSTANTIATE_TEST_SUITE_P(
    Floods, Amplification,
    testing::Combine(testing::Values(Kind{"Syn", segment<tcp::kSyn, true>, true},
                                     Kind{"SynAck", segment<tcp::kSyn | tcp::kAck, true>, true},
                                     Kind{"Ack", segment<tcp::kAck, true>, true},
                                     Kind{"Fin", segment<tcp::kFin | tcp::kAck, true>, true},
                                     Kind{"Rst", segment<tcp::kRst, true>, false},
                                     Kind{"SynToClosedPort", segment<tcp::kSyn, false>, true},
                                     Kind{"AckToClosedPort", segment<tcp::kAck, false>, true},
                                     Kind{"RstToClosedPort", segment<tcp::kRst, false>, false},
                                     Kind{"EmptyUdp", datagram<0, true>, false},
                                     Kind{"EmptyUdpToClosedPort", datagram<0, false>, true},
                                     Kind{"UdpToClosedPort", datagram<100, false>, true},
                                     Kind{"IcmpError", icmp_error, false}, Kind{"Ping", ping, true}),
                     testing::Bool()),
    [](const auto& test) {
      return std::string(std::get<0>(test.param).name) + (std::get<1>(test.param) ? "V4" : "V6");
    });

}  // namespace
}  // namespace ff
