// A host whose network drops its replies closes, and no other host does.
#include <gtest/gtest.h>

#include <random>

#include "tests/fabric/wired_fabric.h"
#include "wire/reply_probe.h"

namespace ff {
namespace {

constexpr uint32_t kTested = 6;
constexpr uint32_t kItsForwarder = 3;

struct Outgoing {
  uint32_t from = 0;
  uint32_t to = 0;  // A forwarder, or 0 for a player.
  bool is_from_anycast = false;
  uint16_t port = 0;
  IpAddress source;
};

class ReplyTestTest : public testing::Test {
 protected:
  ReplyTestTest() {
    fabric_.way_out = [this](uint32_t from, Bytes bytes) {
      const Packet packet = parse_packet(bytes, Direction::kToClient);
      const uint32_t to = ReplyProbe::read(packet.payload) ? packet.flow.client.port : 0;
      const Outgoing way{from, to, is_service_address(fabric_.settings.services, packet.flow.service.address),
                         packet.flow.service.port, packet.flow.service.address};
      if (drops_(way)) return;
      if (to == 0) return void(fabric_.to_players.emplace_back(bytes.begin(), bytes.end()));
      ++probes_;
      Owned datagram(packet.payload.begin(), packet.payload.end());
      ReplyProbe::note_sender(datagram,
                              from == masquerades_ ? IpAddress::v4(1) : packet.flow.service.address);
      fabric_.tapped.push_back({to, datagram, fabric_.now});
    };
    fabric_.settings.tests_replies = true;
    fabric_.crash_agent(kTested);
    for (const uint32_t other : {4, 5}) fabric_.agent(other)->set_backends({{.accepting = false}});
    fabric_.run_for(2s);
  }

  static bool checks_the_host(const Outgoing& way) { return way.from == kTested && way.is_from_anycast; }
  static bool filters_its_probes(const Outgoing& way) { return checks_the_host(way) && way.to != 0; }

  bool has_fault() { return !fabric_.agent(kTested)->status().fault.empty(); }
  bool faults_within(Duration span, const std::function<void()>& each_step = [] {}) {
    for (const Time end = fabric_.now + span; fabric_.now < end && !has_fault(); fabric_.run_for(10ms))
      each_step();
    return has_fault();
  }

  void from_client(const Owned& packet) {
    fabric_.from_player(1, packet);
    fabric_.run_for(60ms);
  }
  Flow open(uint16_t port, Protocol protocol) {
    const Flow flow = flow_from(port, protocol);
    const Owned first = flow.is_tcp() ? tcp_packet(flow, {.seq = 100, .flags = tcp::kSyn}) : udp_packet(flow);
    from_client(first);
    fabric_.answer_as_server(parse_packet(first, Direction::kToServer), 500);
    if (flow.is_tcp()) from_client(tcp_packet(flow, {.seq = 101, .ack = 501, .flags = tcp::kAck}));
    EXPECT_TRUE(fabric_.agent(kTested)->backend_of(flow));
    return flow;
  }
  void from_server(const Flow& flow, const Segment& segment) {
    Owned packet(kMaxHeaderBytes + segment.payload.size());
    packet.resize(build_tcp(packet, flow, Direction::kToClient, segment).size());
    fabric_.from_server(flow, packet);
  }
  bool was_ended(const Flow& flow) const {
    return std::ranges::any_of(fabric_.to_players, [&](const Owned& bytes) {
      const Packet packet = parse_packet(bytes, Direction::kToClient);
      return packet.flow == flow && (packet.has(tcp::kRst) || packet.is_port_unreachable());
    });
  }

  WiredFabric fabric_;
  std::function<bool(const Outgoing&)> drops_ = [](const Outgoing&) { return false; };
  uint32_t masquerades_ = 0;
  size_t probes_ = 0;
  const Owned move_ = Owned(4);
};

TEST_F(ReplyTestTest, ASoundHostSendsOneProbeASecond) {
  probes_ = 0;
  EXPECT_FALSE(faults_within(20s));
  EXPECT_NEAR(static_cast<double>(probes_), 20, 1);
  EXPECT_FALSE(fabric_.agent(kTested)->replies_seem_lost());
}

TEST_F(ReplyTestTest, ASourceCheckIsAFaultForAsLongAsItLasts) {
  drops_ = checks_the_host;
  EXPECT_TRUE(faults_within(2500ms));
  EXPECT_NE(fabric_.agent(kTested)->status().fault.find("198.51.100.1"), std::string::npos);
  for (int second = 0; second < 30; ++second) {
    if (second == 15) fabric_.hand_over(kTested);
    ASSERT_TRUE(has_fault()) << second;
    fabric_.run_for(1s);
  }
  drops_ = [](const Outgoing&) { return false; };
  fabric_.run_for(300ms);
  EXPECT_FALSE(has_fault());
}

TEST_F(ReplyTestTest, SoIsOneOfTheWholeSite) {
  drops_ = [](const Outgoing& way) {
    return way.is_from_anycast && (way.from == kTested || way.from == kItsForwarder);
  };
  EXPECT_TRUE(faults_within(2500ms));
}

TEST_F(ReplyTestTest, OneListenerIsEnoughToFindIt) {
  fabric_.frozen = {1, 4};
  drops_ = checks_the_host;
  EXPECT_TRUE(faults_within(3s));
}

TEST_F(ReplyTestTest, ForwardersThatFilterTheAnycastSourceCloseNobody) {
  for (const std::set<uint32_t>& strict : {std::set<uint32_t>{1}, {2}, {1, 2}, {1, 2, 3}}) {
    drops_ = [&](const Outgoing& way) { return way.is_from_anycast && strict.contains(way.to); };
    EXPECT_FALSE(faults_within(15s));
    EXPECT_FALSE(fabric_.agent(kTested)->replies_seem_lost());
  }
}

TEST_F(ReplyTestTest, NotEvenIfItsNeighbourGetsPastThemByMasquerading) {
  masquerades_ = kItsForwarder;
  drops_ = [&](const Outgoing& way) { return way.is_from_anycast && way.from != masquerades_; };
  EXPECT_FALSE(faults_within(15s));
}

TEST_F(ReplyTestTest, NorDoesAFilterBetweenItsSiteAndTheOthers) {
  drops_ = [](const Outgoing& way) {
    return way.is_from_anycast &&
           (way.from == kTested || way.from == kItsForwarder || way.to == kItsForwarder);
  };
  EXPECT_FALSE(faults_within(15s));
}

TEST_F(ReplyTestTest, NorDoesTheLossOfAnySite) {
  for (const uint32_t forwarder : {1, 2}) {
    fabric_.frozen = {forwarder, forwarder + 3};
    EXPECT_FALSE(faults_within(5s));
    fabric_.frozen = {};
    EXPECT_FALSE(faults_within(2s));
  }
}

TEST_F(ReplyTestTest, NorDoesACutOfTheHostAloneButItHasItsGatewayChecked) {
  drops_ = [](const Outgoing& way) { return way.from == kTested; };
  bool has_seemed_lost = false;
  EXPECT_FALSE(faults_within(15s, [&] { has_seemed_lost |= fabric_.agent(kTested)->replies_seem_lost(); }));
  EXPECT_TRUE(has_seemed_lost);
}

TEST_F(ReplyTestTest, NorDoesLossAtAnyRate) {
  std::minstd_rand dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp,bugprone-random-generator-seed)
  for (const unsigned percent : {30, 60, 90}) {
    drops_ = [&](const Outgoing& way) { return way.from == kTested && dice() % 100 < percent; };
    EXPECT_FALSE(faults_within(60s)) << percent;
  }
}

TEST_F(ReplyTestTest, NorDoesACheckOfUnderASecond) {
  for (int round = 0; round < 20; ++round) {
    drops_ = checks_the_host;
    EXPECT_FALSE(faults_within(990ms));
    drops_ = [](const Outgoing&) { return false; };
    EXPECT_FALSE(faults_within(1s + round * 50ms));
  }
}

TEST_F(ReplyTestTest, AClientThatHearsTheHostOverrulesTheProbes) {
  const Flow flow = open(1000, Protocol::kTcp);
  drops_ = filters_its_probes;
  uint32_t next = 501;
  EXPECT_FALSE(faults_within(70s, [&] {
    from_server(flow, {.seq = next, .ack = 101, .flags = tcp::kAck, .payload = move_});
    next += 4;
    from_client(tcp_packet(flow, {.seq = 101, .ack = next, .flags = tcp::kAck}));
  }));
}

TEST_F(ReplyTestTest, OnlyPlayersWhoseRepliesMustBeLostAreEnded) {
  const Flow old_udp = open(1000, Protocol::kUdp);
  const Flow quiet_tcp = open(1001, Protocol::kTcp);
  const Flow busy_tcp = open(1002, Protocol::kTcp);
  fabric_.run_for(3s);
  drops_ = checks_the_host;
  const Flow new_udp = open(1003, Protocol::kUdp);
  from_server(busy_tcp, {.seq = 501, .ack = 101, .flags = tcp::kAck, .payload = move_});
  fabric_.run_for(4s);
  EXPECT_TRUE(was_ended(new_udp));
  EXPECT_TRUE(was_ended(busy_tcp));
  EXPECT_FALSE(was_ended(old_udp));
  EXPECT_FALSE(was_ended(quiet_tcp));

  // A client that resends what its server has acknowledged shows that it is not only the probes.
  const Owned bytes = tcp_packet(quiet_tcp, {.seq = 101, .ack = 501, .flags = tcp::kAck, .payload = move_});
  from_client(bytes);
  from_server(quiet_tcp, {.seq = 501, .ack = 105, .flags = tcp::kAck});
  from_client(bytes);
  fabric_.run_for(1500ms);
  EXPECT_TRUE(was_ended(old_udp));
  EXPECT_TRUE(was_ended(quiet_tcp));
}

TEST_F(ReplyTestTest, APlayerWhoComesAsACheckBeginsIsRefusedInTime) {
  for (const size_t before = probes_; probes_ == before;) fabric_.run_for(10ms);
  drops_ = checks_the_host;
  const Time deadline = fabric_.now + 1900ms;
  const Flow flow = open(1000, Protocol::kUdp);
  fabric_.run_for(deadline - fabric_.now);
  EXPECT_TRUE(was_ended(flow));
}

TEST_F(ReplyTestTest, AFilteredAddressesPlayersGoToOtherHostsAmongTheMostServices) {
  std::vector<Service>& services = fabric_.settings.services;
  services.front().addresses.push_back(IpAddress::v4(0xc6336463));
  while (services.size() < kMaxServices) services.push_back({.name = std::to_string(services.size())});
  for (uint32_t site = 1; site <= 3; ++site) {
    fabric_.hand_over(site);
    fabric_.crash_agent(3 + site);
  }
  const IpAddress filtered = flow_from(1, Protocol::kUdp).service.address;
  drops_ = [&](const Outgoing& way) { return way.from == kTested && way.source == filtered; };
  ASSERT_TRUE(faults_within(5s));
  fabric_.run_for(1s);
  ASSERT_EQ(fabric_.forwarder(1).status().hosts_accepting, 3U);
  for (uint16_t port = 1000; port < 1030; ++port) from_client(udp_packet(flow_from(port, Protocol::kUdp)));
  EXPECT_EQ(fabric_.holds(4) + fabric_.holds(5), 30U);
}

TEST_F(ReplyTestTest, AnotherServicesFilterLeavesThisOneOpen) {
  fabric_.agent(kTested)->set_backends({{}, {.service = 1}});
  drops_ = [](const Outgoing& way) { return checks_the_host(way) && way.port >= 200; };
  ASSERT_TRUE(faults_within(3s));
  fabric_.run_for(1s);
  const Flow flow = open(1000, Protocol::kUdp);
  fabric_.run_for(3s);
  EXPECT_TRUE(has_fault());
  EXPECT_FALSE(was_ended(flow));
}

}  // namespace
}  // namespace ff
