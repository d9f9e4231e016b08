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

// Its service has the longest goodbye.
class Reflection : public testing::TestWithParam<bool> {
 protected:
  static constexpr uint32_t kPacketsPerMs = 10;
  static constexpr uint32_t kPlayers = 200;

  Reflection() {
    fabric_.settings.services[0].udp_goodbye.assign(kMaxGoodbyeBytes, 'a');
    for (uint32_t id = 1; id <= WiredFabric::kNodes; ++id) fabric_.hand_over(id);
    fabric_.run_for(1s);
    fabric_.way_out = [this](uint32_t /*sender*/, Bytes bytes) {
      const Packet packet = parse_packet(bytes, Direction::kToClient);
      const uint16_t port = packet.flow.client.port;
      if (packet.flow != player(port)) {
        bytes_out_ += bytes.size();
      } else {
        (packet.kind == PacketKind::kUdp ? have_goodbye_ : have_error_).insert(port);
      }
    };
  }

  static Flow player(uint32_t port) { return flow_from(static_cast<uint16_t>(port), Protocol::kUdp); }
  // The parameter says whether it names one address, or a new network each time.
  Flow next_forged(Protocol protocol) {
    Flow flow = flow_from(static_cast<uint16_t>(1 + ++forged_ % 60'000), protocol);
    flow.client.address = IpAddress::v4(0x2000'0001 + (GetParam() ? 0 : forged_ << 8));
    return flow;
  }
  void flood(Duration span, const std::function<Owned()>& make) {
    bytes_in_ = bytes_out_ = 0;
    for (const Time end = fabric_.now + span; fabric_.now < end; fabric_.run_for(1ms)) {
      for (uint32_t sent = 0; sent < kPacketsPerMs; ++sent) {
        const Owned packet = make();
        bytes_in_ += packet.size();
        fabric_.from_player(1, packet);
      }
    }
  }

  WiredFabric fabric_;
  uint32_t forged_ = 0;
  size_t bytes_in_ = 0;
  size_t bytes_out_ = 0;
  std::set<uint16_t> have_error_;
  std::set<uint16_t> have_goodbye_;
};

TEST_P(Reflection, EmptyDatagramsWithNoServerGetFewerBytesBackAndPlayersAreStillTold) {
  const auto empty = [&] { return udp_packet(next_forged(Protocol::kUdp), 0); };
  for (int turn = 0; turn < 2; ++turn) {
    for (uint32_t port = 1; port <= kPlayers; ++port) fabric_.from_player(1, udp_packet(player(port), 0));
    fabric_.run_for(200ms);
    for (const WiredFabric::Sent& sent : std::exchange(fabric_.to_servers, {}))
      fabric_.answer_as_server(parse_packet(sent.bytes, Direction::kToServer), 0);
  }
  fabric_.frozen = {3, 4, 5, 6};  // A site, and every host.
  flood(kAnswerDue, empty);
  EXPECT_EQ(have_error_.size(), kPlayers);
  EXPECT_EQ(have_goodbye_.size(), kPlayers);

  flood(4s, empty);
  for (uint32_t port = 1; port <= kPlayers; ++port)
    fabric_.from_player(1, udp_packet(player(kPlayers + port), 0));
  flood(kAnswerDue, empty);
  EXPECT_EQ(have_error_.size(), 2 * kPlayers);
  EXPECT_GT(bytes_out_, 0);
  EXPECT_LE(bytes_out_, bytes_in_);
}

INSTANTIATE_TEST_SUITE_P(Floods, Reflection, testing::Bool());

// An ingress asks a gate again and again, until its deadline.
TEST(Refusals, OfAFullHostComeOnceASynInAFlood) {
  constexpr uint16_t kSyns = 20'000;
  WiredFabric fabric(50'000, /*max_holds=*/1);
  for (uint16_t port = 1; port <= kSyns; ++port) {
    fabric.from_player(1, segment<tcp::kSyn, true>(port, /*v4=*/true));
    if (port % 2 == 0) fabric.run_for(1ms);
    if (port == kSyns / 2) fabric.to_players.clear();
  }
  constexpr size_t kAllowed = 1000;  // What four nodes may add in these 5 s, at 50 a second.
  EXPECT_GT(fabric.count(Counter::kRefusedTableFull), 0);
  EXPECT_LE(fabric.to_players.size(), kSyns / 2 + 2 * kAllowed);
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
