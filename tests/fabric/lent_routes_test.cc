// A forwarder with routes in the kernel. The program's own logic runs here, on plain memory and simulated
// time.
#include "fabric/offload/lent_routes.h"

#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

struct PlainMemory {
  explicit PlainMemory(size_t slots) : routes(slots) {}

  SlotsControl control{};
  std::vector<LentRoute> routes;
  std::vector<LentHost> hosts{LentHost::kPlaces};
  TunnelSource source{};
};

class LentRoutesTest : public testing::Test {
 protected:
  LentRoutesTest() {
    use(*memory_);
    open(flow_);
    while (fabric_.holds(host_) == 0) ++host_;
  }

  void use(PlainMemory& memory) {
    fabric_.forwarder(1).lent_routes()->use(
        {{&memory.control},
         memory.hosts,
         &memory.source,
         [this](const Endpoint& to, const TunnelHeader& header, uint32_t padding) {
           header.write(tries_.emplace_back(to, TunnelHeader::kBytes + padding).second.data());
         }});
    fabric_.forwarder(1).lent_routes()->move_to({memory.routes});
  }

  static uint16_t port_of(const Owned& datagram) { return TunnelHeader::read(datagram.data()).port; }
  bool arrives(const Owned& datagram) {
    const uint16_t port = port_of(datagram);
    if ((narrow_ >> port & 1) != 0 && datagram.size() > 1000) return false;
    return (broken_ >> port & 1) == 0 && ((lossy_ >> port & 1) == 0 || ++carried_[port] % 10 != 0);
  }

  void run_for(Duration span) {
    for (const Time end = fabric_.now + span; fabric_.now < end; fabric_.run_for(5ms)) {
      for (const auto& [to, empty] : std::exchange(tries_, {})) {
        if (arrives(empty)) fabric_.deliver(to.port, empty);
      }
    }
  }

  // The flow sends every 10 ms, and the network loses what has a `broken` port. Returns the last packet's
  // port, or nothing if that was the ingress's.
  std::optional<uint16_t> play(Duration span, PortSet broken = 0) {
    broken_ = broken;
    std::optional<Owned> sent;
    for (const Time end = fabric_.now + span; fabric_.now < end; run_for(10ms)) {
      sent = tunnel(flow_);
      if (!sent) {
        fabric_.from_player(1, udp_packet(flow_));
      } else if ((card_drops_ && !memory_->hosts[1].skips_card) || !arrives(*sent) ||
                 !reaches_server(*sent, host_)) {
        ++lost_;
      }
    }
    return sent ? std::optional(port_of(*sent)) : std::nullopt;
  }

  void open(const Flow& flow) {
    for (int packets = 0; packets < 3; ++packets) {
      fabric_.from_player(1, udp_packet(flow));
      run_for(20ms);
    }
    run_for(kBeat);  // For the first probe.
  }

  // The datagram that the kernel would send, if any.
  std::optional<Owned> tunnel(const Flow& flow) {
    const Owned packet = udp_packet(flow);
    const uint64_t now_ns = SlotTime::ns_of(fabric_.now);
    Tunnel found;
    uint32_t version = 0;
    LentRoute* route = find_slot(
        memory_->control, SlotKey::of(flow), [&](uint32_t index) { return &memory_->routes[index]; },
        version);
    const auto host_at = [&](uint32_t place) { return &memory_->hosts[place]; };
    if (route == nullptr ||
        !find_tunnel(memory_->control, *route, version, host_at, 0, now_ns, [&] { return now_ns; }, found)) {
      return std::nullopt;
    }
    found.note_use(now_ns);
    found.header.from = memory_->source.id;
    Owned datagram(TunnelHeader::kBytes);
    found.header.write(datagram.data());
    datagram.insert(datagram.end(), packet.begin(), packet.end());
    return datagram;
  }

  bool reaches_server(const Owned& datagram, uint32_t host) {
    const size_t before = fabric_.to_servers.size();
    fabric_.deliver(host, datagram);
    return fabric_.to_servers.size() > before;
  }

  std::unique_ptr<PlainMemory> memory_ = std::make_unique<PlainMemory>(16);
  WiredFabric fabric_;
  const Flow flow_ = flow_from(4000, Protocol::kUdp);
  uint32_t host_ = 4;
  std::vector<std::pair<Endpoint, Owned>> tries_;
  PortSet broken_ = 0;
  PortSet narrow_ = 0;
  PortSet lossy_ = 0;  // These lose every tenth tunnel.
  std::array<int, kTunnelPorts> carried_{};
  bool card_drops_ = false;
  int lost_ = 0;
};

TEST_F(LentRoutesTest, APortThatTurnsNarrowRestsUntilItIsWideAgain) {
  const std::optional<uint16_t> own = play(4s);
  ASSERT_GT(own, 0);
  narrow_ = UINT16_MAX;
  EXPECT_EQ(play(6s), own) << "port 0 is no better";
  narrow_ = UINT16_MAX - 1;
  EXPECT_EQ(play(6s), 0);
  narrow_ = 0;
  EXPECT_EQ(play(9s), own);
  EXPECT_EQ(lost_, 0);
}

TEST_F(LentRoutesTest, AnAgentTakesWhatTheKernelTunnelsOnlyWithItsToken) {
  const Owned genuine = tunnel(flow_).value();
  EXPECT_TRUE(reaches_server(genuine, host_));
  EXPECT_FALSE(reaches_server(genuine, host_ == 4 ? 5 : 4));
  constexpr size_t kClientPortAt = TunnelHeader::kBytes + 21;
  for (const size_t at : {size_t{7}, size_t{11}, size_t{19}, kClientPortAt}) {
    Owned forged = genuine;
    forged[at] ^= 2;
    EXPECT_FALSE(reaches_server(forged, host_)) << at;
  }
  EXPECT_EQ(fabric_.count(Counter::kDatagramUnauthenticated), 5);
}

TEST_F(LentRoutesTest, ARestartedAgentTakesTunnelsBeforeItKnowsTheirForwarder) {
  const Owned sent = tunnel(flow_).value();
  std::unique_ptr<Agent>& agent = fabric_.agent(host_);
  agent = fabric_.make_agent(host_);
  agent->set_backends({LocalBackend{}});
  while (agent->is_starting()) agent->tick(fabric_.now);
  EXPECT_TRUE(reaches_server(sent, host_));
}

TEST_F(LentRoutesTest, AnAgentTakesNoTunnelOfARetiredForwarder) {
  const Owned sent = tunnel(flow_).value();
  fabric_.restart_forwarders({1}, /*seated=*/true);
  EXPECT_FALSE(reaches_server(sent, host_));
}

TEST_F(LentRoutesTest, AFrozenForwardersRoutesEndWithItsLease) {
  fabric_.frozen = {1};
  fabric_.run_for(kKernelLease - kBeat);
  EXPECT_TRUE(tunnel(flow_));
  fabric_.run_for(kBeat);
  EXPECT_FALSE(tunnel(flow_));
}

TEST_F(LentRoutesTest, ASilentHostsPacketsAreTheIngresssUntilItIsHeard) {
  fabric_.frozen = {host_};
  fabric_.run_for(kSuspectAfter + 2 * kBeat);
  EXPECT_FALSE(tunnel(flow_));
  fabric_.frozen = {};
  fabric_.run_for(3 * kBeat);
  EXPECT_TRUE(tunnel(flow_));
}

TEST_F(LentRoutesTest, UseInTheKernelKeepsARouteAndDisuseEndsIt) {
  for (int turn = 0; turn < 2; ++turn) {
    fabric_.run_for(kLinger - 1s);
    EXPECT_TRUE(reaches_server(tunnel(flow_).value(), host_));
  }
  EXPECT_EQ(fabric_.forwarder(1).status().cached_routes, 1);
  fabric_.run_for(kLinger);
  EXPECT_FALSE(tunnel(flow_));
  fabric_.run_for(kLinger / 2);
  EXPECT_TRUE(std::ranges::none_of(memory_->routes, &SlotHead::in_use, &LentRoute::head));
}

TEST_F(LentRoutesTest, ARouteThatItsHostDeniesIsTakenBack) {
  const HoldId hold = TunnelHeader::read(tunnel(flow_).value().data()).hold;
  fabric_.deliver(1, seal(fabric_.settings.keys.cluster.front(), host_, 1, msg::NotMine{flow_, hold}));
  EXPECT_FALSE(tunnel(flow_));
}

TEST_F(LentRoutesTest, AFlowKeepsToAPortOfItsOwnWhileItsHostHearsThat) {
  EXPECT_EQ(play(10ms), 0);
  const uint16_t own = play(3s).value();
  EXPECT_NE(own, 0);
  for (int turn = 0; turn < 100; ++turn) ASSERT_EQ(play(10ms), own);
  EXPECT_EQ(lost_, 0);

  EXPECT_NE(play(350ms, 1 << own), own);
  lost_ = 0;
  EXPECT_EQ(play(200ms, 1 << own), 0);
  EXPECT_EQ(play(5s, 1 << own), 0);
  EXPECT_EQ(play(3s), own);
  EXPECT_EQ(lost_, 0);
  EXPECT_EQ(fabric_.count(Counter::kDatagramUnauthenticated), 0);
}

TEST_F(LentRoutesTest, ALossyPortIsLeftWithinASecondAndRests) {
  const uint16_t own = play(3s).value();
  lossy_ = 1 << own;
  play(1s);
  lost_ = 0;
  EXPECT_EQ(play(25s), 0);
  EXPECT_EQ(lost_, 0);
  lossy_ = 0;
  EXPECT_EQ(play(12s), own);
}

// The sealed datagrams all arrive, so it is the card that cannot keep up, and the ingress could not either.
TEST_F(LentRoutesTest, TunnelsThatAreLostOnEveryPortStayInTheKernel) {
  play(3s);
  lossy_ = UINT16_MAX;
  for (int turn = 0; turn < 500; ++turn) ASSERT_NE(play(10ms), std::nullopt);
}

TEST_F(LentRoutesTest, AFirewallThatPassesOnlyTheNodesOwnPortsLosesNothing) {
  EXPECT_EQ(play(5s, 0xfffe), 0);
  EXPECT_EQ(lost_, 0);
}

TEST_F(LentRoutesTest, TunnelsThatNeverArriveCarryNoPacket) {
  LentRoutes& lent = *fabric_.forwarder(1).lent_routes();
  lent.take_back_all();
  fabric_.to_servers.clear();
  EXPECT_EQ(play(20s, UINT16_MAX), std::nullopt);
  EXPECT_EQ(lost_, 0);
  EXPECT_EQ(fabric_.to_servers.size(), 2000);
  EXPECT_EQ(lent.unheard_hosts(), std::vector{NodeId{host_}});

  EXPECT_EQ(play(200ms), 0);
  EXPECT_TRUE(lent.unheard_hosts().empty());
}

TEST_F(LentRoutesTest, TunnelsThatStopArrivingAreLeftInOneStep) {
  ASSERT_NE(play(3s).value(), 0);
  EXPECT_EQ(play(350ms, UINT16_MAX), std::nullopt);
  EXPECT_EQ(memory_->hosts[1].heard_ports, 0);
  lost_ = 0;
  EXPECT_EQ(play(20s, UINT16_MAX), std::nullopt);
  EXPECT_EQ(lost_, 0);
}

TEST_F(LentRoutesTest, ACardThatDropsTunnelsIsTriedEverMoreSeldom) {
  card_drops_ = true;
  play(12s);
  lost_ = 0;
  EXPECT_NE(play(50s), std::nullopt);
  EXPECT_EQ(lost_, 0);

  card_drops_ = false;
  play(20s);
  EXPECT_FALSE(memory_->hosts[1].skips_card);
}

TEST_F(LentRoutesTest, AMovedFlowsSecondPacketIsTheKernels) {
  const Flow moved = flow_from(4001, Protocol::kUdp);
  for (const uint32_t forwarder : {2, 2, 1}) {
    EXPECT_FALSE(tunnel(moved));
    fabric_.from_player(forwarder, udp_packet(moved));
    run_for(100ms);
  }
  EXPECT_TRUE(tunnel(moved));
}

TEST_F(LentRoutesTest, ANewKeyGivesNewTokens) {
  const Owned old = tunnel(flow_).value();
  for (uint32_t id = 1; id <= WiredFabric::kNodes; ++id) fabric_.set_keys(id, {ClusterKey{9}});
  EXPECT_FALSE(tunnel(flow_));
  EXPECT_FALSE(reaches_server(old, host_));
  open(flow_);
  EXPECT_TRUE(reaches_server(tunnel(flow_).value(), host_));
}

TEST_F(LentRoutesTest, ACrowdedTableLosesNoPacketAndMovesToALargerOne) {
  LentRoutes& lent = *fabric_.forwarder(1).lent_routes();
  fabric_.to_servers.clear();
  for (uint16_t port = 1; port <= 20; ++port) open(flow_from(port, Protocol::kUdp));
  EXPECT_EQ(fabric_.to_servers.size(), 60);
  EXPECT_TRUE(lent.is_crowded());

  std::vector<LentRoute> larger(1024);
  fabric_.forwarder(1).lent_routes()->move_to({larger});
  memory_->routes = std::move(larger);
  fabric_.run_for(kBeat);
  EXPECT_FALSE(lent.is_crowded());
  EXPECT_TRUE(reaches_server(tunnel(flow_).value(), host_));
}

}  // namespace
}  // namespace ff
