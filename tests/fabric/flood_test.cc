// Forged first packets get only a share of the tables, and real clients still connect within 2 s.
#include <gtest/gtest.h>

#include "fabric/admission/familiar_networks.h"
#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

constexpr size_t kMaxFlows = 3000;
constexpr uint32_t kServerIsn = 5'000'000;

Owned syn(const Flow& flow, uint32_t isn = 1) { return tcp_packet(flow, {.seq = isn, .flags = tcp::kSyn}); }
Owned first_packet(const Flow& flow) { return flow.is_tcp() ? syn(flow) : udp_packet(flow); }

class Flood : public testing::Test {
 protected:
  explicit Flood(size_t max_flows = kMaxFlows, size_t max_holds = kMaxFlows)
      : fabric_(max_flows, max_holds) {}

  // Returns the flows whose packets have reached a server since the last call.
  std::vector<Flow> serve() {
    std::vector<Flow> served;
    for (const WiredFabric::Sent& sent : std::exchange(fabric_.to_servers, {})) {
      const Packet packet = parse_packet(sent.bytes, Direction::kToServer);
      served.push_back(packet.flow);
      if (servers_answer_) fabric_.answer_as_server(packet, kServerIsn);
    }
    return served;
  }

  // Two new tuples a millisecond at each of these forwarders. Each sends `packets`, 10 ms apart.
  void flood(Protocol protocol, Duration span, uint32_t packets = 1, uint32_t forwarders = 3) {
    for (const Time end = fabric_.now + span; fabric_.now < end; fabric_.run_for(10ms)) {
      forged_ += 20 * forwarders;
      for (uint32_t back = 0; back < 20 * forwarders * packets; ++back) {
        Flow flow = flow_from(1, protocol);
        flow.client.address = IpAddress::v4(forged_ - back);
        fabric_.from_player(1 + (forged_ - back) % forwarders, first_packet(flow));
      }
      serve();
    }
  }

  // Like a real client, it sends its first packet again if it has to, and replies to its server.
  bool connects(const Flow& flow, Duration resend_after) {
    for (int tries = 0; tries < 2; ++tries) {
      serve();
      fabric_.from_player(1, first_packet(flow));
      fabric_.run_for(tries == 0 ? 40ms : 200ms);
      if (std::ranges::count(serve(), flow) > 0) {
        const Segment ack{.seq = 2, .ack = kServerIsn + 1, .flags = tcp::kAck};
        fabric_.from_player(1, flow.is_tcp() ? tcp_packet(flow, ack) : udp_packet(flow));
        return true;
      }
      if (tries == 0) flood(flooded_with_, resend_after - 40ms);
    }
    return false;
  }

  // At its first try, while the first forwarder is flooded.
  bool udp_client_gets_in(uint32_t forwarder, uint32_t address) {
    Flow flow = flow_from(2, Protocol::kUdp);
    flow.client.address = IpAddress::v4(address);
    flood(Protocol::kUdp, 10ms, 1, 1);
    fabric_.from_player(forwarder, udp_packet(flow));
    fabric_.run_for(60ms);
    if (std::ranges::count(serve(), flow) == 0) return false;
    fabric_.from_player(forwarder, udp_packet(flow));
    return true;
  }

  bool was_reset(const Flow& flow) const {
    return std::ranges::any_of(fabric_.to_players, [&](const Owned& bytes) {
      const Packet packet = parse_packet(bytes, Direction::kToClient);
      return packet.flow == flow && packet.has(tcp::kRst);
    });
  }
  size_t votes() { return fabric_.forwarder(2).status().votes; }
  size_t sent_to(const Flow& flow) const {
    return std::ranges::count_if(fabric_.to_players, [&](const Owned& packet) {
      return parse_packet(packet, Direction::kToClient).flow == flow;
    });
  }

  WiredFabric fabric_;
  uint32_t forged_ = 10 << 24;
  bool servers_answer_ = true;
  Protocol flooded_with_ = Protocol::kTcp;
  const Flow player_ = flow_from(2, Protocol::kTcp);
};

TEST_F(Flood, OfSynsTakesAThirdOfTheTablesAndARealClientHearsOnlyItsServer) {
  flood(Protocol::kTcp, 3s);
  EXPECT_TRUE(fabric_.forwarder(1).status().challenging);
  EXPECT_TRUE(connects(player_, 1s));
  EXPECT_EQ(sent_to(player_), 1);
  EXPECT_TRUE(connects(flow_from(2, Protocol::kUdp), 50ms));
  EXPECT_NEAR(votes(), kMaxFlows / 3.0, kMaxFlows / 30.0);
  EXPECT_EQ(fabric_.count("refused_connections"), 0);
}

TEST_F(Flood, OfUdpTakesAThirdOfTheTablesAlthoughTheServersAnswer) {
  flooded_with_ = Protocol::kUdp;
  flood(Protocol::kUdp, 3s);
  EXPECT_TRUE(connects(player_, 50ms));
  EXPECT_TRUE(connects(flow_from(2, Protocol::kUdp), 50ms));
  EXPECT_NEAR(votes(), kMaxFlows / 3.0, kMaxFlows / 30.0);
}

TEST_F(Flood, AUdpClientThatSendsOnceIsRefusedInTimeAndItsNextTryOpens) {
  flood(Protocol::kUdp, 2s);
  Flow flow = flow_from(2, Protocol::kUdp);
  flow.client.address = IpAddress::v4(forged_);
  fabric_.from_player(1, udp_packet(flow));
  flood(Protocol::kUdp, 1900ms);
  EXPECT_EQ(sent_to(flow), 1);
  EXPECT_TRUE(connects(flow, 50ms));
}

TEST_F(Flood, ThatRepeatsItsPacketsTakesUnderHalfAndLeavesRoomForTheOtherProtocol) {
  servers_answer_ = false;
  flood(Protocol::kUdp, 3s, 4);
  EXPECT_NEAR(votes(), kMaxFlows * 0.45, kMaxFlows / 20.0);
  EXPECT_TRUE(connects(player_, 50ms));
}

TEST_F(Flood, ThatRepeatsItsSynsLetsInTheNeighbourOfARealClientAtItsFirstSynAndNoStranger) {
  ASSERT_TRUE(connects(player_, 1s));
  flood(Protocol::kTcp, 3s, 60);
  Flow neighbour = player_;
  neighbour.client.address = IpAddress::v4(player_.client.address.low32() ^ 0x4242);
  Flow stranger = player_;
  stranger.client.address = IpAddress::v4(player_.client.address.low32() ^ 0x10000);
  for (const Flow& flow : {stranger, neighbour}) fabric_.from_player(1, syn(flow));
  fabric_.run_for(40ms);
  const std::vector<Flow> served = serve();
  EXPECT_EQ(std::ranges::count(served, neighbour), 1);
  EXPECT_EQ(std::ranges::count(served, stranger), 0);
}

TEST_F(Flood, LetsInTheNeighbourOfAnotherSitesClientAtItsFirstSyn) {
  ASSERT_TRUE(connects(player_, 1s));
  flood(Protocol::kTcp, 3s, 60);
  Flow neighbour = player_;
  neighbour.client.address = IpAddress::v4(player_.client.address.low32() ^ 0x4242);
  fabric_.from_player(2, syn(neighbour));
  fabric_.run_for(40ms);
  EXPECT_EQ(std::ranges::count(serve(), neighbour), 1);
}

// The players are in the flood's own network, so nothing tells their SYNs from its.
class RepeatingFlood : public Flood {
 protected:
  static constexpr size_t kPlayers = 20;
  enum class Client {
    kPlain,
    kBehindARandomNat,
    kBehindAPoolOfAddresses,
    kBehindARandomNatWithAPool,
    kBehindAFirewallThatDropsChallenges
  };
  struct Outcome {
    size_t served = 0;
    size_t refused = 0;
  };

  explicit RepeatingFlood(size_t max_flows = kMaxFlows, size_t max_holds = kMaxFlows)
      : Flood(max_flows, max_holds) {}

  void repeat_at_once() { flood(Protocol::kTcp, 10ms, 8); }
  void repeat_after_a_second() {
    constexpr uint32_t kEachStep = 60;
    flood(Protocol::kTcp, 10ms);
    const uint32_t end = forged_ - 100 * kEachStep;
    for (uint32_t address = std::max(first_forged_, end - kEachStep) + 1; address <= end; ++address) {
      Flow flow = flow_from(1, Protocol::kTcp);
      flow.client.address = IpAddress::v4(address);
      fabric_.from_player(1 + address % 3, syn(flow));
    }
  }

  static constexpr auto kAtOnce = &RepeatingFlood::repeat_at_once;
  static constexpr auto kAfterASecond = &RepeatingFlood::repeat_after_a_second;

  // Each sends its SYN twice, a second apart. `step` floods for 10 ms.
  Outcome play(void (RepeatingFlood::*step)(), Client client = Client::kPlain) {
    for (Duration after = 1500ms; after > 0ms; after -= 10ms) (this->*step)();
    std::vector<Player> players;
    for (uint16_t index = 0; index < kPlayers; ++index)
      players.emplace_back(player_).flow.client = {IpAddress::v4(forged_ - index), 2};
    for (int steps = 0; steps < 200; ++steps) {
      for (const Player& player : players) {
        if (steps % 100 == 0 && !player.answered)
          fabric_.from_player(player.ingress, syn(player.flow, player.isn));
      }
      fabric_.to_players.clear();
      (this->*step)();
      for (const Owned& bytes : std::vector(fabric_.to_players)) {
        const Packet packet = parse_packet(bytes, Direction::kToClient);
        const auto player = std::ranges::find(players, packet.flow, &Player::flow);
        if (player != players.end() && !player->answered) receive(*player, client, packet);
      }
    }
    return outcome_;
  }

 private:
  struct Player {
    Flow flow;
    uint32_t isn = 1;
    uint32_t ingress = 1;
    bool answered = false;
  };

  // As TCP does while it connects (RFC 9293, 3.10.7.3).
  void receive(Player& player, Client client, const Packet& packet) {
    if (packet.ack == player.isn + 1) {
      player.answered = true;
      ++(packet.has(tcp::kRst) ? outcome_.refused : outcome_.served);
    } else if (!packet.has(tcp::kRst) && client != Client::kBehindAFirewallThatDropsChallenges) {
      fabric_.from_player(player.ingress, tcp_packet(player.flow, {.seq = packet.ack, .flags = tcp::kRst}));
      if (client == Client::kBehindAPoolOfAddresses || client == Client::kBehindARandomNatWithAPool)
        player.flow.client.address = IpAddress::v4(player.flow.client.address.low32() - kPlayers);
      if (client != Client::kBehindARandomNat && client != Client::kBehindARandomNatWithAPool) return;
      ++player.flow.client.port;
      player.isn += 1'000'000;
      player.ingress = player.ingress % 3 + 1;
    }
  }

  uint32_t first_forged_ = forged_;
  Outcome outcome_;
};
using KnownIssueFlood = RepeatingFlood;

TEST_F(RepeatingFlood, GetsNoPlayerRefused) { EXPECT_EQ(play(kAtOnce).served, kPlayers); }

TEST_F(RepeatingFlood, ThatWaitsASecondGetsNoPlayerRefused) {
  EXPECT_EQ(play(kAfterASecond).served, kPlayers);
}

TEST_F(RepeatingFlood, ServesPlayersWhoseNatGivesTheirNextSynAnotherPortIsnAndSite) {
  EXPECT_EQ(play(kAfterASecond, Client::kBehindARandomNat).served, kPlayers);
}

// Such a player is the flood's twin.
TEST_F(RepeatingFlood, AnswersInTimeAPlayerThatNoChallengeReaches) {
  const Outcome outcome = play(kAfterASecond, Client::kBehindAFirewallThatDropsChallenges);
  EXPECT_EQ(outcome.served + outcome.refused, kPlayers);
}

TEST_F(KnownIssueFlood, ThatRepeatsItsSynsRefusesNoPlayerThatNoChallengeReaches) {
  const size_t refused = play(kAtOnce, Client::kBehindAFirewallThatDropsChallenges).refused;
  expect_known_issue("were refused", [&] { EXPECT_EQ(refused, 0) << "players were refused"; });
}

TEST_F(RepeatingFlood, AnswersAPlayerWhoseNatGivesEachSynAnotherAddress) {
  const Outcome outcome = play(kAfterASecond, Client::kBehindAPoolOfAddresses);
  EXPECT_EQ(outcome.served + outcome.refused, kPlayers);
}

TEST_F(KnownIssueFlood, ThatRepeatsItsSynsAnswersAPlayerWhoseNatChangesItsAddressAndItsIsn) {
  const Outcome outcome = play(kAfterASecond, Client::kBehindARandomNatWithAPool);
  expect_known_issue("have no answer", [&] {
    EXPECT_EQ(outcome.served + outcome.refused, kPlayers) << "the others have no answer";
  });
}

using KnownIssuePlainFlood = Flood;

TEST_F(KnownIssuePlainFlood, FromAPlayersOwnNetworkLetsItInAfterAFailure) {
  flood(Protocol::kTcp, 2s, 1, 1);
  fabric_.frozen = {3, 6};
  flood(Protocol::kTcp, 1s, 1, 1);
  Flow player = player_;
  player.client.address = IpAddress::v4(forged_);
  connects(player, 1s);
  expect_known_issue("was refused", [&] { EXPECT_FALSE(was_reset(player)) << "it was refused"; });
}

TEST_F(KnownIssuePlainFlood, OfUdpThroughASitesLossLetsStrangersIn) {
  flood(Protocol::kUdp, 2s, 1, 1);
  fabric_.frozen = {3, 6};
  // It comes from ever new networks, as random addresses do.
  for (int step = 0; step < 200; ++step, forged_ += 1 << 16) flood(Protocol::kUdp, 10ms, 1, 1);
  int got_in = 0;
  for (uint32_t network = 0; network < 100; ++network)
    got_in += udp_client_gets_in(1, 0x0c000001 + (network << 16)) ? 1 : 0;
  expect_known_issue("turned away", [&] { EXPECT_EQ(got_in, 100) << "some were turned away"; });
}

TEST_F(KnownIssuePlainFlood, AnswersInTimeAPlayerWhoseSecondSynIsLost) {
  flood(Protocol::kTcp, 3s);
  fabric_.from_player(1, syn(player_));
  flood(Protocol::kTcp, 2s);
  expect_known_issue("no answer", [&] { EXPECT_GT(sent_to(player_), 0) << "it has no answer"; });
}

TEST_F(RepeatingFlood, DrawsNoMoreThanItSendsAndProvesNothingByGuessing) {
  play(kAtOnce);
  const Flow flow = flow_from(7, Protocol::kTcp);
  fabric_.from_player(1, syn(flow));
  flood(Protocol::kTcp, 500ms, 8);
  ASSERT_EQ(sent_to(flow), 1);
  for (const uint32_t seq : {0U, 1U, 2U})
    fabric_.from_player(1, tcp_packet(flow, {.seq = seq, .flags = tcp::kRst}));
  fabric_.from_player(1, syn(flow));
  flood(Protocol::kTcp, 500ms, 8);
  EXPECT_TRUE(was_reset(flow));
  EXPECT_EQ(sent_to(flow), 2);
  for (const Owned& packet : fabric_.to_players) {
    if (parse_packet(packet, Direction::kToClient).flow == flow) {
      EXPECT_LE(packet.size(), syn(flow).size());
    }
  }
}

TEST_F(RepeatingFlood, ServesASynThatHasOvertakenItsProof) {
  play(kAtOnce);
  fabric_.from_player(1, syn(player_));
  flood(Protocol::kTcp, 500ms, 8);
  ASSERT_EQ(sent_to(player_), 1);
  const auto challenge = std::ranges::find(fabric_.to_players, player_, [](const Owned& bytes) {
    return parse_packet(bytes, Direction::kToClient).flow;
  });
  const uint32_t ack = parse_packet(*challenge, Direction::kToClient).ack;
  const Flow next = flow_from(3, Protocol::kTcp);
  fabric_.from_player(2, syn(next));
  flood(Protocol::kTcp, 100ms, 8);
  fabric_.from_player(1, tcp_packet(player_, {.seq = ack, .flags = tcp::kRst}));
  fabric_.run_for(600ms);
  EXPECT_EQ(std::ranges::count(serve(), next), 1);
}

class RepeatingFloodOfSmallHosts : public RepeatingFlood {
 protected:
  RepeatingFloodOfSmallHosts() : RepeatingFlood(1'000'000, kMaxFlows / 3) {}
};

TEST_F(RepeatingFloodOfSmallHosts, GetsNoPlayerRefused) { EXPECT_EQ(play(kAfterASecond).served, kPlayers); }

TEST(FamiliarNetworks, AreForgottenWhenNoClientHasComeForTwoPeriods) {
  const IpAddress client = *IpAddress::parse("2001:db8:1::1");
  FamiliarNetworks networks;
  networks.tick(Time{} + 1h);
  networks.add(client);
  networks.tick(Time{} + 1h + 10min);
  EXPECT_TRUE(networks.has(*IpAddress::parse("2001:db8:ffff::2")));
  EXPECT_FALSE(networks.has(*IpAddress::parse("2001:db9:1::1")));
  networks.tick(Time{} + 1h + 20min);
  EXPECT_FALSE(networks.has(client));
}

TEST_F(Flood, ABlindAckConfirmsNothing) {
  for (uint16_t port = 1; port <= kMaxFlows; ++port) {
    const Flow flow = flow_from(port, Protocol::kTcp);
    fabric_.from_player(1, syn(flow));
    if (port % 100 != 0) continue;
    fabric_.run_for(50ms);
    for (const Flow& opened : serve())
      fabric_.from_player(1, tcp_packet(opened, {.seq = 2, .ack = 77, .flags = tcp::kAck}));
  }
  EXPECT_NEAR(votes(), kMaxFlows / 7.0, kMaxFlows / 100.0);  // One ingress's part of the share.
}

TEST_F(Flood, RealClientsGiveTheirPlacesBack) {
  for (uint16_t port = 1; port <= kMaxFlows / 6; ++port) {
    ASSERT_TRUE(connects(flow_from(port, Protocol::kTcp), 50ms)) << port;
    ASSERT_TRUE(connects(flow_from(port, Protocol::kUdp), 50ms)) << port;
  }
  EXPECT_FALSE(fabric_.forwarder(1).status().challenging);
  EXPECT_EQ(votes(), kMaxFlows / 3);
}

TEST_F(Flood, AServerThatIgnoresTheSameSynsAgainAndAgainStartsNoDefence) {
  servers_answer_ = false;
  for (int second = 0; second < 10; ++second) {
    for (uint16_t port = 1; port <= 100; ++port) fabric_.from_player(1, syn(flow_from(port, Protocol::kTcp)));
    fabric_.run_for(1s);
    EXPECT_EQ(serve().size(), 100);
  }
  EXPECT_FALSE(fabric_.forwarder(1).status().challenging);
}

// Its second SYN may fall into the router's gap.
TEST_F(Flood, ADeferredClientIsRefusedInTimeIfItsIngressFails) {
  for (const Duration fails_after : {500ms, 1300ms}) {
    fabric_.frozen = {};
    flood(Protocol::kTcp, 3s, 1, 1);
    const Flow flow = flow_from(static_cast<uint16_t>(fails_after / 1ms), Protocol::kTcp);
    fabric_.from_player(1, syn(flow));
    fabric_.run_for(fails_after);
    ASSERT_EQ(sent_to(flow), 0);
    fabric_.frozen = {1};
    fabric_.run_for(1900ms - fails_after);
    EXPECT_EQ(sent_to(flow), 1) << fails_after / 1ms;
  }
}

TEST_F(Flood, AndAlsoIfItsHostFailsBetweenTakingTheSecondSynAndAnsweringIt) {
  flood(Protocol::kTcp, 2s);
  fabric_.from_player(1, syn(player_));
  flood(Protocol::kTcp, 1s);
  fabric_.from_player(1, syn(player_));
  fabric_.run_for(40ms);
  servers_answer_ = false;
  ASSERT_EQ(std::ranges::count(serve(), player_), 1);
  fabric_.frozen = {4, 5, 6};
  fabric_.run_for(860ms);
  EXPECT_TRUE(std::ranges::any_of(fabric_.to_players, [&](const Owned& bytes) {
    const Packet packet = parse_packet(bytes, Direction::kToClient);
    return packet.flow == player_ && packet.has(tcp::kRst);
  }));
}

// Its first SYN may have fallen into that gap.
TEST_F(Flood, AfterAFailureASynThatGetsNoTurnIsRefusedAndNotDeferred) {
  flood(Protocol::kTcp, 2s, 1, 1);
  fabric_.frozen = {3, 6};
  flood(Protocol::kTcp, 1s, 1, 1);
  Flow among_the_flood = player_;
  among_the_flood.client.address = IpAddress::v4(forged_);
  fabric_.from_player(1, syn(among_the_flood));
  flood(Protocol::kTcp, 800ms, 1, 1);
  EXPECT_EQ(sent_to(among_the_flood), 1);
  EXPECT_TRUE(was_reset(among_the_flood));
}

TEST_F(Flood, AfterAFailureAStrangerFromAnotherNetworkGetsIn) {
  flood(Protocol::kTcp, 2s, 1, 1);
  fabric_.frozen = {3, 6};
  flood(Protocol::kTcp, 1s, 1, 1);
  fabric_.from_player(1, syn(player_));
  flood(Protocol::kTcp, 800ms, 1, 1);
  EXPECT_EQ(sent_to(player_), 1);
  EXPECT_FALSE(was_reset(player_));
}

TEST_F(Flood, ThatIsOverRefusesNobodyAfterAFailure) {
  flood(Protocol::kTcp, 2s);
  fabric_.run_for(500ms);
  fabric_.frozen = {3, 6};
  fabric_.run_for(500ms);
  for (uint16_t port = 1; port <= 20; ++port) fabric_.from_player(1, syn(flow_from(port, Protocol::kTcp)));
  serve();
  fabric_.run_for(100ms);
  EXPECT_EQ(serve().size(), 20);
}

// The forged SYNs could not be deferred either, and keep what they have borrowed for minutes.
TEST_F(Flood, ThatRanThroughAFailureRefusesNobodyAfterTheNext) {
  flood(Protocol::kTcp, 2s, 1, 1);
  fabric_.frozen = {3, 6};
  flood(Protocol::kTcp, 500ms, 1, 1);
  fabric_.frozen = {};
  fabric_.run_for(3s);
  flood(Protocol::kTcp, 1s);  // At the other ingresses too, so this one's shares shrink.
  fabric_.run_for(3s);
  fabric_.frozen = {3, 6};
  fabric_.run_for(500ms);
  serve();
  for (uint16_t port = 1; port <= 20; ++port) fabric_.from_player(1, syn(flow_from(port, Protocol::kTcp)));
  fabric_.run_for(100ms);
  EXPECT_EQ(serve().size(), 20);
}

TEST_F(Flood, ThroughManyFailuresTakesNoMoreThanThroughOne) {
  flood(Protocol::kTcp, 2s);
  std::vector<size_t> taken;
  for (int failure = 0; failure < 3; ++failure) {
    fabric_.frozen = {3, 6};
    flood(Protocol::kTcp, 500ms, 1, 2);
    fabric_.frozen = {};
    flood(Protocol::kTcp, 3s, 1, 2);
    taken.push_back(fabric_.holds(4) + fabric_.holds(5) + fabric_.holds(6));
  }
  EXPECT_LT(taken.back() - taken.front(), kMaxFlows / 30);  // Some places come back with time.
}

TEST_F(Flood, AClientThatWasDeferredBeforeAHandoverIsAnsweredAtItsSecondSyn) {
  flood(Protocol::kTcp, 2s);
  fabric_.from_player(1, syn(player_));
  flood(Protocol::kTcp, 500ms);
  fabric_.hand_over(1);
  flood(Protocol::kTcp, 500ms);
  ASSERT_EQ(sent_to(player_), 0);
  fabric_.from_player(1, syn(player_));
  flood(Protocol::kTcp, 800ms);
  EXPECT_EQ(sent_to(player_), 1);
}

class FloodOfSmallHosts : public Flood {
 protected:
  FloodOfSmallHosts() : Flood(1'000'000, kMaxFlows / 3) {}

  void flood_through_a_failure_and_fail_again() {
    flood(Protocol::kTcp, 2s);
    for (const bool flooded : {true, false}) {
      fabric_.frozen = {};
      fabric_.run_for(3s);
      fabric_.frozen = {3, 6};
      flooded ? flood(Protocol::kTcp, 900ms, 1, 2) : fabric_.run_for(500ms);
    }
    serve();
  }

  uint64_t holds() const {
    uint64_t holds = 0;
    for (uint32_t id = 4; id <= 6; ++id) holds += fabric_.holds(id);
    return holds;
  }
};

TEST_F(FloodOfSmallHosts, LeavesRoomForBothProtocolsAlsoAfterTheAgentsRestart) {
  for (const Protocol protocol : {Protocol::kUdp, Protocol::kTcp}) {
    flooded_with_ = protocol;
    flood(protocol, 1s);
    for (uint32_t id = 4; id <= 6; ++id) fabric_.crash_agent(id);
    flood(protocol, 1s);
    const auto port = static_cast<uint16_t>(protocol);
    EXPECT_TRUE(connects(flow_from(port, Protocol::kTcp), 1s));
    EXPECT_TRUE(connects(flow_from(port, Protocol::kUdp), 100ms));
  }
  EXPECT_NEAR(holds(), kMaxFlows * 5 / 9.0, kMaxFlows / 30.0);  // A third, and a third of the rest.
}

// Only the first forwarder is flooded, and the last site's players come to the second.
TEST_F(FloodOfSmallHosts, OfUdpAtOneForwarderLetsALostSitesPlayersInAtAnother) {
  ASSERT_TRUE(udp_client_gets_in(3, 0x0b000001));
  flood(Protocol::kUdp, 3s, 1, 1);
  ASSERT_TRUE(udp_client_gets_in(3, 0x0b000002));
  for (uint32_t stranger = 0; stranger < 20; ++stranger) udp_client_gets_in(2, 0x0c000001 + (stranger << 16));
  fabric_.frozen = {3, 6};
  flood(Protocol::kUdp, 4s, 1, 1);
  for (uint32_t client = 0; client < 20; ++client) EXPECT_TRUE(udp_client_gets_in(2, 0x0b000100 + client));
}

TEST_F(FloodOfSmallHosts, OfUdpLetsASitesPlayersInAfterItsOnlyForwardersRestart) {
  ASSERT_TRUE(udp_client_gets_in(1, 0x0b000001));
  flood(Protocol::kUdp, 3s, 1, 1);
  fabric_.restart_forwarders({1});
  flood(Protocol::kUdp, 4s, 1, 1);
  for (uint32_t client = 0; client < 20; ++client) EXPECT_TRUE(udp_client_gets_in(1, 0x0b000100 + client));
}

// The flood has used up the hosts' places for first SYNs, and these clients cannot be left to send a second.
TEST_F(FloodOfSmallHosts, ThatIsOverRefusesNobodyAfterAFailure) {
  flood(Protocol::kTcp, 2s);
  fabric_.run_for(500ms);
  fabric_.frozen = {3, 6};
  fabric_.run_for(500ms);
  serve();
  for (uint16_t port = 1; port <= 20; ++port) fabric_.from_player(1, syn(flow_from(port, Protocol::kTcp)));
  fabric_.run_for(100ms);
  EXPECT_EQ(serve().size(), 20);
}

TEST_F(FloodOfSmallHosts, ThatRanThroughAFailureRefusesNobodyAfterTheNext) {
  flood_through_a_failure_and_fail_again();
  for (uint16_t port = 1; port <= 20; ++port) fabric_.from_player(1, syn(flow_from(port, Protocol::kTcp)));
  fabric_.run_for(100ms);
  EXPECT_EQ(serve().size(), 20);
}

class BurstAfterAFlood : public FloodOfSmallHosts {
 protected:
  // Each of 60 real clients must be served or refused.
  size_t refused(Duration apart) {
    constexpr uint16_t kPlayers = 60;
    flood_through_a_failure_and_fail_again();
    size_t served = 0;
    for (uint16_t port = 1; port <= kPlayers; ++port) {
      fabric_.from_player(1, syn(flow_from(port, Protocol::kTcp)));
      if (apart > 0ms) fabric_.run_for(apart);
      served += serve().size();
    }
    fabric_.run_for(1s);
    served += serve().size();
    size_t reset = 0;
    for (uint16_t port = 1; port <= kPlayers; ++port)
      reset += was_reset(flow_from(port, Protocol::kTcp)) ? 1 : 0;
    EXPECT_EQ(served + reset, kPlayers);
    return reset;
  }
};

TEST_F(BurstAfterAFlood, IsServedIfItIsSpreadOut) { EXPECT_EQ(refused(10ms), 0); }

// Until the first are confirmed, they look like the flood's return.
TEST_F(BurstAfterAFlood, IsServedThoughItComesAtOnce) { EXPECT_EQ(refused(0ms), 0); }

TEST_F(FloodOfSmallHosts, ThroughAFailureLeavesRoomForSecondSyns) {
  flood(Protocol::kTcp, 2s);
  fabric_.frozen = {3, 6};
  flood(Protocol::kTcp, 3s, 1, 2);
  EXPECT_TRUE(connects(player_, 1s));
}

}  // namespace
}  // namespace ff
