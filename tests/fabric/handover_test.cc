// Planned restarts and a change of key, under traffic.
#include <gtest/gtest.h>

#include "packet/fragment.h"
#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"
#include "wire/archive.h"

namespace ff {
namespace {

void expect_no_trouble(const WiredFabric& fabric) {
  for (const char* family :
       {"dropped_packets", "dropped_datagrams", "refused_connections", "reset_connections", "probes"}) {
    EXPECT_EQ(fabric.count(family), 0) << family;
  }
  EXPECT_TRUE(fabric.to_players.empty());
}

// Each millisecond a TCP and a UDP connection open, so every stage of an opening is always under way. Each
// UDP flow sends again through another site. Returns when each packet reached its server.
std::multimap<Owned, Time> play(WiredFabric& fabric, const std::function<void(uint16_t)>& each_ms) {
  constexpr uint16_t kSteps = 400;
  constexpr uint16_t kSendAgainAfter = 40;
  for (uint16_t step = 1; step <= kSteps; ++step) {
    const uint32_t ingress = 1 + step % 3;
    fabric.from_player(ingress,
                       tcp_packet(flow_from(step, Protocol::kTcp), {.seq = step, .flags = tcp::kSyn}));
    fabric.from_player(ingress, udp_packet(flow_from(step, Protocol::kUdp, false)));
    if (step > kSendAgainAfter) {
      fabric.from_player(ingress, udp_packet(flow_from(step - kSendAgainAfter, Protocol::kUdp, false), 9));
    }
    each_ms(step);
    fabric.run_for(1ms);
    if (step > kSendAgainAfter) {  // So that the SYNs do not look like a flood.
      const uint16_t earlier = step - kSendAgainAfter;
      fabric.from_player(1 + earlier % 3, tcp_packet(flow_from(earlier, Protocol::kTcp),
                                                     {.seq = earlier + 1U, .flags = tcp::kRst}));
    }
  }
  fabric.run_for(1s);
  std::multimap<Owned, Time> arrivals;
  for (const WiredFabric::Sent& sent : fabric.to_servers) {
    if (!parse_packet(sent.bytes, Direction::kToServer).has(tcp::kRst)) arrivals.emplace(sent.bytes, sent.at);
  }
  EXPECT_EQ(arrivals.size(), 3 * kSteps - kSendAgainAfter);
  return arrivals;
}

void expect_same_arrivals(const std::function<void(WiredFabric&, uint16_t)>& disturb) {
  WiredFabric calm;
  WiredFabric disturbed;
  const auto usual = play(calm, [](uint16_t) {});
  const auto arrivals = play(disturbed, [&](uint16_t step) { disturb(disturbed, step); });
  for (const auto& [packet, at] : usual) {
    ASSERT_EQ(arrivals.count(packet), 1);
    EXPECT_LE(arrivals.find(packet)->second, at);
  }
  expect_no_trouble(disturbed);
  EXPECT_EQ(disturbed.count("transfers"), calm.count("transfers"));
}

TEST(Handover, NoPacketIsLostRepeatedOrDelayed) {
  expect_same_arrivals([](WiredFabric& fabric, uint16_t step) {
    if (step % 7 == 0) fabric.hand_over(1 + step / 7 % WiredFabric::kNodes);
  });
}

TEST(KeyRotation, NoPacketIsLostRepeatedOrDelayed) {
  const ClusterKey old_key{1};
  const ClusterKey new_key{2};
  const std::vector<std::vector<ClusterKey>> stages{{old_key, new_key}, {new_key, old_key}, {new_key}};
  expect_same_arrivals([&](WiredFabric& fabric, uint16_t step) {
    const uint32_t turn = step / 20;
    if (step % 20 == 10 && turn < stages.size() * WiredFabric::kNodes) {
      fabric.set_keys(1 + turn % WiredFabric::kNodes, stages[turn / WiredFabric::kNodes]);
    }
  });
}

TEST(Handover, VotesThatChangeBetweenSlicesAreCarried) {
  WiredFabric fabric(1'000'000);  // The flows are never confirmed.
  uint16_t opened = 0;
  const auto open = [&](int flows) {
    for (; flows > 0; --flows) fabric.from_player(2, udp_packet(flow_from(++opened, Protocol::kUdp)));
    fabric.run_for(50ms);
  };
  while (opened < 30'000) open(1000);
  ASSERT_GT(fabric.hand_over(1, [&] { open(1000); }), 3);

  EXPECT_EQ(fabric.forwarder(1).status().votes, opened);
  for (uint16_t port = 1; port <= opened; ++port) {
    const std::vector<VoteStatus> votes = fabric.forwarder(1).votes(flow_from(port, Protocol::kUdp));
    ASSERT_EQ(votes.size(), 1);
    ASSERT_TRUE(votes[0].routed);
    ASSERT_EQ(votes[0].host, fabric.forwarder(2).votes(flow_from(port, Protocol::kUdp)).at(0).host);
  }
}

TEST(Handover, ABackstopStillRefusesTheClientOfAnIngressThatFails) {
  WiredFabric fabric;
  const msg::Owed owed{.flow = flow_from(1, Protocol::kTcp), .isn = 7, .within_ms = 500};
  fabric.deliver(5, seal(fabric.settings.keys.cluster.front(), 1, 5, owed));
  fabric.hand_over(5);
  fabric.frozen = {1};
  fabric.run_for(600ms);
  ASSERT_EQ(fabric.to_players.size(), 1);
  EXPECT_EQ(parse_packet(fabric.to_players[0], Direction::kToClient).ack, owed.isn + 1);
}

TEST(Handover, ABackstopStillResetsTheClientOfAnIngressThatFails) {
  WiredFabric fabric;
  fabric.frozen = {6};
  fabric.run_for(400ms);
  const msg::Brief brief{flow_from(1, Protocol::kTcp), {NodeId{6}, HoldId{1}}, 7};
  fabric.deliver(2, seal(fabric.settings.keys.cluster.front(), 1, 2, brief));
  fabric.hand_over(2);
  fabric.frozen = {1, 6};
  fabric.run_for(1500ms);
  ASSERT_FALSE(fabric.to_players.empty());
  const Packet reset = parse_packet(fabric.to_players[0], Direction::kToClient);
  EXPECT_TRUE(reset.has(tcp::kRst));
  EXPECT_EQ(reset.seq, brief.ack);
}

TEST(Handover, ASynThatTheHostIgnoresTwiceIsStillRefusedInTime) {
  WiredFabric fabric;
  const Owned syn = tcp_packet(flow_from(1, Protocol::kTcp), {.seq = 7, .flags = tcp::kSyn});
  fabric.from_player(1, syn);
  fabric.run_for(500ms);
  for (const uint32_t host : {4, 5, 6}) fabric.hand_over(host);
  fabric.run_for(500ms);
  fabric.from_player(1, syn);
  fabric.run_for(900ms);
  EXPECT_EQ(fabric.count(Counter::kRefusedUnanswered), 1);
}

TEST(Handover, ADatagramWhoseFragmentsComeOnBothSidesOfItArrivesOnce) {
  for (const Duration gap : {5ms, 20ms, 100ms}) {
    WiredFabric fabric;
    std::vector<Owned> pieces;
    for_each_fragment(udp_packet(flow_from(1, Protocol::kUdp), 2000), 1,
                      [&](Bytes piece) { pieces.emplace_back(piece.begin(), piece.end()); });
    ASSERT_EQ(pieces.size(), 2);
    for (const Owned& piece : pieces) {
      fabric.from_player(1, piece);
      fabric.run_for(gap);
      for (uint32_t id = 1; id <= fuzzing::kSites; ++id) fabric.hand_over(id);
    }
    fabric.run_for(1s);
    EXPECT_EQ(fabric.to_servers.size(), 1) << gap / 1ms << " ms apart";
  }
}

// Each TCP client answers the homes' probes through every site, so that all of them reset it.
TEST(Handover, ADeadHostsClientsAreCountedOnceAndRemembered) {
  WiredFabric fabric;
  for (uint16_t port = 1; port <= 30; ++port) {
    fabric.from_player(1, tcp_packet(flow_from(port, Protocol::kTcp), {.seq = 10, .flags = tcp::kSyn}));
    fabric.from_player(1, udp_packet(flow_from(port, Protocol::kUdp)));
  }
  fabric.run_for(100ms);
  for (const WiredFabric::Sent& sent : std::exchange(fabric.to_servers, {}))
    fabric.answer_as_server(parse_packet(sent.bytes, Direction::kToServer), 70);
  const auto acknowledge_for = [&](Duration span) {
    for (const Time end = fabric.now + span; fabric.now < end; fabric.run_for(100ms)) {
      for (uint16_t port = 1; port <= 30; ++port) {
        for (uint32_t id = 1; id <= fuzzing::kSites; ++id)
          fabric.from_player(
              id, tcp_packet(flow_from(port, Protocol::kTcp), {.seq = 11, .ack = 71, .flags = tcp::kAck}));
      }
    }
  };
  acknowledge_for(500ms);
  const size_t lost = fabric.holds(4);
  ASSERT_GT(lost, 5);
  fabric.frozen = {4};
  acknowledge_for(2s);
  fabric.run_for(6s);
  EXPECT_EQ(fabric.count("reset_connections"), lost);

  for (uint32_t id = 1; id <= fuzzing::kSites; ++id) {
    const size_t remembered = fabric.forwarder(id).resets().entries().size();
    Archive abandoned;
    fabric.forwarder(id).save_slice(abandoned, Revision::kNone);
    fabric.forwarder(id).abandon_handover();
    fabric.hand_over(id);
    EXPECT_GT(remembered, 0);
    EXPECT_EQ(fabric.forwarder(id).resets().entries().size(), remembered);
  }
  fabric.run_for(4s);
  EXPECT_EQ(fabric.count("reset_connections"), lost);
}

// No connection is in the kernel here.
TEST(Handover, OnlyAnAgentThatWasAwayAsksWhetherItsServersStillHaveTheirSockets) {
  WiredFabric fabric;
  const Flow flow = flow_from(1, Protocol::kTcp);
  const Owned request(5);
  fabric.from_player(1, tcp_packet(flow, {.seq = 10, .flags = tcp::kSyn}));
  fabric.run_for(100ms);
  fabric.answer_as_server(parse_packet(fabric.to_servers.at(0).bytes, Direction::kToServer), 70);
  fabric.from_player(1, tcp_packet(flow, {.seq = 11, .ack = 71, .flags = tcp::kAck, .payload = request}));
  fabric.run_for(100ms);
  std::array<uint8_t, kMaxHeaderBytes> room{};
  const Bytes ack = build_tcp(room, flow, Direction::kToClient, {.seq = 71, .ack = 16, .flags = tcp::kAck});
  fabric.from_server(flow, {ack.begin(), ack.end()});
  fabric.to_servers.clear();

  for (const uint32_t id : {4, 5, 6}) fabric.hand_over(id);
  fabric.run_for(2s);
  EXPECT_TRUE(fabric.to_servers.empty());
  for (const uint32_t id : {4, 5, 6}) fabric.crash_agent(id);
  fabric.run_for(500ms);
  ASSERT_EQ(fabric.to_servers.size(), 1);
  EXPECT_EQ(fabric.to_servers[0].bytes, tcp_packet(flow, {.seq = 15, .ack = 71, .flags = tcp::kAck}));
}

// Its server has sent five bytes, which the client has not acknowledged.
class OldReset : public testing::Test {
 protected:
  OldReset() {
    fabric.from_player(1, tcp_packet(flow, {.seq = 10, .flags = tcp::kSyn}));
    fabric.run_for(100ms);
    fabric.answer_as_server(parse_packet(fabric.to_servers.at(0).bytes, Direction::kToServer), 70);
    const Owned bytes(5);
    fabric.from_player(1, tcp_packet(flow, {.seq = 11, .ack = 71, .flags = tcp::kAck, .payload = bytes}));
    fabric.run_for(100ms);
    from_server({.seq = 71, .ack = 16, .flags = tcp::kAck, .payload = bytes});
  }

  void from_server(const Segment& segment) {
    std::array<uint8_t, kMaxHeaderBytes + 5> room{};
    const Bytes packet = build_tcp(room, flow, Direction::kToClient, segment);
    fabric.from_server(flow, {packet.begin(), packet.end()});
  }
  void restart_and_answer_with_reset() {
    fabric.to_servers.clear();
    for (const uint32_t id : {4, 5, 6}) fabric.crash_agent(id);
    for (int step = 0; step < 100 && fabric.to_servers.empty(); ++step) fabric.run_for(10ms);
    fabric.to_players.clear();
    const Packet question = parse_packet(fabric.to_servers.at(0).bytes, Direction::kToServer);
    from_server({.seq = question.ack, .flags = tcp::kRst});
  }
  // P for each probe, and R for each RST.
  std::string sent() const {
    std::string letters;
    for (const Owned& bytes : fabric.to_players) {
      const Packet packet = parse_packet(bytes, Direction::kToClient);
      letters += packet.has(tcp::kSyn) ? 'P' : packet.has(tcp::kRst) ? 'R' : '?';
    }
    return letters;
  }

  WiredFabric fabric;
  const Flow flow = flow_from(1, Protocol::kTcp);
};

// A client answers only one probe in half a second, and no agent may have heard its last answer.
TEST_F(OldReset, AfterARestartItsClientIsProbedTwiceAndOnlyThenGetsIt) {
  restart_and_answer_with_reset();
  fabric.run_for(500ms);
  EXPECT_EQ(sent(), "P");
  fabric.run_for(500ms);
  EXPECT_EQ(sent(), "PP");
  fabric.run_for(2s);
  EXPECT_EQ(sent(), "PPR");
}

TEST_F(OldReset, AClientThatAnswersGetsItAtOnceAndNoSecondProbe) {
  restart_and_answer_with_reset();
  fabric.from_player(1, tcp_packet(flow, {.seq = 16, .ack = 76, .flags = tcp::kAck}));
  fabric.run_for(100ms);
  EXPECT_EQ(sent(), "PR");
  EXPECT_EQ(parse_packet(fabric.to_servers.back().bytes, Direction::kToServer).ack, 76);
  fabric.run_for(2s);
  EXPECT_EQ(sent(), "PR");
}

TEST_F(OldReset, ACopyWaitsTooButAnotherNumberPassesAndEndsTheProbes) {
  restart_and_answer_with_reset();
  from_server({.seq = 71, .flags = tcp::kRst});
  fabric.run_for(10ms);
  EXPECT_EQ(sent(), "P");
  from_server({.seq = 76, .flags = tcp::kRst});
  fabric.run_for(2s);
  EXPECT_EQ(sent(), "PR");
}

TEST_F(OldReset, ItOutlastsAHandoverAndACrashAndIsSentOnce) {
  restart_and_answer_with_reset();
  for (const uint32_t id : {4, 5, 6}) fabric.hand_over(id);
  fabric.run_for(300ms);
  EXPECT_EQ(sent(), "PP");
  for (const uint32_t id : {4, 5, 6}) fabric.crash_agent(id);
  fabric.run_for(2s);
  EXPECT_EQ(sent(), "PPPPR");
  for (const uint32_t id : {4, 5, 6}) fabric.crash_agent(id);
  fabric.run_for(2s);
  EXPECT_EQ(sent(), "PPPPR");
}

using KnownIssueOldReset = OldReset;

TEST_F(KnownIssueOldReset, AClientThatAnswersNoProbeGetsItAtOnce) {
  restart_and_answer_with_reset();
  fabric.run_for(500ms);
  expect_known_issue("has no RST yet", [&] { EXPECT_TRUE(sent().ends_with('R')) << "it has no RST yet"; });
}

TEST_F(OldReset, WithNoAbsenceItPassesAtOnceWithOneProbe) {
  fabric.to_players.clear();
  from_server({.seq = 71, .flags = tcp::kRst});
  fabric.run_for(10ms);
  EXPECT_EQ(sent(), "RP");
  fabric.run_for(2s);
  EXPECT_EQ(sent(), "RP");
}

// A TCP and a UDP player are on the IPv4 address. Returns the protocols of those that are told within 2 s.
std::set<Protocol> told_of_removal(bool from_files, bool from_etcd) {
  WiredFabric fabric;
  const Flow flow = flow_from(1, Protocol::kTcp);
  const Owned request(5);
  const Owned data = tcp_packet(flow, {.seq = 11, .ack = 71, .flags = tcp::kAck, .payload = request});
  fabric.from_player(1, tcp_packet(flow, {.seq = 10, .flags = tcp::kSyn}));
  fabric.run_for(100ms);
  fabric.answer_as_server(parse_packet(fabric.to_servers.at(0).bytes, Direction::kToServer), 70);
  fabric.from_player(1, data);
  fabric.from_player(1, udp_packet(flow_from(1, Protocol::kUdp)));
  fabric.run_for(100ms);
  EXPECT_EQ(fabric.to_servers.size(), 3);

  const std::vector<IpAddress> all = addresses_of(fabric.settings.services);
  const std::vector<IpAddress> rest{flow_from(1, Protocol::kTcp, /*v4=*/false).service.address};
  for (Service& service : fabric.settings.services) service.addresses = from_files ? rest : service.addresses;
  fabric.restart_forwarders({1, 2, 3});
  for (const uint32_t id : {4, 5, 6}) {
    fabric.crash_agent(id);
    fabric.agent(id)->set_recorded_addresses(from_etcd ? rest : all);
  }
  fabric.from_player(1, data);
  fabric.run_for(2s);
  std::set<Protocol> told;
  for (const Owned& sent : fabric.to_players) {
    const Packet packet = parse_packet(sent, Direction::kToClient);
    if ((packet.has(tcp::kRst) && packet.seq == 71) || packet.is_port_unreachable())
      told.insert(packet.flow.protocol);
  }
  return told;
}

TEST(ARemovedAddress, HasItsClientsReset) {
  EXPECT_EQ(told_of_removal(true, true), (std::set{Protocol::kTcp, Protocol::kUdp}));
}

TEST(ARemovedAddress, ResetsNobodyWhileTheFilesOrEtcdStillHaveIt) {
  EXPECT_TRUE(told_of_removal(true, false).empty());
  EXPECT_TRUE(told_of_removal(false, true).empty());
}

TEST(OrderlyStop, NoFragmentGoesToTheForwarderThatHasGone) {
  WiredFabric fabric;
  fabric.forwarder(2).set_draining(true);
  fabric.run_for(300ms);
  fabric.frozen = {2};
  constexpr uint16_t kDatagrams = 30;
  for (uint16_t id = 1; id <= kDatagrams; ++id) {
    uint32_t ingress = 3;
    for_each_fragment(udp_packet(flow_from(id, Protocol::kUdp), 2000), id,
                      [&](Bytes piece) { fabric.from_player(ingress ^= 2, piece); });
  }
  fabric.run_for(1s);
  EXPECT_EQ(fabric.to_servers.size(), kDatagrams);
}

TEST(Handover, AnAbandonedOneBeginsAgain) {
  WiredFabric fabric;
  fabric.from_player(1, udp_packet(flow_from(1, Protocol::kUdp)));
  fabric.run_for(100ms);
  Archive lost;
  EXPECT_FALSE(fabric.forwarder(1).save_slice(lost, Revision::kNone)) << "the successor is behind in etcd";
  fabric.forwarder(1).abandon_handover();
  fabric.hand_over(1);
  EXPECT_EQ(fabric.forwarder(1).status().votes, 1);
}

TEST(Handover, StateThatIsCutShortIsRefused) {
  WiredFabric fabric;
  Archive saving;
  ASSERT_TRUE(fabric.forwarder(1).save_slice(saving, Revision{UINT32_MAX}));
  for (const size_t size : {size_t{0}, saving.saved().size() / 2, saving.saved().size() - 1}) {
    Archive loading(saving.saved().first(size));
    EXPECT_THROW(WiredFabric().forwarder(1).load_slice(loading), std::runtime_error);
  }
}

}  // namespace
}  // namespace ff
