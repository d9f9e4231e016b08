// The services change while the nodes run, and each node reads of it in its own time.
#include <gmock/gmock.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

struct FieldChange {
  const char* name;
  void (*edit)(Service& game, Service& chat);
  bool harms_udp = false;
  bool harms_tcp = false;
  bool harms_claim = false;
  bool has_target = true;
};

std::ostream& operator<<(std::ostream& out, const FieldChange& change) { return out << change.name; }

class LiveServicesTest : public testing::TestWithParam<FieldChange> {
 protected:
  using Nodes = std::vector<uint32_t>;
  static constexpr uint16_t kNewPort = 150;
  static inline const Nodes kEveryNode{1, 2, 3, 4, 5, 6};

  LiveServices& of(uint32_t id) {
    return id <= 3 ? fabric_.forwarder(id).services() : fabric_.agent(id)->services();
  }

  std::vector<Service> with_ports(std::vector<PortRange> ports) const {
    std::vector<Service> services = first_;
    services.front().ports = std::move(ports);
    return services;
  }

  void read(const Nodes& nodes, const std::vector<Service>& services, const ServiceChange& change) {
    for (const uint32_t id : nodes) {
      of(id).set(services, change);
      of(id).note_network(change.version);
    }
    fabric_.run_for(300ms);
  }
  void propose(const Nodes& nodes, const std::vector<Service>& next,
               ProposalStep step = ProposalStep::kAsking) {
    read(nodes, first_, {EtcdRevision{10U + static_cast<unsigned>(step)}, true, next, step});
  }
  void apply(const Nodes& nodes, const std::vector<Service>& next) {
    read(nodes, next, {EtcdRevision{20}, true});
  }

  static Flow to_port(uint16_t port, Protocol protocol) {
    Flow flow = flow_from(1, protocol);
    flow.service.port = port;
    return flow;
  }

  bool opens(const Flow& flow) {
    if (!flow.is_tcp()) return delivers(1, flow);
    fabric_.to_servers.clear();
    fabric_.from_player(1, tcp_packet(flow, {.seq = 10, .flags = tcp::kSyn}));
    fabric_.run_for(100ms);
    if (fabric_.to_servers.empty()) return false;
    fabric_.answer_as_server(parse_packet(fabric_.to_servers.front().bytes, Direction::kToServer), 70);
    return delivers(1, flow);
  }

  bool delivers(uint32_t ingress, const Flow& flow) {
    const Owned request(5);
    fabric_.to_servers.clear();
    fabric_.from_player(ingress,
                        flow.is_tcp()
                            ? tcp_packet(flow, {.seq = 11, .ack = 71, .flags = tcp::kAck, .payload = request})
                            : udp_packet(flow));
    fabric_.run_for(100ms);
    return !fabric_.to_servers.empty();
  }

  bool was_ended(const Flow& flow) const {
    return std::ranges::any_of(fabric_.to_players, [&](const Owned& sent) {
      const Packet packet = parse_packet(sent, Direction::kToClient);
      return packet.flow == flow && (packet.has(tcp::kRst) || packet.is_port_unreachable());
    });
  }

  std::string objections() {
    std::string all;
    for (const uint32_t id : kEveryNode) all += of(id).objection();
    return all;
  }

  WiredFabric fabric_;
  const std::vector<Service> first_ = fabric_.settings.services;
  const std::vector<Service> wider_ = with_ports({{1, 100}, {kNewPort, kNewPort}});
  const std::vector<Service> narrower_ = with_ports({{8, 100}});
};

TEST_F(LiveServicesTest, AProposalWaitsForEveryLivingNodeAndItsNetwork) {
  propose({1, 2, 3, 4, 5}, wider_);
  EXPECT_FALSE(of(1).all_are_ready());
  of(6).set(first_, {EtcdRevision{10}, true, wider_});
  fabric_.run_for(1s);
  EXPECT_FALSE(of(1).all_are_ready());
  propose({6}, wider_);
  EXPECT_TRUE(of(1).all_are_ready());
  EXPECT_FALSE(opens(to_port(kNewPort, Protocol::kTcp)));
  EXPECT_TRUE(was_ended(to_port(kNewPort, Protocol::kTcp)));
}

TEST_F(LiveServicesTest, ADarkSiteHoldsUpOnlyWhatCouldEndItsConnections) {
  fabric_.frozen = {3, 6};
  propose({1, 2, 4, 5}, wider_);
  EXPECT_FALSE(of(1).all_are_ready());
  fabric_.run_for(2s);
  EXPECT_TRUE(of(1).all_are_ready());
  propose({1, 2, 4, 5}, narrower_, ProposalStep::kClosing);
  EXPECT_FALSE(of(1).all_are_ready());
  EXPECT_THAT(objections(), testing::HasSubstr("a site is dark"));
}

TEST_F(LiveServicesTest, ASiteThatGoesDarkDuringAProposalHoldsItUp) {
  fabric_.frozen = {3, 6};
  propose({1, 2, 4, 5}, narrower_, ProposalStep::kClosing);
  for (int step = 0; step < 300; ++step) {
    fabric_.run_for(10ms);
    ASSERT_FALSE(of(1).all_are_ready());
  }
  EXPECT_THAT(objections(), testing::HasSubstr("a site is dark"));
}

TEST_F(LiveServicesTest, ADeadHostHoldsUpAProposalUntilItsGraceIsOver) {
  std::vector<Service> patient = wider_;
  patient[0].grace = 5s;
  apply(kEveryNode, patient);
  fabric_.frozen = {6};
  read({1, 2, 3, 4, 5}, patient, {EtcdRevision{30}, true, narrower_, ProposalStep::kClosing});
  for (int step = 0; step < 500; ++step) {
    fabric_.run_for(10ms);
    ASSERT_FALSE(of(1).all_are_ready());
  }
  EXPECT_THAT(objections(), testing::HasSubstr("still be waiting"));
  fabric_.run_for(2s);
  EXPECT_TRUE(of(1).all_are_ready());
}

TEST_F(LiveServicesTest, AHostThatKnowsOnlyTheProposalAdmitsItsConnections) {
  propose(kEveryNode, wider_);
  apply({1, 2}, wider_);
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    const Flow flow = to_port(kNewPort, protocol);
    EXPECT_TRUE(opens(flow));
    fabric_.run_for(3s);
    EXPECT_TRUE(delivers(3, flow));
    EXPECT_FALSE(was_ended(flow));
  }
}

TEST_F(LiveServicesTest, AForwarderThatHasReadNothingCarriesTheNewPortsConnections) {
  apply({1, 2, 4, 5, 6}, wider_);
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    const Flow flow = to_port(kNewPort, protocol);
    ASSERT_TRUE(opens(flow));
    EXPECT_TRUE(delivers(3, flow));
    EXPECT_FALSE(was_ended(flow));
    const Flow of_no_service = to_port(kNewPort + 1, protocol);
    EXPECT_FALSE(delivers(3, of_no_service));
    fabric_.run_for(1900ms);
    EXPECT_TRUE(was_ended(of_no_service));
  }
}

TEST_F(LiveServicesTest, AHostObjectsToTheEndOfALiveConnection) {
  const Flow flow = to_port(7, Protocol::kTcp);
  ASSERT_TRUE(opens(flow));
  ASSERT_TRUE(opens(to_port(8, Protocol::kTcp)));
  propose(kEveryNode, narrower_);
  EXPECT_EQ(objections(), "live connections that would end: 1");
  EXPECT_FALSE(of(1).all_are_ready());
  EXPECT_TRUE(delivers(2, flow));
  EXPECT_TRUE(opens(to_port(7, Protocol::kUdp)));
}

TEST_F(LiveServicesTest, NoConnectionSlipsInBetweenTheCountAndTheChange) {
  propose(kEveryNode, narrower_);
  ASSERT_TRUE(of(1).all_are_ready());
  ASSERT_TRUE(opens(to_port(7, Protocol::kUdp)));
  propose(kEveryNode, narrower_, ProposalStep::kClosing);
  EXPECT_EQ(objections(), "live connections that would end: 1");
  EXPECT_FALSE(opens(to_port(7, Protocol::kTcp)));
  EXPECT_TRUE(opens(to_port(8, Protocol::kTcp)));
}

TEST_F(LiveServicesTest, AForcedRemovalEndsOnlyItsOwnConnections) {
  const std::array flows{to_port(7, Protocol::kTcp), to_port(7, Protocol::kUdp), to_port(8, Protocol::kTcp),
                         to_port(8, Protocol::kUdp)};
  for (const Flow& flow : flows) ASSERT_TRUE(opens(flow));
  fabric_.run_for(5s);
  propose(kEveryNode, narrower_, ProposalStep::kForcing);
  ASSERT_TRUE(of(1).all_are_ready());
  fabric_.run_for(3s);
  apply(kEveryNode, narrower_);
  fabric_.run_for(1700ms);
  for (const Flow& flow : flows) EXPECT_EQ(was_ended(flow), flow.service.port == 7);
  EXPECT_FALSE(delivers(1, flows[1]));
  EXPECT_TRUE(delivers(1, flows[3]));
}

void move_port(Service& game, Service& chat) {
  chat.protocols = game.protocols;
  chat.ports = {{7, 7}};
  game.ports = {{8, 100}};
}

class EachFieldOfAService : public LiveServicesTest {
 protected:
  EachFieldOfAService() { GetParam().edit(next_[0], next_[1]); }

  void serve(const std::vector<uint16_t>& claimed) {
    LocalBackend backend{.claimed_ports = claimed};
    if (GetParam().has_target) backend.targets = {{IpAddress::v4(1), 1}};
    for (const uint32_t id : {4, 5, 6}) fabric_.agent(id)->set_backends({backend, {.service = 1}});
  }

  std::vector<Service> next_ = first_;
  const Flow tcp_ = to_port(7, Protocol::kTcp);
  const Flow udp_ = to_port(7, Protocol::kUdp);
};

TEST_P(EachFieldOfAService, HarmsNoFlowUnlessAHostHasObjected) {
  serve({});
  ASSERT_TRUE(opens(tcp_) && opens(udp_));
  propose(kEveryNode, next_);
  EXPECT_EQ(of(1).all_are_ready(), !GetParam().harms_udp);
  propose(kEveryNode, next_, ProposalStep::kClosing);
  Flow newcomer = udp_;
  ++newcomer.client.port;
  EXPECT_EQ(opens(newcomer), !GetParam().harms_udp);
  propose(kEveryNode, next_, ProposalStep::kForcing);
  ASSERT_TRUE(delivers(1, tcp_) && delivers(1, udp_));
  for (const uint32_t id : kEveryNode) of(id).set(next_, {EtcdRevision{20}, true});
  EXPECT_EQ(delivers(1, udp_), !GetParam().harms_udp);
  fabric_.run_for(3s);
  EXPECT_EQ(was_ended(udp_), GetParam().harms_udp);
  EXPECT_EQ(was_ended(tcp_), GetParam().harms_tcp);
}

TEST_P(EachFieldOfAService, HarmsNoClaimUnlessItsHostHasObjected) {
  serve({7});
  propose(kEveryNode, next_);
  EXPECT_EQ(of(1).all_are_ready(), !GetParam().harms_claim);
  EXPECT_EQ(closes_claims_on(first_, {.proposed = next_, .step = ProposalStep::kClosing}, {0, 7}),
            GetParam().harms_claim);
}

TEST_P(EachFieldOfAService, LiftsNoBlockUnlessTheCommandHasObjected) {
  serve({});
  ASSERT_TRUE(opens(tcp_));
  const Blocks blocks{{Prefix::everything(true), "game"}};
  auto membership = std::make_shared<Membership>(*fabric_.membership());
  membership->blocks = std::make_shared<Blocks>(blocks);
  for (const uint32_t id : {4, 5, 6}) fabric_.agent(id)->on_membership(membership, fabric_.now);
  apply(kEveryNode, next_);
  fabric_.run_for(3s);
  EXPECT_EQ(!was_ended(tcp_) && delivers(1, tcp_),
            ServiceHarms(first_, next_).to_block(blocks[0], blocks).has_value());
}

constexpr std::array kFieldChanges = std::to_array<FieldChange>({
    {"Name", [](Service& game, Service&) { game.former_names = {std::exchange(game.name, "arena")}; }},
    {"UnusedAddress", [](Service& game, Service&) { game.addresses.pop_back(); }},
    {"Address", [](Service& game, Service&) { game.addresses = {game.addresses[1]}; }, true, true},
    {"Protocol", [](Service& game, Service&) { game.protocols = {Protocol::kTcp}; }, true},
    {"UnusedPort", [](Service& game, Service&) { game.ports = {{1, 99}}; }},
    {"Port", [](Service& game, Service&) { game.ports = {{8, 100}}; }, true, true, true},
    {"MovedPort", move_port, true, false, true},
    {"MovedPortWithNoTarget", move_port, false, false, true, false},
    {"Goodbye", [](Service& game, Service&) { game.udp_goodbye = {1}; }},
    {"Grace", [](Service& game, Service&) { game.grace = 9s; }},
    {"Timeout", [](Service& game, Service&) { game.udp_timeout = 10s; }},
    {"Placement", [](Service& game, Service&) { game.placement = Placement::kClaimed; }},
    {"Affinity", [](Service& game, Service&) { game.affinity = Affinity::kAddress; }},
    {"Limits", [](Service& game, Service&) { game.limits.flows_per_address = 1; }},
    {"WholeId", [](Service& game, Service&) { game.id_place = {0, 8}; }},
    {"ShortId", [](Service& game, Service&) { game.id_place = {0, 4}; }, true},
});

INSTANTIATE_TEST_SUITE_P(Changed, EachFieldOfAService, testing::ValuesIn(kFieldChanges),
                         testing::PrintToStringParamName());

TEST_F(LiveServicesTest, ACopyThatMayBeOutOfDateEndsNothing) {
  const Flow flow = to_port(7, Protocol::kTcp);
  ASSERT_TRUE(opens(flow));
  fabric_.settings.services = narrower_;
  fabric_.settings.service_change.is_applied = true;
  for (const uint32_t id : {4, 5, 6}) fabric_.crash_agent(id);
  fabric_.run_for(4s);
  EXPECT_TRUE(delivers(2, flow));
  EXPECT_FALSE(was_ended(flow));
}

TEST_F(LiveServicesTest, AProposalBringsNoEarlierTimeoutBack) {
  read({1}, first_, {.version = EtcdRevision{20}, .is_applied = true, .former_udp_timeout = 2s});
  EXPECT_TRUE(of(1).may_have_older_sessions());
  fabric_.run_for(3s + kLinger + kMargin);
  read({1}, first_,
       {.version = EtcdRevision{21}, .is_applied = true, .proposed = narrower_, .former_udp_timeout = 2s});
  EXPECT_FALSE(of(1).may_have_older_sessions());
}

TEST_F(LiveServicesTest, AShorterTimeoutWaitsForHostsThatMayHaveMissedIt) {
  read({1}, first_, {.version = EtcdRevision{20}, .is_applied = true, .former_udp_timeout = 2s});
  fabric_.run_for(2s + kLinger);
  EXPECT_FALSE(of(1).timeouts_are_agreed());
  fabric_.run_for(kMargin);
  EXPECT_TRUE(of(1).timeouts_are_agreed());
}

}  // namespace
}  // namespace ff
