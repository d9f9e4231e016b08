// What a forwarder's program puts on a link, for each family of player and of tunnel. It needs root.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "fabric/ingress/lent_route.h"
#include "io/bpf_object.h"
#include "io/clock.h"
#include "io/poller.h"
#include "io/tun.h"
#include "io/udp_socket.h"
#include "lab/kernel/net_namespace.h"

extern "C" const uint8_t ff_bpf_forwarder[], ff_bpf_forwarder_end[];

namespace ff {
namespace {

Endpoint either(bool v4, std::string_view first, std::string_view second) {
  return Endpoint::parse(v4 ? first : second).value();
}

void lend(BpfObject& programs, const Flow& flow, const Endpoint& from, const Endpoint& to) {
  const SharedSlots<LentRoute> routes{programs.share<SlotsControl>("control_map").data(),
                                      programs.share<LentRoute>("routes_map")};
  programs.share<TunnelSource>("source_map")[0] = {from, 2, NodeId{5}, 1300};
  programs.share<LentHost>("hosts_map")[1] = {.endpoint = to, .tag = 1};
  routes.add(
      {{.heard_at = SlotTime::of(clock_now()), .key = SlotKey::of(flow)}, 0x0102030405060708, HoldId{7}, 1},
      [](const LentRoute&) { return false; });
  routes.lease_until(clock_now() + 1h);
}

Datagram exchange(UdpSocket& sender, const Endpoint& to, Bytes payload, UdpSocket& receiver) {
  sender.send(to, payload);
  sender.flush();
  Poller poller;
  poller.watch(receiver.fd(), 0);
  if (poller.wait_until(clock_now() + 10s).empty()) throw std::runtime_error("nothing came");
  return receiver.receive().front();
}

class TunnellingTest : public testing::TestWithParam<std::tuple<bool, bool>> {};

TEST_P(TunnellingTest, TheAgentsSocketGetsTheHeaderAndThePacket) {
  if (geteuid() != 0) GTEST_SKIP() << "BPF needs root";
  const auto [player_v4, tunnel_v4] = GetParam();
  const Flow flow{either(player_v4, "10.0.0.1:4000", "[fd00::1]:4000"),
                  either(player_v4, "198.51.100.1:80", "[2001:db8::1]:80"), Protocol::kUdp};
  const Endpoint from = either(tunnel_v4, "10.0.0.1:7000", "[fd00::1]:7000");
  const Endpoint to = either(tunnel_v4, "10.0.0.2:7001", "[fd00::2]:7001");
  Inheritance none;
  BpfObject programs({ff_bpf_forwarder, ff_bpf_forwarder_end}, {}, none);
  lend(programs, flow, from, to);

  const lab::NetNamespace forwarder;
  const lab::NetNamespace host;
  forwarder.run(fmt::format(R"(
    sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
    ip link add out up type veth peer name in netns {}
    ip address add 10.0.0.1/24 dev out; ip address add fd00::1/64 dev out)",
                            host.path()));
  host.run("ip address add 10.0.0.2/24 dev in; ip address add fd00::2/64 dev in; ip link set in up");
  std::optional<UdpSocket> agent;
  host.inside([&] { agent.emplace(to); });
  std::optional<TunDevice> tun;
  std::optional<UdpSocket> player;
  std::optional<UdpSocket> fabric;
  forwarder.inside([&] {
    attach_tc(tun.emplace("players").restore(), TcHook::kEgress, programs.program("tunnelling"), "players");
    player.emplace(flow.client);
    fabric.emplace(from);
  });
  forwarder.run(fmt::format("ip route add {} dev players", flow.service.address.to_string()));

  const std::array<uint8_t, 5> payload{1, 2, 3, 4, 5};
  exchange(*fabric, to, payload, *agent);  // So that the neighbour is known.
  const Datagram tunnelled = exchange(*player, flow.service, payload, *agent);
  EXPECT_EQ(tunnelled.from, from);
  ASSERT_TRUE(TunnelHeader::begins(tunnelled.bytes));
  const TunnelHeader header = TunnelHeader::read(tunnelled.bytes.data());
  EXPECT_EQ(std::tuple(header.from, header.hold, header.token),
            std::tuple(NodeId{5}, HoldId{7}, 0x0102030405060708U));
  const Packet packet = parse_packet(tunnelled.bytes.subspan(TunnelHeader::kBytes), Direction::kToServer);
  EXPECT_EQ(packet.flow, flow);
  EXPECT_TRUE(std::ranges::equal(packet.payload, payload));
}

INSTANTIATE_TEST_SUITE_P(BothFamilies, TunnellingTest, testing::Combine(testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace ff
