// One table of packets and verdicts, for a forwarder's programs at each of their hooks and for their logic in
// user space. Frames come by a real link, and each ends at the agent's socket or at the TUN device. It needs
// root.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <linux/if_ether.h>
#include <net/if.h>
#include <netpacket/packet.h>

#include <set>
#include <thread>

#include "io/clock.h"
#include "io/poller.h"
#include "io/socket_address.h"
#include "io/tcx.h"
#include "io/tun.h"
#include "io/udp_socket.h"
#include "lab/kernel/net_namespace.h"
#include "node/forwarder_programs.h"
#include "packet/build.h"
#include "packet/fragment.h"

namespace ff {
namespace {

using Owned = std::vector<uint8_t>;

enum class Hook : uint8_t { kTun, kDriver, kGeneric };

constexpr uint32_t kLargestPacket = 1300;
constexpr uint64_t kToken = 0x0102030405060708;
constexpr uint16_t kOwnPort = 7007;  // Of hold 7.

// What is lent, before a row changes it.
struct State {
  uint64_t& lease_until_ns;
  LentRoute& route;
  LentHost& host;
};

struct Row {
  std::string_view name;
  bool is_tunnelled;
  Protocol protocol = Protocol::kTcp;
  uint8_t flags = tcp::kAck;
  size_t bytes = 100;
  void (*change)(State) = [](State) {};
};

constexpr std::array kRows{
    Row{"data", true},
    Row{.name = "an ACK, which a link may pad", .is_tunnelled = true, .bytes = 0},
    Row{.name = "a FIN", .is_tunnelled = true, .flags = tcp::kAck | tcp::kFin},
    Row{.name = "a SYN", .is_tunnelled = false, .flags = tcp::kSyn},
    Row{.name = "a RST", .is_tunnelled = false, .flags = tcp::kRst},
    Row{"a datagram", true, Protocol::kUdp},
    Row{.name = "an empty datagram", .is_tunnelled = true, .protocol = Protocol::kUdp, .bytes = 0},
    Row{.name = "too long", .is_tunnelled = false, .protocol = Protocol::kUdp, .bytes = kLargestPacket},
    Row{.name = "another flow",
        .is_tunnelled = false,
        .change = [](State lent) { lent.route.head.key.ports ^= 1; }},
    Row{.name = "a route that was taken back",
        .is_tunnelled = false,
        .change = [](State lent) { SharedSlots<LentRoute>::remove(lent.route); }},
    Row{.name = "a route that has expired",
        .is_tunnelled = false,
        .change = [](State lent) { lent.route.head.heard_at -= SlotTime::ticks_in(kLinger); }},
    Row{.name = "a lease that has ended",
        .is_tunnelled = false,
        .change = [](State lent) { lent.lease_until_ns = SlotTime::ns_of(clock_now()); }},
    Row{.name = "a suspect host", .is_tunnelled = false, .change = [](State lent) { lent.host.tag = 0; }},
    Row{.name = "another host in its place",
        .is_tunnelled = false,
        .change = [](State lent) { lent.host.tag += LentHost::kPlaces; }},
    Row{.name = "a port that the host does not hear",
        .is_tunnelled = true,
        .change = [](State lent) { lent.host.heard_ports = 1; }},
    Row{.name = "no port that the host hears",
        .is_tunnelled = false,
        .change = [](State lent) { lent.host.heard_ports = 0; }},
};

Endpoint either(bool v4, std::string_view first, std::string_view second) {
  return Endpoint::parse(v4 ? first : second).value();
}

// The parameters are the hook, and whether the player and the tunnel use IPv4.
class TunnellingTest : public testing::TestWithParam<std::tuple<Hook, bool, bool>> {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "BPF needs root";
    const RouteMemory memory = programs_.memory_of(0);
    table_ = programs_.make_table(0, 0, bpf::kSlotsOfAPiece);
    routes_ = {memory.routes.control, table_->slots.first(1)};
    hosts_ = memory.hosts;
    TunnelSource& source = *memory.source;
    source = {from_.address, 2, NodeId{5}, kLargestPacket, {from_.port}};
    source.ports[7] = kOwnPort;
    connect_machines();
    forwarder_->inside([&] { attach(); });
    forwarder_->run(fmt::format("ip route add {} dev players", flow_.service.address.to_string()));
    outside_->inside([&] {
      agent_.emplace(to_);
      link_ = Descriptor(socket(AF_PACKET, SOCK_DGRAM, 0));
      device_ = static_cast<int>(if_nametoindex("outside"));
      // A virtual link takes a driver's frames only if it has a program at this end too.
      if (hook_ == Hook::kDriver) far_end_ = reserve_xdp("outside", false);
    });
  }

  void connect_machines() {
    outside_.emplace();
    forwarder_.emplace().run(fmt::format(R"(
      sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
      ip link add card address 02:00:00:00:00:01 up type veth peer name outside address 02:00:00:00:00:02 netns {}
      ip address add 10.0.0.1/24 dev card; ip address add fd00::1/64 dev card nodad
      for host in 10.0.0.2 fd00::2; do ip neighbour add $host lladdr 02:00:00:00:00:02 dev card; done)",
                                         outside_->path()));
    outside_->run(R"(
      ip address add 10.0.0.2/24 dev outside; ip address add fd00::2/64 dev outside nodad
      ip link set outside up)");
    // The kernel brings a link into use a moment later, or when it is asked.
    forwarder_->run("until ip link show card | grep -q 'state UP'; do sleep 0.01; done");
    outside_->run("until ip link show outside | grep -q 'state UP'; do sleep 0.01; done");
    // An IPv6 address can be bound before it has its local route, and until then hears nothing.
    outside_->run("until ip -6 route show table local | grep -q '^local fd00::2 '; do sleep 0.01; done");
  }

  // Alone, the card's program leaves the rest to the TUN device.
  void attach() {
    const unsigned tun = tun_.emplace("players").restore();
    if (hook_ == Hook::kTun)
      return attach_tc(tun, TcHook::kEgress, programs_.object().program("tunnelling"), "players");
    card_ = reserve_xdp("card", hook_ == Hook::kGeneric);
    replace_xdp(card_, programs_.object().program("tunnelling_at_card"));
  }

  Owned lend_and_build(const Row& row) {
    flow_.protocol = row.protocol;
    routes_.slots[0] = {{1, SlotTime::of(clock_now()), SlotKey::of(flow_)}, kToken, HoldId{7}, 1};
    hosts_[1] = {.endpoint = to_, .round = 3, .tag = 1, .heard_ports = 1 << 7};
    routes_.lease_until(clock_now() + 1h);
    row.change({routes_.control->until_ns, routes_.slots[0], hosts_[1]});

    Owned room(kMaxHeaderBytes + row.bytes);
    const Owned payload(row.bytes, 7);
    const Bytes packet = flow_.is_tcp()
                             ? build_tcp(room, flow_, Direction::kToServer, {1, 2, row.flags, 0, payload})
                             : build_udp(room, flow_, Direction::kToServer, payload);
    return {packet.begin(), packet.end()};
  }

  bool user_space_finds_tunnel(const Packet& packet) {
    Tunnel tunnel;
    LentRoute* route = routes_.find(SlotKey::of(packet.flow));
    const auto host_at = [&](uint32_t place) { return &hosts_[place]; };
    const auto clock = [] { return SlotTime::ns_of(clock_now()); };
    return packet.bytes.size() <= kLargestPacket && route != nullptr &&
           find_tunnel(*routes_.control, *route, route->head.version, host_at, packet.flags, clock(), clock,
                       tunnel);
  }

  // Returns the datagram that reached the agent, or only the packet that reached the forwarder.
  Datagram send(Owned packet) {
    transmit(std::move(packet));
    return receive();
  }

  void transmit(Owned packet) {
    const sockaddr_ll to{
        AF_PACKET, htons(flow_.is_v4() ? ETH_P_IP : ETH_P_IPV6), device_, 0, 0, ETH_ALEN, {2, 0, 0, 0, 0, 1}};
    packet.resize(std::max<size_t>(packet.size(), ETH_ZLEN - ETH_HLEN));
    checked(sendto(link_.get(), packet.data(), packet.size(), 0, reinterpret_cast<const sockaddr*>(&to),
                   sizeof(to)),
            "cannot send");
  }

  Datagram receive() {
    Poller poller;
    poller.watch(agent_->fd(), 0);
    poller.watch(tun_->fd(), 0);
    while (!poller.wait_until(clock_now() + 10s).empty()) {
      if (const auto datagrams = agent_->receive(); !datagrams.empty()) return datagrams.front();
      for (const MutableBytes read : tun_->receive()) {
        if (parse_packet(read, Direction::kToServer).flow.client.address == flow_.client.address)
          return {read};
      }
    }
    throw std::runtime_error("nothing came");
  }

  void expect_wrapping(const Datagram& datagram) {
    const uint16_t port = hosts_[1].heard_ports != 1 ? 7 : 0;
    EXPECT_EQ(datagram.from, (Endpoint{from_.address, port != 0 ? kOwnPort : from_.port}));
    EXPECT_THAT(TunnelHeader::read(datagram.bytes.data()),
                testing::FieldsAre(NodeId{5}, HoldId{7}, kToken, 3, port, false, true));
    EXPECT_EQ(hosts_[1].sent[1].ports(), 1U << port);
    EXPECT_EQ(hosts_[1].sent[0].ports(), 0);
  }

  // Only a tuple that comes again has any budget left.
  FloodSieve& use_up_budgets() {
    FloodSieve& sieve = *programs_.sieve_of(0).sieve;
    sieve.shed = {};
    for (auto& of_kind : sieve.budgets) {
      of_kind = {};
      for (uint32_t rank = 0; rank < FloodSieve::kClasses; rank += 2 * FloodSieve::kAgain)
        of_kind[rank] = {1, 1};
    }
    return sieve;
  }

  void expect_first_tries_to_be_shed() {
    const FloodSieve& sieve = use_up_budgets();
    programs_.sieve_of(0).addresses->add(SlotKey::of(flow_));
    for (auto [kind, row] : {std::pair{FloodSieve::kSyn, Row{.flags = tcp::kSyn}},
                             {FloodSieve::kSegment, Row{}},
                             {FloodSieve::kDatagram, Row{.protocol = Protocol::kUdp}}}) {
      ++flow_.client.port;
      row.change = [](State lent) { SharedSlots<LentRoute>::remove(lent.route); };
      transmit(lend_and_build(row));
      ++row.bytes;
      EXPECT_EQ(parse_packet(send(lend_and_build(row)).bytes, Direction::kToServer).payload.size(),
                row.bytes);
      uint64_t shed = 0;
      for (const FloodSieve::Shed& of_core : sieve.shed) shed += of_core.packets[kind];
      EXPECT_EQ(shed, 1);
      EXPECT_EQ(sieve.budgets[kind][FloodSieve::kQuiet | FloodSieve::kAgain].passed, 1);
    }
  }

  const Hook hook_ = std::get<0>(GetParam());
  Flow flow_{either(std::get<1>(GetParam()), "10.0.0.9:4000", "[fd00::9]:4000"),
             either(std::get<1>(GetParam()), "198.51.100.1:80", "[2001:db8::1]:80")};
  const Endpoint from_ = either(std::get<2>(GetParam()), "10.0.0.1:7000", "[fd00::1]:7000");
  const Endpoint to_ = either(std::get<2>(GetParam()), "10.0.0.2:7001", "[fd00::2]:7001");
  ForwarderPrograms programs_;
  ForwarderPrograms::Table table_;
  SharedSlots<LentRoute> routes_;
  std::span<LentHost> hosts_;
  std::optional<lab::NetNamespace> outside_;
  std::optional<lab::NetNamespace> forwarder_;
  std::optional<TunDevice> tun_;
  std::optional<UdpSocket> agent_;
  Descriptor card_;
  Descriptor far_end_;
  Descriptor link_;
  int device_ = 0;
};

TEST_P(TunnellingTest, EachPacketReachesTheAgentWrappedOrTheForwarderWhole) {
  for (const Row& row : kRows) {
    SCOPED_TRACE(row.name);
    const Owned bytes = lend_and_build(row);
    const Packet sent = parse_packet(bytes, Direction::kToServer);
    EXPECT_EQ(user_space_finds_tunnel(sent), row.is_tunnelled);

    const Datagram came = send(bytes);
    ASSERT_EQ(TunnelHeader::begins(came.bytes), row.is_tunnelled);
    if (row.is_tunnelled) expect_wrapping(came);
    const Bytes inner = came.bytes.subspan(row.is_tunnelled ? TunnelHeader::kBytes : 0);
    const Packet packet = parse_packet(inner, Direction::kToServer);
    EXPECT_EQ(std::tuple(packet.flow, packet.flags, inner.size()),
              std::tuple(flow_, sent.flags, bytes.size()));
    EXPECT_TRUE(std::ranges::equal(packet.payload, sent.payload) && checksums_hold(packet));
  }
}

TEST_P(TunnellingTest, NoDatagramOvertakesALongOneOrAFragmentAndTheNextTunnelSaysSo) {
  const Owned whole = lend_and_build({.protocol = Protocol::kUdp, .bytes = 1400});
  std::vector<Owned> pieces;
  for_each_fragment(whole, 1, [&](Bytes piece) { pieces.emplace_back(piece.begin(), piece.end()); });
  for (const Owned& left : {whole, pieces.front()}) {
    const Owned next = lend_and_build({.protocol = Protocol::kUdp});
    uint64_t& sent_until_ns = routes_.control->handling.sent_until_ns;
    sent_until_ns = SlotTime::ns_of(clock_now());
    ASSERT_FALSE(TunnelHeader::begins(send(left).bytes));
    EXPECT_FALSE(TunnelHeader::begins(send(next).bytes));
    std::this_thread::sleep_for(35ms);
    sent_until_ns = SlotTime::ns_of(clock_now());
    for (const bool follows_sealed : {true, false}) {
      const Datagram came = send(next);
      ASSERT_TRUE(TunnelHeader::begins(came.bytes));
      EXPECT_EQ(TunnelHeader::read(came.bytes.data()).follows_sealed, follows_sealed);
    }
  }
}

TEST_P(TunnellingTest, AProbeIsATunnelWithNoPacket) {
  forwarder_->inside([&] {
    const TunnelProbe probe{{NodeId{5}, HoldId::kNone, kToken, 3, 7}, to_, tun_->restore()};
    run_tc_program(programs_.object().program("probing"), to_.address.is_v4(),
                   {reinterpret_cast<const uint8_t*>(&probe), sizeof(probe)});
  });
  const Datagram came = receive();
  EXPECT_EQ(came.from, (Endpoint{from_.address, kOwnPort}));
  ASSERT_EQ(came.bytes.size(), TunnelHeader::kBytes);
  EXPECT_THAT(TunnelHeader::read(came.bytes.data()),
              testing::FieldsAre(NodeId{5}, HoldId::kNone, kToken, 3, 7, false, false));
}

TEST_P(TunnellingTest, ACardThatRestsLeavesItsHostToTheTunDevice) {
  const Owned bytes = lend_and_build({.change = [](State lent) { lent.host.skips_card = true; }});
  EXPECT_EQ(TunnelHeader::begins(send(bytes).bytes), hook_ == Hook::kTun);
}

TEST_P(TunnellingTest, AFloodIsShedAndCountedButNoOpenConnectionNorAnotherAddress) {
  use_up_budgets();
  EXPECT_FALSE(TunnelHeader::begins(send(lend_and_build({.flags = tcp::kSyn})).bytes));
  expect_first_tries_to_be_shed();
  EXPECT_TRUE(TunnelHeader::begins(send(lend_and_build({})).bytes));
  if (hook_ != Hook::kTun) return;

  SCOPED_TRACE("before the routing too, and then only there");
  programs_.note_flood(0, true);
  forwarder_->inside([&] { programs_.guard_cards(list_devices()); });
  expect_first_tries_to_be_shed();
  EXPECT_TRUE(TunnelHeader::begins(send(lend_and_build({})).bytes));
  forwarder_->inside([&] {
    if (TcxList{tun_->restore(), TcHook::kEgress}.link_first(
            programs_.object().program("shedding")))  // From Linux 6.6 on.
      detach_tc(tun_->restore(), TcHook::kEgress);
  });
  expect_first_tries_to_be_shed();
}

class ThreadsTest : public TunnellingTest {};

// The queues are attached in the opposite order to the threads'.
TEST_P(ThreadsTest, AFlowIsTunnelledByTheRouteOfTheThreadThatHasReadIt) {
  constexpr uint16_t kThreads = 3;
  ForwarderPrograms programs(kThreads);
  std::array<std::optional<TunDevice>, kThreads> queues;
  std::array<ForwarderPrograms::Table, kThreads> tables;
  std::array<RouteMemory, kThreads> memories;
  Poller poller;
  for (uint16_t thread = kThreads; thread-- > 0;) {
    const TunDevice::Options options{.name = "shared", .shared = true};
    forwarder_->inside([&] { programs.attach(queues[thread].emplace(options, TunDevice::attach(options))); });
    poller.watch(queues[thread]->fd(), thread);
    RouteMemory& memory = memories[thread] = programs.memory_of(thread);
    tables[thread] = programs.make_table(thread, 1, size_t{2} * bpf::kSlotsOfAPiece);
    memory.routes.slots = tables[thread]->slots;
    memory.routes.control->mask = memory.routes.mask();
    memory.routes.control->table = tables[thread]->number;
    memory.routes.lease_until(clock_now() + 1h);
    memory.hosts[1] = {.endpoint = to_, .tag = 1, .heard_ports = 1};
    *memory.source = {from_.address, 0, NodeId{thread}, kLargestPacket, {from_.port}};
  }
  forwarder_->run(fmt::format("ip route replace {} dev shared", flow_.service.address.to_string()));
  const auto find_reader = [&] {
    while (true) {
      const std::span<const uint32_t> ready = poller.wait_until(clock_now() + 10s);
      if (ready.empty()) throw std::runtime_error("nothing came");
      for (const MutableBytes read : queues[ready[0]]->receive()) {
        if (parse_packet(read, Direction::kToServer).flow == flow_) return static_cast<uint16_t>(ready[0]);
      }
    }
  };

  std::set<uint16_t> readers;
  for (int count = 0; count < 100; ++count) {
    ++flow_.client.port;
    const Owned packet = lend_and_build({.protocol = Protocol::kUdp});
    transmit(packet);
    const uint16_t thread = *readers.insert(find_reader()).first;
    programs.note_reader(thread, packet);
    memories[thread].routes.add(routes_.slots[0], [](const LentRoute&) { return false; });
    EXPECT_EQ(TunnelHeader::read(send(packet).bytes.data()).from, NodeId{thread});
  }
  EXPECT_EQ(readers.size(), kThreads);
}

INSTANTIATE_TEST_SUITE_P(Families, ThreadsTest,
                         testing::Combine(testing::Values(Hook::kTun), testing::Bool(),
                                          testing::Values(true)));
INSTANTIATE_TEST_SUITE_P(HooksAndFamilies, TunnellingTest,
                         testing::Combine(testing::Values(Hook::kTun, Hook::kDriver, Hook::kGeneric),
                                          testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace ff
