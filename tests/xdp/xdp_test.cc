// The AF_XDP link on a veth pair with several queues, in namespaces of its own. It needs root.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "io/clock.h"
#include "io/poller.h"
#include "io/udp_socket.h"
#include "lab/kernel/net_namespace.h"
#include "node/links.h"
#include "packet/build.h"

namespace ff {
namespace {

Endpoint endpoint(std::string_view text) { return Endpoint::parse(text).value(); }

// The parameter is `generic`.
class XdpTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "AF_XDP needs root";
    players_.emplace();
    host_.emplace();
    players_->run(fmt::format(R"(
      ip link add out numrxqueues 3 numtxqueues 3 type veth peer name in numrxqueues 3 numtxqueues 3 netns {}
      ip address add 10.0.0.1/24 dev out; ip address add fd00::1/64 dev out; ip link set out up
      ip route add 198.51.100.0/24 via 10.0.0.2; ip route add 2001:db8::/64 via fd00::2)",
                              host_->path()));
    host_->run("ip address add 10.0.0.2/24 dev in; ip address add fd00::2/64 dev in; ip link set in up");
  }

  void open_link() {
    Config config;
    config.settings.services = {{"game", {service_v4_.address, service_v6_.address}}};
    config.players = LinkConfig{.kind = LinkKind::kXdp, .interface = "in", .generic = GetParam()};
    host_->inside([&] { link_ = make_xdp_forwarder_link(config); });
  }

  static UdpSocket socket_in(const lab::NetNamespace& space, std::string_view address) {
    std::optional<UdpSocket> socket;
    space.inside([&] { socket.emplace(endpoint(address), UdpOptions{.offload = false}); });
    return std::move(socket.value());
  }

  static void send_number(UdpSocket& socket, const Endpoint& to, uint32_t number) {
    std::array<uint8_t, sizeof(number)> payload{};
    store_be(payload.data(), number);
    socket.send(to, payload);
    socket.flush();
  }

  static bool becomes_readable(int fd) {
    Poller poller;
    poller.watch(fd, 0);
    return !poller.wait_until(clock_now() + 10s).empty();
  }

  // The numbers in the next `count` packets, which must all be for `service`.
  std::set<uint32_t> receive_numbers(size_t count, const Endpoint& service) {
    std::set<uint32_t> numbers;
    while (numbers.size() < count && becomes_readable(link_->fd())) {
      for (const Bytes bytes : link_->receive(clock_now()).packets) {
        const Packet packet = parse_packet(bytes, Direction::kToServer);
        EXPECT_EQ(packet.flow.service, service);
        if (packet.kind == PacketKind::kUdp) numbers.insert(load_be<uint32_t>(packet.payload.data()));
      }
    }
    return numbers;
  }

  const Endpoint service_v4_ = endpoint("198.51.100.1:7777");
  const Endpoint service_v6_ = endpoint("[2001:db8::1]:7777");
  std::optional<lab::NetNamespace> players_;
  std::optional<lab::NetNamespace> host_;
  std::unique_ptr<Link> link_;
};

TEST_P(XdpTest, TakesBothFamiliesAndOnlyTheServicesAddresses) {
  open_link();
  UdpSocket v4 = socket_in(*players_, "10.0.0.1:0");
  send_number(v4, endpoint("198.51.100.2:7777"), 1);
  send_number(v4, service_v4_, 2);
  EXPECT_THAT(receive_numbers(1, service_v4_), testing::ElementsAre(2));

  UdpSocket v6 = socket_in(*players_, "[fd00::1]:0");
  send_number(v6, endpoint("[2001:db8::1:0:1]:7777"), 3);
  send_number(v6, service_v6_, 4);
  EXPECT_THAT(receive_numbers(1, service_v6_), testing::ElementsAre(4));
}

TEST_P(XdpTest, LeavesTheHostsOwnTrafficToTheKernel) {
  open_link();
  UdpSocket fabric = socket_in(*host_, "10.0.0.2:7000");
  UdpSocket peer = socket_in(*players_, "10.0.0.1:0");
  send_number(peer, fabric.local(), 1);
  EXPECT_TRUE(becomes_readable(fabric.fd()));
  EXPECT_THAT(link_->receive(clock_now()).packets, testing::IsEmpty());
}

TEST_P(XdpTest, ABacklogOfPlayersPacketsDropsNoneOfTheHostsOwn) {
  open_link();
  UdpSocket fabric = socket_in(*host_, "10.0.0.2:7000");
  std::vector<UdpSocket> peers;
  while (peers.size() < 30) peers.push_back(socket_in(*players_, "10.0.0.1:0"));
  for (uint32_t number = 0; number < 120'000; ++number) send_number(peers[number % 30], service_v4_, number);
  ASSERT_GT(link_->drops(), 0);
  for (UdpSocket& peer : peers) {
    send_number(peer, fabric.local(), 1);
    ASSERT_TRUE(becomes_readable(fabric.fd()));
    EXPECT_EQ(fabric.receive().size(), 1);
  }
}

// Many ports reach every queue, and each queue gets more packets than it has frames.
TEST_P(XdpTest, ReusesItsFramesOnEveryQueue) {
  constexpr uint32_t kAtOnce = 100;
  open_link();
  std::vector<UdpSocket> sockets;
  while (sockets.size() < kAtOnce) sockets.push_back(socket_in(*players_, "10.0.0.1:0"));
  for (uint32_t first = 0; first < 100'000; first += kAtOnce) {
    std::set<uint32_t> sent;
    for (UdpSocket& socket : sockets)
      send_number(socket, service_v4_, *sent.insert(first + sent.size()).first);
    ASSERT_EQ(receive_numbers(kAtOnce, service_v4_), sent);
  }
  EXPECT_EQ(link_->drops(), 0);
}

TEST_P(XdpTest, AnswersFromTheServicesAddress) {
  open_link();
  UdpSocket player = socket_in(*players_, "10.0.0.1:0");
  std::array<uint8_t, kMaxHeaderBytes + 1> buffer{};
  const Flow flow{player.local(), service_v4_, Protocol::kUdp};
  link_->send_to_player(flow.client.address,
                        build_udp(buffer, flow, Direction::kToClient, std::array<uint8_t, 1>{}));
  ASSERT_TRUE(becomes_readable(player.fd()));
  EXPECT_EQ(player.receive().front().from, service_v4_);
}

TEST_P(XdpTest, ASuccessorTakesOverTheInterface) {
  open_link();
  EXPECT_THROW(open_link(), std::system_error);
  link_.reset();
  open_link();
  UdpSocket player = socket_in(*players_, "10.0.0.1:0");
  send_number(player, service_v4_, 1);
  EXPECT_THAT(receive_numbers(1, service_v4_), testing::ElementsAre(1));
}

TEST_P(XdpTest, RefusesAnMtuThatItsFramesCannotHold) {
  host_->run("ip link set in mtu 9000");
  EXPECT_THAT([&] { open_link(); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("MTU of 9000")));
}

INSTANTIATE_TEST_SUITE_P(DriverAndGeneric, XdpTest, testing::Bool());

}  // namespace
}  // namespace ff
