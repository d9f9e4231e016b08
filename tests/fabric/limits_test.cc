// One client must not shut others out, and no limit or block may cost an open connection its server.
#include <absl/container/flat_hash_set.h>
#include <gmock/gmock.h>

#include "fabric/base/timing.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

constexpr uint32_t kClientIsn = 1000;
constexpr uint32_t kServerIsn = 5000;
constexpr uint16_t kChatPort = 200;
constexpr Protocol kTcp = Protocol::kTcp;
constexpr Protocol kUdp = Protocol::kUdp;

auto between(size_t least, size_t most) { return testing::AllOf(testing::Ge(least), testing::Le(most)); }

// Every host serves both services, and its servers answer at once.
struct Arcade {
  explicit Arcade(const Limits& limits = {}, size_t max_votes = 50'000, size_t max_holds = 50'000)
      : fabric(max_votes, max_holds) {
    fabric.settings.services[0].limits = limits;
    for (uint32_t id = 1; id <= WiredFabric::kNodes; ++id) fabric.hand_over(id);
    block({});
  }

  void block(const Blocks& blocks) {
    auto next = std::make_shared<Membership>(*fabric.membership());
    for (SiteMembers& site : next->sites) {
      auto hosts = std::make_shared<std::vector<HostRecord>>(*site.hosts);
      hosts->front().backends.push_back({"chat", 1});
      site.hosts = hosts;
    }
    build_steering(*next, nullptr);
    next->blocks = std::make_shared<Blocks>(blocks);
    for (uint32_t id = 1; id <= 3; ++id) {
      fabric.forwarder(id).on_membership(next, fabric.now);
      fabric.agent(id + 3)->on_membership(next, fabric.now);
      fabric.agent(id + 3)->set_backends({{.service = 0}, {.service = 1}});
    }
    run_for(200ms);
  }

  void send(const Flow& flow, uint8_t flags = tcp::kAck) {
    const Segment ack{.seq = kClientIsn + 1, .ack = kServerIsn + 1, .flags = flags};
    const Segment syn{.seq = kClientIsn, .flags = flags};
    fabric.from_player(ingress.value_or(1 + flow.client.port % 3),
                       flow.is_tcp() ? tcp_packet(flow, flags == tcp::kSyn ? syn : ack) : udp_packet(flow));
  }

  void run_for(Duration span) {
    for (const Time end = fabric.now + span; fabric.now < end; fabric.run_for(1ms)) {
      for (const WiredFabric::Sent& sent : std::exchange(fabric.to_servers, {})) {
        const Packet packet = parse_packet(sent.bytes, Direction::kToServer);
        ++delivered[packet.flow];
        if (servers_answer) fabric.answer_as_server(packet, kServerIsn);
      }
      for (const Owned& bytes : std::exchange(fabric.to_players, {})) {
        const Packet packet = parse_packet(bytes, Direction::kToClient);
        if (packet.has(tcp::kRst) || packet.is_port_unreachable()) {
          ended.insert(packet.flow);
        } else if (answered.insert(packet.flow).second && clients_reply) {
          send(packet.flow);
        }
      }
    }
  }

  // 2,000 a second, each from a new port. Returns those that a server has answered.
  std::vector<Flow> open(size_t count, const std::function<Flow(uint16_t)>& flow_at) {
    std::vector<Flow> flows;
    while (flows.size() < count) {
      flows.push_back(flow_at(next_port++));
      send(flows.back(), tcp::kSyn);
      if (flows.size() % 10 == 0) run_for(5ms);
    }
    run_for(200ms);
    std::erase_if(flows, [&](const Flow& flow) {
      EXPECT_TRUE(answered.contains(flow) != ended.contains(flow) || !clients_reply) << flow.client.port;
      return !answered.contains(flow);
    });
    return flows;
  }

  // How many of so many packets, sent evenly over that time, reach the server.
  size_t stream(const Flow& flow, int packets, Duration span) {
    const size_t before = delivered[flow];
    for (int sent = 0; sent < packets; ++sent) {
      send(flow);
      run_for(span / packets);
    }
    run_for(100ms);
    return delivered[flow] - before;
  }

  WiredFabric fabric;
  std::optional<uint32_t> ingress;
  bool servers_answer = true;
  bool clients_reply = true;
  uint16_t next_port = 1024;
  absl::flat_hash_map<Flow, size_t> delivered;
  absl::flat_hash_set<Flow> answered;
  absl::flat_hash_set<Flow> ended;
};

// An IPv6 client takes another address of its /64 each time.
auto one_client(Protocol protocol, bool v4 = true, uint16_t service_port = 7) {
  return [=](uint16_t port) {
    Flow flow = flow_from(port, protocol, v4);
    if (!v4) store_be(&flow.client.address.bytes[10], port);
    flow.service.port = service_port;
    return flow;
  };
}

auto many_clients(Protocol protocol, uint16_t service_port = 7) {
  return [=](uint16_t port) {
    Flow flow = one_client(protocol, true, service_port)(port);
    flow.client.address = IpAddress::v4(0x0a000000 + port);
    return flow;
  };
}

class EachKindOfFlow : public testing::TestWithParam<std::tuple<Protocol, bool>> {
 protected:
  static Protocol protocol() { return std::get<0>(GetParam()); }
  static bool is_v4() { return std::get<1>(GetParam()); }
  static auto noisy() { return one_client(protocol(), is_v4()); }
  static Prefix its_network() { return Prefix::parse(is_v4() ? "192.0.2.9" : "2001:db8:1::/64").value(); }
};
INSTANTIATE_TEST_SUITE_P(Limits, EachKindOfFlow,
                         testing::Combine(testing::Values(kTcp, kUdp), testing::Bool()), [](const auto& one) {
                           return std::string(protocol_name(std::get<0>(one.param))) +
                                  (std::get<1>(one.param) ? "4" : "6");
                         });

TEST_P(EachKindOfFlow, ANoisyAddressGetsMostOfTheHostsTablesButNotTheLast) {
  Arcade arcade({}, 50'000, 1200);
  const std::vector<Flow> flows = arcade.open(4500, noisy());
  EXPECT_THAT(flows.size(), between(3 * 930, 3 * 1000));
  EXPECT_EQ(arcade.fabric.count(Counter::kRefusedLimited), 4500 - flows.size());
  EXPECT_EQ(arcade.open(100, many_clients(kUdp)).size(), 100);
  EXPECT_EQ(arcade.open(100, many_clients(kTcp, kChatPort)).size(), 100);
  EXPECT_EQ(arcade.stream(flows.front(), 10, 1s), 10);
  const TableStatus table = arcade.fabric.agent(4)->status().table;
  EXPECT_TRUE(table.is_crowded && !table.is_full);
  EXPECT_EQ(table.noisiest, its_network());
}

TEST_P(EachKindOfFlow, ANoisyAddressGetsMostOfTheHomesTablesButNotTheLast) {
  Arcade arcade({}, 6000, 50'000);
  EXPECT_THAT(arcade.open(7000, noisy()).size(), between(5000, 5050));
  EXPECT_EQ(arcade.open(100, many_clients(protocol())).size(), 100);
  EXPECT_EQ(arcade.fabric.forwarder(1).status().table.noisiest, its_network());
}

TEST_P(EachKindOfFlow, ANoisyAddressThatNeverRepliesDelaysNobodyAtTheGate) {
  Arcade arcade({}, 500'000, 1200);
  arcade.clients_reply = false;
  arcade.open(3000, noisy());
  arcade.clients_reply = true;
  EXPECT_EQ(arcade.open(100, many_clients(protocol())).size(), 100);
}

TEST(Limits, ANoisyAddressThatSendsOneDatagramAFlowDelaysNobodyAtTheIngress) {
  Arcade arcade({}, 6000, 50'000);
  arcade.clients_reply = false;
  arcade.open(8000, one_client(kUdp));
  arcade.clients_reply = true;
  EXPECT_EQ(arcade.open(100, many_clients(kUdp)).size(), 100);
}

// Its flows pass for repeaters, and it is in a familiar network.
TEST_P(EachKindOfFlow, ANoisyAddressThatRepeatsItselfLeavesPlacesAtTheIngress) {
  Arcade arcade({}, 24'000, 50'000);
  arcade.ingress = 1;
  ASSERT_EQ(arcade.open(1, noisy()).size(), 1);
  arcade.clients_reply = false;
  const auto make_noise = [&](int batches) {
    arcade.servers_answer = protocol() == kTcp;  // A datagram after an answer would confirm its flow.
    for (int batch = 0; batch < batches; ++batch) {
      const uint16_t first = arcade.next_port;
      for (int tries = 0; tries < 2; ++tries) {
        arcade.next_port = first;
        arcade.open(400, noisy());
      }
    }
  };
  make_noise(20);
  for (int round = 0; round < 3; ++round) {
    make_noise(1);
    arcade.servers_answer = true;
    std::vector<Flow> players;
    while (players.size() < 100) players.push_back(many_clients(protocol())(arcade.next_port++));
    for (int tries = 0; tries < 2; ++tries, arcade.run_for(1s)) {
      for (const Flow& flow : players) arcade.send(flow, tcp::kSyn);
    }
    for (const Flow& flow : players) ASSERT_TRUE(arcade.answered.contains(flow)) << round;
  }
}

TEST(Limits, ACarriersNatGoesOnInACrowdedTable) {
  Arcade arcade({}, 100'000, 6000);
  arcade.open(14'400, many_clients(kTcp));
  EXPECT_EQ(arcade.open(1200, one_client(kTcp)).size(), 1200);
  EXPECT_TRUE(arcade.fabric.agent(4)->status().table.is_crowded);
}

TEST(Limits, ManyAddressesMayFillATableAndItsStatusSaysSo) {
  Arcade arcade({}, 50'000, 320);
  EXPECT_FALSE(arcade.fabric.agent(4)->status().table.is_crowded);
  for (int batch = 0; batch < 120; ++batch) arcade.open(10, many_clients(kUdp));
  const TableStatus table = arcade.fabric.agent(4)->status().table;
  EXPECT_TRUE(table.is_full);
  EXPECT_FALSE(table.noisiest);
  EXPECT_EQ(arcade.fabric.count(Counter::kRefusedLimited), 0);
}

TEST_P(EachKindOfFlow, AnAddressHasSoManyFlowsAtEachHost) {
  Arcade arcade({.flows_per_address = 5});
  EXPECT_EQ(arcade.open(100, noisy()).size(), 15);
  arcade.fabric.crash_agent(4);
  arcade.block({});
  arcade.run_for(5s);
  EXPECT_EQ(arcade.open(100, noisy()).size(), 0);
  EXPECT_EQ(arcade.open(100, many_clients(protocol())).size(), 100);
  EXPECT_EQ(arcade.open(100, one_client(kTcp, true, kChatPort)).size(), 100);
}

TEST(Limits, AConnectionThatHasEndedOrNeverOpenedStopsCounting) {
  Arcade arcade({.flows_per_address = 5});
  for (const Flow& flow : arcade.open(100, one_client(kTcp))) arcade.send(flow, tcp::kRst | tcp::kAck);
  arcade.run_for(2s);
  arcade.clients_reply = false;
  EXPECT_EQ(arcade.open(100, one_client(kTcp)).size(), 15);
  arcade.run_for(6s);
  EXPECT_EQ(arcade.open(100, one_client(kTcp)).size(), 15);
}

TEST_P(EachKindOfFlow, AnAddressOpensSoManyFlowsASecondAtEachHost) {
  Arcade arcade({.new_flows_per_second = 20});
  EXPECT_THAT(arcade.open(4000, noisy()).size(), between(3 * 58, 3 * 61));
  EXPECT_EQ(arcade.open(500, many_clients(protocol())).size(), 500);
}

// An agent that wakes drops what has waited for it, and the ingress has sent each packet several times.
TEST(Limits, TheFabricsOwnRepeatsUseUpNobodysRate) {
  Arcade arcade({.new_flows_per_second = 1});
  arcade.fabric.paused = {4, 5, 6};
  arcade.clients_reply = false;
  arcade.open(100, many_clients(kUdp));
  arcade.run_for(250ms);
  arcade.fabric.paused.clear();
  arcade.run_for(2s);
  EXPECT_EQ(arcade.fabric.count(Counter::kRefusedLimited), 0);
  EXPECT_EQ(arcade.answered.size(), 100);
}

TEST(Limits, AServiceKeepsToItsShareOfTheHostsTables) {
  Arcade arcade({.table_share = 0.25}, 50'000, 1200);
  EXPECT_EQ(arcade.open(600, many_clients(kTcp, kChatPort)).size(), 600);
  EXPECT_EQ(arcade.open(1500, many_clients(kUdp)).size(), 3 * 300);
  EXPECT_EQ(arcade.open(600, many_clients(kTcp, kChatPort)).size(), 600);
}

TEST(Limits, AServiceKeepsToAboutItsShareOfTheHomesTables) {
  Arcade arcade({.table_share = 0.25}, 8000, 50'000);
  EXPECT_EQ(arcade.open(2000, many_clients(kTcp, kChatPort)).size(), 2000);
  EXPECT_THAT(arcade.open(4000, many_clients(kTcp)).size(), between(1900, 2300));
  EXPECT_EQ(arcade.open(600, many_clients(kTcp, kChatPort)).size(), 600);
}

TEST_P(EachKindOfFlow, OnlyAFlowThatSendsTooFastLosesPackets) {
  Arcade arcade({.packets_per_second = 50});
  const std::vector<Flow> flows = arcade.open(2, noisy());
  arcade.run_for(1s);
  const uint64_t relayed = arcade.fabric.count(Counter::kRelayed);
  EXPECT_EQ(arcade.stream(flows[0], 250, 5s), 250);
  EXPECT_THAT(arcade.stream(flows[1], 5000, 5s), between(299, 301));
  EXPECT_THAT(arcade.fabric.count(Counter::kDropLimited), between(4699, 4701));
  EXPECT_EQ(arcade.stream(arcade.open(1, one_client(kTcp, true, kChatPort)).at(0), 1000, 1s), 1000);

  EXPECT_THAT(arcade.ended, testing::IsEmpty());
  EXPECT_EQ(arcade.fabric.count(Counter::kRelayed), relayed);
  for (uint32_t id = 1; id <= 3; ++id) {
    EXPECT_THAT(arcade.fabric.forwarder(id).status().broken_paths, testing::IsEmpty());
    EXPECT_EQ(arcade.fabric.forwarder(id).status().hosts_accepting, 3);
  }
}

TEST_P(EachKindOfFlow, AMovedPlayerMeetsNoLimit) {
  Arcade arcade({.flows_per_address = 5, .new_flows_per_second = 5, .packets_per_second = 20});
  arcade.ingress = 1;
  std::vector<Flow> flows = arcade.open(100, noisy());
  std::erase_if(flows, [&](const Flow& flow) { return arcade.fabric.agent(4)->backend_of(flow); });
  ASSERT_EQ(flows.size(), 10);
  for (const Flow& flow : flows) EXPECT_LE(arcade.stream(flow, 100, 0s), 20);
  arcade.fabric.frozen = {1, 4};
  arcade.ingress = 2;
  for (const Flow& flow : flows) EXPECT_EQ(arcade.stream(flow, 20, 0s), 20);
}

TEST_P(EachKindOfFlow, ANewAgentCountsAnAddressBeforeItAdmitsMore) {
  Arcade arcade({.flows_per_address = 3});
  ASSERT_EQ(arcade.open(60, noisy()).size(), 9);
  for (int step = 0; step < 60; ++step) {
    arcade.send(noisy()(arcade.next_port++), tcp::kSyn);
    if (step % 10 == 9) {
      for (const uint32_t id : {4, 5, 6}) arcade.fabric.hand_over(id);
    }
    arcade.run_for(1ms);
  }
  arcade.run_for(500ms);
  EXPECT_EQ(arcade.answered.size(), 9);
}

TEST_P(EachKindOfFlow, ABlockRefusesNewConnectionsAndSilencesOpenOnes) {
  Arcade arcade;
  const Flow open = arcade.open(1, noisy()).at(0);
  arcade.block({{its_network(), "game", arcade.fabric.now + 10s}});
  EXPECT_EQ(arcade.stream(open, 300, 3s), 0);
  EXPECT_EQ(arcade.fabric.count(Counter::kDropBlocked), 300);
  EXPECT_EQ(arcade.open(30, noisy()).size(), 0);
  EXPECT_EQ(arcade.fabric.count(Counter::kRefusedBlocked), 30);
  EXPECT_EQ(arcade.open(30, many_clients(protocol())).size(), 30);
  EXPECT_EQ(arcade.open(30, one_client(kTcp, true, kChatPort)).size(), 30);
  arcade.run_for(7s);
  EXPECT_EQ(arcade.stream(open, 100, 1s), 100);
  EXPECT_FALSE(arcade.ended.contains(open));
}

// A client that sends every 17 s is looked up each time.
TEST(Blocks, AUdpFlowThatGoesOnSendingKeepsItsServerForItsIdleTimeAndThroughAMove) {
  for (const bool is_over : {false, true}) {
    for (const size_t datagrams : {100, 6}) {
      Arcade arcade;
      const Flow flow = arcade.open(1, one_client(kUdp)).at(0);
      arcade.block({{Prefix::everything(true)}});
      for (const uint32_t ingress : {1, 2, 3}) {
        arcade.ingress = ingress;
        EXPECT_EQ(arcade.stream(flow, datagrams, is_over ? 101s : 99s), 0);
      }
      arcade.block({});
      EXPECT_GE(arcade.stream(flow, 10, 1s), is_over ? 9 : 10);  // One may follow the ended flow's route.
      EXPECT_EQ(arcade.fabric.count(Counter::kOpened), is_over ? 2 : 1);
      EXPECT_EQ(arcade.fabric.count(Counter::kDropStray), 0);
      EXPECT_TRUE(is_over || arcade.ended.empty());
    }
  }
}

TEST(Blocks, AnIdleTcpConnectionHasItsFiveMinutesToo) {
  Arcade arcade;
  const Flow flow = arcade.open(1, one_client(kTcp)).at(0);
  arcade.run_for(110s);
  arcade.block({{Prefix::everything(true)}});
  arcade.run_for(299s);
  EXPECT_FALSE(arcade.ended.contains(flow));
  arcade.run_for(20s);
  EXPECT_TRUE(arcade.ended.contains(flow));
}

TEST(Blocks, AFloodFromABlockedNetworkDrawsFewAnswersAndNoVote) {
  Arcade arcade;
  arcade.block({{Prefix::everything(true)}});
  arcade.ingress = 1;
  for (uint16_t port = 1; port <= 50'000; ++port) {
    arcade.send(many_clients(kTcp)(port), tcp::kSyn);
    if (port % 50 == 0) arcade.run_for(1ms);
  }
  EXPECT_THAT(arcade.ended.size(), between(2000, 4000));
  EXPECT_EQ(arcade.fabric.count(Counter::kRoundStarted), 0);
  EXPECT_EQ(arcade.open(30, one_client(kTcp, false)).size(), 30);
}

}  // namespace
}  // namespace ff
