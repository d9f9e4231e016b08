// Connections are counted and recorded once, and what waits to be repeated is bounded.
#include "fabric/base/notifier.h"

#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

class NotifierTest : public testing::Test, Ports {
 protected:
  static constexpr NodeId kHost{7};

  static Flow numbered(uint32_t number) {
    Flow flow = flow_from(1, Protocol::kTcp);
    flow.client.address = IpAddress::v4(0x0a00'0000 + number);
    return flow;
  }
  void send_repeats() {
    for (Time due = now_; due != Time::max(); due = notifier_.tick([](NodeId) { return true; }))
      now_ = std::max(now_, due);
  }
  void repeat_resets(bool tuples_are_closed) {
    for (Time due = now_; due != Time::max();
         due = notifier_.repeat_resets([&](NodeId) { return tuples_are_closed; }))
      now_ = std::max(now_, due);
  }
  void knock(const Endpoint& /*to*/, Bytes /*datagram*/) override {}
  void send_datagram(const Endpoint& /*to*/, Bytes /*datagram*/) override {}
  void send_to_player(const IpAddress& /*player*/, Bytes bytes) override {
    ++sent_;
    const Packet packet = parse_packet(bytes, Direction::kToClient);
    if (packet.has(tcp::kRst)) resets_at_[packet.flow].push_back(now_);
    if (packet.kind == PacketKind::kUdp && checksums_hold(packet))
      datagrams_.append(packet.payload.begin(), packet.payload.end());
  }

  Time now_{1h};
  Counters counters_;
  std::vector<Service> services_;
  Notifier notifier_{services_, *this, counters_, now_};
  size_t sent_ = 0;
  std::string datagrams_;
  absl::flat_hash_map<Flow, std::vector<Time>> resets_at_;
};

TEST_F(NotifierTest, AFlowThatIgnoresItsErrorsIsCountedOnce) {
  const Flow flow = flow_from(1, Protocol::kUdp);
  const Time first = now_;
  for (int packet = 0; packet < 20; ++packet, now_ += 1s) notifier_.reset(flow, 0, Proof::kCut, kHost);
  EXPECT_EQ(sent_, 20);
  EXPECT_EQ(counters_[Counter::kResetCut], 1);
  ASSERT_EQ(notifier_.resets().entries().size(), 1);
  const Ending& ending = notifier_.resets().entries().front();
  EXPECT_TRUE(ending.flow == flow && ending.host == kHost && ending.at == first);
  EXPECT_EQ(name_of(ending).cause, "cut");

  now_ += 1min;
  notifier_.reset(flow, 0, Proof::kCut, kHost);
  EXPECT_EQ(counters_[Counter::kResetCut], 2);
}

TEST_F(NotifierTest, AClientThatRetriesFromItsPortHasEachCauseOnce) {
  const Flow flow = flow_from(1, Protocol::kUdp);
  const Time first = now_;
  for (int round = 0; round < 10; ++round, now_ += 1s) {
    notifier_.refuse(flow, 0, msg::Refusal::kNoBackend);
    if (round >= 2) notifier_.refuse(flow, 0, msg::Refusal::kBlocked);
  }
  const std::deque<Ending>& entries = notifier_.refusals().entries();
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(name_of(entries[0]).cause, "no_backend");
  EXPECT_EQ(name_of(entries[1]).cause, "blocked");
  EXPECT_TRUE(entries[0].at == first && entries[0].last_told_at == first + 9s);
  EXPECT_TRUE(entries[1].at == first + 2s && entries[1].last_told_at == first + 9s);
  EXPECT_EQ(counters_[Counter::kRefusedNoBackend], 1);
  EXPECT_EQ(counters_[Counter::kRefusedBlocked], 1);
}

TEST_F(NotifierTest, AResetsLaterCauseIsRecordedButNotCounted) {
  const Flow flow = flow_from(1, Protocol::kUdp);
  notifier_.reset(flow, 0, Proof::kCut, kHost);
  notifier_.reset(flow, 0, Proof::kGone, kHost);
  EXPECT_FALSE(notifier_.reset_uncounted(flow, 0, Proof::kDead, kHost));
  EXPECT_EQ(notifier_.resets().entries().size(), 3);
  EXPECT_EQ(counters_[Counter::kResetCut], 1);
  EXPECT_EQ(counters_[Counter::kResetGone], 0);
}

TEST_F(NotifierTest, AClientsCausesLeaveAFullLogInAnyOrder) {
  using enum msg::Refusal;
  const Flow flow = flow_from(1, Protocol::kUdp);
  for (const msg::Refusal why : {kNoBackend, kBlocked, kNoBackend}) notifier_.refuse(flow, 0, why);
  for (uint32_t client = 1; client <= EndingLog::kCapacity; ++client)
    notifier_.refuse(numbered(client), 0, kNoBackend);
  for (const msg::Refusal why : {kNoBackend, kBlocked}) notifier_.refuse(flow, 0, why);
  EXPECT_EQ(counters_[Counter::kRefusedBlocked], 2);
  EXPECT_EQ(name_of(notifier_.refusals().entries().back()).cause, "blocked");
}

TEST_F(NotifierTest, AGoodbyeGoesWithAServicesIcmpErrorsButNotInAFlood) {
  Flow flow = flow_from(1, Protocol::kUdp);
  services_.push_back({"game",
                       {flow.service.address},
                       {Protocol::kTcp, Protocol::kUdp},
                       {{flow.service.port, flow.service.port}},
                       {'b', 'y', 'e'}});
  notifier_.reset(flow, 0, Proof::kGone, kHost);
  notifier_.refuse(flow, 0, msg::Refusal::kDeadHost);
  EXPECT_EQ(datagrams_, "byebye");
  notifier_.refuse(flow, 0, msg::Refusal::kBusy);
  notifier_.reset(flow_from(1, Protocol::kTcp), 0, Proof::kGone, kHost);
  ++flow.service.port;
  notifier_.refuse(flow, 0, Counter::kRefusedNoService);
  EXPECT_EQ(datagrams_, "byebye");
  EXPECT_EQ(sent_, 7);
}

TEST_F(NotifierTest, AnEndedFlowThatGoesOnSendingGetsFewerBytesBack) {
  constexpr size_t kDatagrams = 100'000;
  const Flow flow = flow_from(1, Protocol::kUdp);
  const Owned empty = udp_packet(flow, 0);
  for (size_t sent = 0; sent < kDatagrams; ++sent, now_ += 10us) {
    notifier_.hear(parse_packet(empty, Direction::kToServer));
    notifier_.reset(flow, 0, Proof::kDead, kHost);
    notifier_.tick([](NodeId) { return true; });
  }
  EXPECT_GT(sent_, kDatagrams / 4);
  EXPECT_LE(sent_, kDatagrams / 2);  // An error is twice as long.

  sent_ = 0;
  notifier_.reset(flow_from(2, Protocol::kUdp), 0, Proof::kGone, kHost);
  notifier_.refuse(flow_from(3, Protocol::kUdp), 0, msg::Refusal::kNoBackend);
  EXPECT_EQ(sent_, 2) << "its neighbours are told as ever";
}

TEST_F(NotifierTest, ATuplesNextFlowIsToldOfItsEndLikeTheFirst) {
  constexpr uint16_t kClients = 20'000;
  for (int death = 0; death < 2; ++death, now_ += 20s) {
    for (uint16_t port = 1; port <= kClients; ++port)
      notifier_.reset(flow_from(port, Protocol::kUdp), 0, Proof::kDead, kHost);
    EXPECT_EQ(std::exchange(sent_, 0), kClients);
  }
}

TEST_F(NotifierTest, ADeadHostsClientsOfOneNetworkAreAllToldWhenTheyTryAgain) {
  constexpr uint16_t kClients = 20'000;
  for (int tries = 0; tries < 2; ++tries, now_ += 10s) {
    for (uint16_t port = 1; port <= kClients; ++port)
      notifier_.reset(flow_from(port, Protocol::kUdp), 0, Proof::kDead, kHost);
    EXPECT_EQ(std::exchange(sent_, 0), kClients);
  }
}

TEST_F(NotifierTest, AResentSynIsNoNewRefusalButANewIsnIs) {
  for (const uint32_t isn : {5, 5, 6}) notifier_.refuse(numbered(1), isn, msg::Refusal::kBusy);
  EXPECT_EQ(counters_[Counter::kRefusedBusy], 2);
}

TEST_F(NotifierTest, OnlyADeadHostsFlowGetsItsIcmpErrorAgain) {
  for (const Proof proof : {Proof::kGone, Proof::kCut, Proof::kDead}) {
    notifier_.reset(flow_from(1, Protocol::kUdp), 0, proof, kHost);
    send_repeats();
    EXPECT_EQ(std::exchange(sent_, 0), proof == Proof::kDead ? 3 : 1);
  }
}

// A client may connect again from the same port at once, and a later RST would close its NAT's new mapping.
TEST_F(NotifierTest, NoCopyOfARstWaitsIfItsTupleMayOpenAgain) {
  notifier_.reset(numbered(1), 0, Proof::kDead, kHost);
  notifier_.refuse(numbered(2), 0, msg::Refusal::kTimeout);
  EXPECT_EQ(sent_, 5);
  for (uint32_t client = 3; client <= 100'000; ++client)
    notifier_.reset(numbered(client), 0, Proof::kCut, kHost);
  sent_ = 0;
  resets_at_.clear();
  send_repeats();
  repeat_resets(/*tuples_are_closed=*/false);
  EXPECT_TRUE(resets_at_.empty());
  EXPECT_EQ(sent_, 2) << "only the dead host's client is probed";
}

TEST_F(NotifierTest, OnlyADeadHostsRstIsRepeatedLater) {
  const Time first = now_;
  for (const Proof proof : {Proof::kGone, Proof::kCut, Proof::kRetired, Proof::kDead})
    notifier_.reset(numbered(static_cast<uint32_t>(proof)), 0, proof, kHost);
  notifier_.refuse(numbered(9), 0, msg::Refusal::kDeadHost);
  resets_at_.clear();
  repeat_resets(/*tuples_are_closed=*/true);
  EXPECT_EQ(resets_at_.size(), 1);
  EXPECT_EQ(resets_at_[numbered(static_cast<uint32_t>(Proof::kDead))],
            (std::vector{first + 50ms, first + 450ms}));
}

TEST_F(NotifierTest, EachRstOfAStormIsRepeatedTwiceAndApart) {
  constexpr uint32_t kClients = 400'000;
  for (uint32_t client = 1; client <= kClients; ++client)
    notifier_.reset(numbered(client), 0, Proof::kDead, kHost);
  resets_at_.clear();
  repeat_resets(/*tuples_are_closed=*/true);
  const auto is_repeated = [](const auto& one) {
    return one.second.size() == 2 && one.second[1] - one.second[0] >= 400ms;
  };
  EXPECT_EQ(std::ranges::count_if(resets_at_, is_repeated), kClients);
}

TEST_F(NotifierTest, AStormLeavesTheNewestRecordsAndABoundedQueue) {
  constexpr uint32_t kClients = 400'000;
  for (uint32_t client = 1; client <= kClients; ++client)
    notifier_.reset(numbered(client), 0, Proof::kDead, kHost);
  send_repeats();
  EXPECT_EQ(counters_[Counter::kResetDead], kClients);
  EXPECT_LT(sent_, 2 * kClients);
  EXPECT_EQ(notifier_.resets().entries().size(), EndingLog::kCapacity);
  EXPECT_EQ(notifier_.resets().entries().back().flow, numbered(kClients));
}

}  // namespace
}  // namespace ff
