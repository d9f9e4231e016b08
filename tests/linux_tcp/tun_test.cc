// A TUN device's offloads, against the kernel's own sockets.
#include "io/tun.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "io/netlink.h"
#include "io/socket_address.h"
#include "io/tun_arrivals.h"
#include "lab/kernel/net_namespace.h"

namespace ff {
namespace {

constexpr const char* kName = "offloads";

SocketAddress address_of(std::string_view text) { return SocketAddress::of(Endpoint::parse(text).value()); }

class Tun : public testing::Test {
 protected:
  Tun() { lab::run_script("ip address add 10.78.0.1/24 dev offloads"); }
  ~Tun() override { Netlink().remove_device(kName); }

  // Sends each packet back with its addresses exchanged, so the far end is this kernel too.
  void mirror() {
    for (const MutableBytes packet : tun_->receive()) {
      EXPECT_LE(packet.size(), TunDevice::kUsualMtu);
      EXPECT_TRUE(checksums_hold(parse_packet(packet, Direction::kToServer)));
      std::swap_ranges(&packet[12], &packet[16], &packet[16]);
      tun_->send(packet);
      ++packets_;
    }
    dequeued_ += tun_->dequeued();
    tun_->flush();
  }

  std::optional<TunDevice> tun_{kName};
  SocketAddress far_ = address_of("10.78.0.2:7000");
  size_t packets_ = 0;
  size_t dequeued_ = 0;
};

// A starved forwarder reads a batch in each 50 ms, which is all that came since its last read.
TEST_F(Tun, AShortQueueThatIsNeverFoundEmptySeemsYoungButNoYoungerThanItIs) {
  const Descriptor player(socket(AF_INET, SOCK_DGRAM, 0));
  Time now{1h};
  TunArrivals arrivals(*tun_, 1, now);
  const auto arrive = [&](int count) {
    for (; count > 0; --count)
      ASSERT_GT(sendto(player.get(), &now, sizeof(now), 0, &far_.any, far_.size()), 0);
  };
  arrive(10);
  for (const Time end = now + 2s; now < end; now += 50ms) {
    arrive(64);
    const auto [packets, received] = arrivals.receive(now);
    ASSERT_FALSE(tun_->drained());
    EXPECT_LE(now - received, 200ms);
    for (const MutableBytes bytes : packets) {
      const Packet packet = parse_packet(bytes, Direction::kToServer);
      if (!packet.flow.is_v4()) continue;  // Linux's own, for a new device.
      ASSERT_EQ(packet.kind, PacketKind::kUdp);
      Time sent;
      std::memcpy(&sent, packet.payload.data(), sizeof(sent));
      EXPECT_LE(received, sent);
    }
  }
}

// A packet's age is bounded by how much of the queue has been read, so that must not be overstated.
TEST_F(Tun, OnePlaceInTheQueueHoldsManySegments) {
  const SocketAddress near = address_of("10.78.0.1:7000");
  const Descriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  const Descriptor client(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  ASSERT_EQ(bind(listener.get(), &near.any, near.size()), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  ASSERT_EQ(connect(client.get(), &far_.any, far_.size()), -1);
  mirror();  // SYN.
  mirror();  // SYN-ACK.
  mirror();  // ACK.
  const Descriptor server(checked(accept(listener.get(), nullptr, nullptr), "accept"));

  std::string sent(10'000, '\0');
  std::ranges::generate(sent, [count = 0]() mutable { return static_cast<char>(++count % 251); });
  ASSERT_EQ(send(client.get(), sent.data(), sent.size(), 0), sent.size());
  packets_ = dequeued_ = 0;
  mirror();
  EXPECT_GE(packets_, 7);
  EXPECT_LE(dequeued_, 3);

  std::string received(sent.size(), '\0');
  EXPECT_EQ(recv(server.get(), received.data(), received.size(), MSG_DONTWAIT), sent.size());
  EXPECT_EQ(received, sent);
}

TEST_F(Tun, ABacklogOfLongPacketsIsShedAndShortOnesAreSpared) {
  constexpr size_t kSegments = 50;
  constexpr size_t kLongPackets = 2000;
  lab::run_script("sysctl -q net.ipv4.ip_forward=1");
  const auto route_back = [&](size_t long_packets) {
    const Flow flow{Endpoint::parse("10.78.0.2:1").value(), Endpoint::parse("10.78.0.3:2").value()};
    const std::array<uint8_t, 100> payload{};
    std::array<uint8_t, 256> room{};
    for (size_t i = 0; i < long_packets * kSegments; ++i) {
      const auto seq = static_cast<uint32_t>(i % kSegments * payload.size());
      tun_->send(
          build_tcp(room, flow, Direction::kToServer, {.seq = seq, .flags = tcp::kAck, .payload = payload}));
    }
    tun_->send(build_udp(room, flow, Direction::kToServer, payload));
    std::map<PacketKind, size_t> counts;
    do {
      for (const Bytes packet : tun_->receive()) ++counts[parse_packet(packet, Direction::kToServer).kind];
    } while (!tun_->drained());
    EXPECT_EQ(counts[PacketKind::kUdp], 1);
    return counts[PacketKind::kTcp];
  };
  const size_t passed = route_back(kLongPackets);
  EXPECT_LE(passed, 2 * TunDevice::kBacklogSegments + kLongPackets);
  EXPECT_EQ(passed + tun_->drops(), kLongPackets * kSegments);
  constexpr size_t kTolerated = TunDevice::kBacklogSegments / kSegments;
  EXPECT_EQ(route_back(kTolerated), kTolerated * kSegments);
}

}  // namespace
}  // namespace ff
