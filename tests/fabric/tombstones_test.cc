// A connection that has closed in order keeps its tuple at its host by tombstones, which need no release.
#include <gtest/gtest.h>

#include "fabric/tables/votes.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

class BuriedVote : public testing::Test {
 protected:
  static constexpr NodeId kFirst{4};
  static constexpr NodeId kSecond{5};

  bool grants(NodeId host, uint32_t isn, bool overrides = false) {
    ballot = ballot + 1ms;
    const msg::Propose propose{.host = host, .ballot = ballot, .isn = isn, .overrides = overrides};
    return votes.vote(key, propose, [&](NodeId rival) { return rival == stopped; }).granted;
  }
  void bury() {
    ASSERT_TRUE(grants(kFirst, 1));
    votes.finish(key, kFirst, 1, {20, ballot});
    ASSERT_EQ(votes.table().size(), 0U);
  }
  void wait(Duration time) { clocks.advance(clocks.now() + time); }

  Hasher hasher{1, 1};
  Clocks clocks{Time{} + 999ms};
  Votes votes{hasher, clocks, 4};
  const Key key = hasher.key(flow_from(1, Protocol::kTcp));
  Ballot ballot{100'000};
  NodeId stopped = NodeId::kNone;
};

TEST_F(BuriedVote, BlocksOtherHostsForAsLongAsItsSealSays) {
  bury();
  wait(20s);
  votes.sweep_tombstones(0);
  EXPECT_FALSE(grants(kSecond, 2));
  wait(1s);
  EXPECT_TRUE(grants(kSecond, 2));
  votes.sweep_tombstones(0);
  EXPECT_EQ(votes.size(), 1U);
}

TEST_F(BuriedVote, LastsNoLessInACopy) {
  bury();
  wait(10s + 2ms);
  std::vector<msg::Listed> listed;
  votes.list_tombstones(
      0, [](NodeId) { return true; }, [&](const msg::Listed& one) { listed.push_back(one); });
  Votes copy(hasher, clocks, 4);
  copy.merge(key_of(hasher, 0, listed.at(0)), listed.at(0));
  wait(10s);
  EXPECT_EQ(copy.vote(key, {.host = kSecond, .ballot = ballot}, [](NodeId) { return false; }).rival, kFirst);
}

TEST_F(BuriedVote, OfAStoppedHostBlocksOnlyItsOwnSyn) {
  bury();
  stopped = kFirst;
  EXPECT_FALSE(grants(kSecond, 1));
  for (int bit = 0; bit < 32; ++bit) EXPECT_TRUE(grants(kSecond, 1U ^ (1U << bit))) << bit;
}

TEST_F(BuriedVote, YieldsToAnOverrideOnlyOnceEveryOlderRoundIsOver) {
  bury();
  wait(kMargin);
  EXPECT_FALSE(grants(kSecond, 2, /*overrides=*/true));
  wait(1s);
  EXPECT_TRUE(grants(kSecond, 2, /*overrides=*/true));
}

TEST_F(BuriedVote, OutlastsTheReleaseOfALaterVote) {
  bury();
  ASSERT_TRUE(grants(kFirst, 2));
  ASSERT_TRUE(votes.release(key, kFirst, ballot));
  EXPECT_FALSE(grants(kSecond, 1));
}

TEST_F(BuriedVote, IsNeverOneThatAlsoStandsForALaterRoundOrAnotherSyn) {
  ASSERT_TRUE(grants(kFirst, 1));
  votes.finish(key, kFirst, 1, {20, ballot - 1ms});
  EXPECT_NE(votes.find(key, kFirst), nullptr);
  ASSERT_TRUE(grants(kFirst, 2) && grants(kFirst, 1));
  votes.finish(key, kFirst, 1, {20, ballot});
  EXPECT_NE(votes.find(key, kFirst), nullptr);
}

template <typename Message>
size_t sent(const WiredFabric& fabric) {
  size_t count = 0;
  for (const WiredFabric::Sent& datagram : fabric.tapped) {
    const std::variant<Opened, Unopened> read = read_unchecked(datagram.bytes);
    if (const Opened* opened = std::get_if<Opened>(&read))
      msg::read_all(opened->body,
                    [&]<typename Any>(const Any&) { count += std::same_as<Any, Message> ? 1 : 0; });
  }
  return count;
}

class ClosedInOrder : public testing::Test {
 protected:
  static constexpr uint32_t kIsn = 1000;

  ClosedInOrder() {
    open(kIsn);
    host = fabric.to_servers.at(0).host;
    send({.seq = kIsn + 1, .ack = 71, .flags = tcp::kAck | tcp::kFin});
    std::array<uint8_t, kMaxHeaderBytes> buffer;
    const Bytes fin = build_tcp(buffer, flow, Direction::kToClient,
                                {.seq = 71, .ack = kIsn + 2, .flags = tcp::kAck | tcp::kFin});
    fabric.from_server(flow, {fin.begin(), fin.end()});
    send(last_ack);
    fabric.to_servers.clear();
    fabric.to_players.clear();
  }

  void send(const Segment& segment, uint32_t ingress = 1) {
    fabric.from_player(ingress, tcp_packet(flow, segment));
    fabric.run_for(100ms);
  }
  void open(uint32_t isn) {
    send({.seq = isn, .flags = tcp::kSyn});
    fabric.answer_as_server(parse_packet(fabric.to_servers.back().bytes, Direction::kToServer), 70);
    send({.seq = isn + 1, .ack = 71, .flags = tcp::kAck});
  }
  size_t homes_with_votes() {
    return std::ranges::count_if(std::array{1U, 2U, 3U},
                                 [&](uint32_t id) { return !fabric.forwarder(id).votes(flow).empty(); });
  }

  WiredFabric fabric;
  const Flow flow = flow_from(1, Protocol::kTcp);
  const Segment last_ack{.seq = kIsn + 2, .ack = 72, .flags = tcp::kAck};
  uint32_t host = 0;
};

TEST_F(ClosedInOrder, ItsVotesOutlastItsHoldAndThenGoWithNoRelease) {
  fabric.run_for(kLinger + kMargin - 1s);
  EXPECT_EQ(fabric.holds(host), 1U);
  EXPECT_EQ(homes_with_votes(), 3U);
  fabric.run_for(6s);
  EXPECT_EQ(fabric.holds(host), 0U);
  EXPECT_EQ(fabric.forwarder(1).status().votes, 0U);
  EXPECT_EQ(homes_with_votes(), 0U);
  EXPECT_EQ(sent<msg::Finished>(fabric), 3U);
  EXPECT_EQ(sent<msg::Release>(fabric), 0U);
}

TEST_F(ClosedInOrder, ALatePacketFindsItsServerFromAnySiteAndRenewsNothing) {
  fabric.run_for(kLinger);
  send(last_ack, 2);
  ASSERT_EQ(fabric.to_servers.size(), 1U);
  EXPECT_EQ(fabric.to_servers[0].host, host);
  EXPECT_TRUE(fabric.to_players.empty());
  fabric.run_for(kMargin + 3s);
  EXPECT_EQ(fabric.holds(host), 0U);
  send(last_ack, 2);
  EXPECT_EQ(fabric.count(Counter::kDropStray), 0U);
}

TEST_F(ClosedInOrder, ALateSynGoesToNoOtherHostThoughItsOwnIsDead) {
  fabric.frozen.insert(host);
  fabric.run_for(kLinger);
  send({.seq = kIsn, .flags = tcp::kSyn}, 2);
  fabric.run_for(2s);
  EXPECT_TRUE(fabric.to_servers.empty());
  fabric.run_for(kMargin + 1s);
  send({.seq = 1U << 30, .flags = tcp::kSyn});
  EXPECT_EQ(fabric.to_servers.size(), 1U);
}

TEST_F(ClosedInOrder, TheTuplesNextConnectionKeepsItsVotesEvenWithTheSameIsn) {
  fabric.run_for(2s);
  open(kIsn);
  ASSERT_EQ(fabric.to_servers.size(), 2U);
  fabric.run_for(2 * kLinger);
  EXPECT_EQ(fabric.holds(host), 1U);
  EXPECT_EQ(homes_with_votes(), 3U);
}

TEST_F(ClosedInOrder, ItsTombstonesOutlastAHandoverAndARebuild) {
  fabric.hand_over(1);
  EXPECT_EQ(homes_with_votes(), 3U);
  fabric.restart_forwarders({1, 2, 3}, /*seated=*/true);
  fabric.run_for(kLinger);
  EXPECT_EQ(homes_with_votes(), 3U);
  fabric.run_for(kMargin + 4s);
  EXPECT_EQ(homes_with_votes(), 0U);
}

TEST(Grants, OneMessageAnswersManyProposals) {
  WiredFabric fabric;
  constexpr uint16_t kClients = 200;
  for (uint16_t port = 1; port <= kClients; ++port)
    fabric.from_player(1, tcp_packet(flow_from(port, Protocol::kTcp), {.seq = 1, .flags = tcp::kSyn}));
  fabric.run_for(200ms);
  EXPECT_EQ(fabric.to_servers.size(), kClients);
  const size_t grants = sent<msg::Grant>(fabric);
  EXPECT_GE(grants, 2U);
  EXPECT_LT(grants, kClients / 5);
}

}  // namespace
}  // namespace ff
