// An agent that restarts with nothing on its machine to show that its table is an older copy.
#include <gtest/gtest.h>

#include "fabric/tables/hold_table.h"
#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

struct DoubtedTable {
  static constexpr uint32_t kHost = 4;

  HoldTable::Header& header() { return *reinterpret_cast<HoldTable::Header*>(fabric.table(kHost).data()); }
  Owned save() {
    const MutableBytes table = fabric.table(kHost);
    return {table.begin(), table.end()};
  }
  void open_flows(Duration span) {
    for (uint16_t port = 1; port <= 30; ++port)
      fabric.from_player(1, udp_packet(flow_from(port, Protocol::kUdp)));
    fabric.run_for(span);
  }
  void stop_for(Duration span) {
    fabric.frozen = {kHost};
    fabric.run_for(span);
    fabric.frozen.clear();
  }
  void restart() {
    fabric.crash_agent(kHost);
    has_watermark ? fabric.agent(kHost)->check_table() : fabric.agent(kHost)->doubt_table();
  }
  // Returns whether the agent goes on with it.
  bool takes_up(const Owned& table) {
    stop_for(20ms);
    std::ranges::copy(table, fabric.table(kHost).begin());
    restart();
    fabric.run_for(500ms);
    return !fabric.agent(kHost)->finished() && fabric.agent(kHost)->trusts_table();
  }

  WiredFabric fabric;
  bool has_watermark = false;
};

TEST(OlderTable, IsGivenUpBeforeItDeniesAFlow) {
  DoubtedTable host;
  const Owned older = host.save();
  host.open_flows(200ms);
  ASSERT_GT(host.fabric.holds(DoubtedTable::kHost), 0U);
  host.stop_for(20ms);
  std::ranges::copy(older, host.fabric.table(DoubtedTable::kHost).begin());
  host.restart();
  host.fabric.to_servers.clear();
  for (uint16_t port = 1; port <= 30; ++port)
    host.fabric.from_player(2, udp_packet(flow_from(port, Protocol::kUdp)));
  host.fabric.run_for(4s);
  EXPECT_TRUE(host.fabric.agent(DoubtedTable::kHost)->finished());
  EXPECT_FALSE(host.fabric.agent(DoubtedTable::kHost)->trusts_table());
  EXPECT_EQ(host.fabric.count(Counter::kVoteReleased), 0U);
}

TEST(OlderTable, IsGivenUpThoughItsAgentStallsBeforeItsFirstBeat) {
  for (const Duration stall : {250ms, 700ms}) {
    DoubtedTable host;
    const Owned older = host.save();
    host.open_flows(200ms);
    host.stop_for(20ms);
    std::ranges::copy(older, host.fabric.table(DoubtedTable::kHost).begin());
    host.restart();
    host.stop_for(stall);
    host.fabric.run_for(500ms);
    EXPECT_TRUE(host.fabric.agent(DoubtedTable::kHost)->finished());
    EXPECT_FALSE(host.fabric.agent(DoubtedTable::kHost)->trusts_table());
  }
}

// The host has lately sent its beats there, while its own monitor was silent.
TEST(OlderTable, IsGivenUpThoughAnotherSitesMonitorAnswersFirst) {
  for (Duration since = 100ms; since <= 500ms; since += 100ms) {
    DoubtedTable host;
    const auto stall_own_monitor = [&](Duration span) {
      host.fabric.paused = {1};
      host.fabric.run_for(span);
      host.fabric.paused.clear();
    };
    stall_own_monitor(400ms);
    host.fabric.run_for(since);
    const Owned older = host.save();
    host.open_flows(100ms);
    std::ranges::copy(older, host.fabric.table(DoubtedTable::kHost).begin());
    host.restart();
    stall_own_monitor(120ms);
    host.fabric.run_for(500ms);
    EXPECT_TRUE(host.fabric.agent(DoubtedTable::kHost)->finished()) << to_ms(since);
  }
}

// The copy lacks the host's flows. The host takes no new ones, so one whose votes are freed goes to another.
struct AnOlderCopy : testing::TestWithParam<bool> {
  AnOlderCopy() {
    host.has_watermark = GetParam();
    const Owned older = host.save();
    host.open_flows(200ms);
    elsewhere = fabric.holds(5) + fabric.holds(6);
    EXPECT_LT(elsewhere, 30U);
    std::ranges::copy(older, fabric.table(kHost).begin());
  }
  void expect_it_to_be_given_up() {
    fabric.agent(kHost)->set_fault("closed");
    for (int tries = 0; tries < 10; ++tries) host.open_flows(100ms);
    EXPECT_TRUE(fabric.agent(kHost)->finished());
    EXPECT_FALSE(fabric.agent(kHost)->trusts_table());
    EXPECT_EQ(fabric.count(Counter::kVoteReleased), 0U);
    EXPECT_EQ(fabric.holds(5) + fabric.holds(6), elsewhere) << "a second server";
  }

  static constexpr uint32_t kHost = DoubtedTable::kHost;
  DoubtedTable host;
  WiredFabric& fabric = host.fabric;
  size_t elsewhere = 0;
};

TEST_P(AnOlderCopy, IsGivenUpWhateverItsWatermarkSays) {
  host.restart();
  expect_it_to_be_given_up();
}

TEST_P(AnOlderCopy, IsGivenUpThoughItsMonitorHasRestarted) {
  fabric.restart_forwarders({1});
  host.restart();
  expect_it_to_be_given_up();
}

TEST_P(AnOlderCopy, IsGivenUpHoweverLateItsMonitorAnswers) {
  host.header().last_hold_id = 30;  // Only the monitor can expose it.
  fabric.paused = {1};
  host.restart();
  fabric.run_for(300ms);
  fabric.hand_over(kHost);
  fabric.run_for(300ms);
  fabric.paused.clear();
  expect_it_to_be_given_up();
}

INSTANTIATE_TEST_SUITE_P(WithAWatermark, AnOlderCopy, testing::Bool());

TEST(KnownIssueOlderTable, IsGivenUpThoughEveryForwarderHasRestarted) {
  DoubtedTable host;
  const Owned older = host.save();
  host.open_flows(200ms);
  std::ranges::copy(older, host.fabric.table(DoubtedTable::kHost).begin());
  host.fabric.restart_forwarders({1, 2, 3});
  host.restart();
  host.fabric.run_for(3s);
  expect_known_issue("taken up",
                     [&] { EXPECT_TRUE(host.fabric.agent(DoubtedTable::kHost)->finished()) << "taken up"; });
}

TEST(OlderTable, TheLatestIsKeptThoughItsHoldsNumbersWrapRound) {
  DoubtedTable host;
  host.has_watermark = true;
  host.header().last_hold_id = UINT32_MAX - 200'000;
  for (uint16_t port = 1; port <= 200; ++port) {
    if (port % 20 == 0) host.restart();
    // This forwarder answers only when the new agent has made holds of its own.
    host.fabric.frozen = port % 20 < 10 ? std::set<uint32_t>{3} : std::set<uint32_t>{};
    host.fabric.from_player(1, udp_packet(flow_from(port, Protocol::kUdp)));
    host.fabric.run_for(60ms);
  }
  EXPECT_FALSE(host.fabric.agent(DoubtedTable::kHost)->finished());
  EXPECT_LT(host.header().last_hold_id, UINT32_MAX / 2);
}

TEST(ATableWithAZeroedBlock, KeepsEveryHoldOrIsGivenUp) {
  constexpr size_t kBlock = 512;
  size_t given_up = 0;
  for (size_t at = kBlock; at < 16 * kBlock; at += kBlock) {
    DoubtedTable host;
    host.has_watermark = true;
    for (uint16_t port = 1; port <= 150; ++port)
      host.fabric.from_player(1, udp_packet(flow_from(port, Protocol::kUdp)));
    host.fabric.run_for(200ms);
    const size_t held = host.fabric.holds(DoubtedTable::kHost);
    Owned damaged = host.save();
    std::ranges::fill(std::span(damaged).subspan(at, kBlock), 0);
    const bool is_kept = host.takes_up(damaged);
    EXPECT_TRUE(!is_kept || host.fabric.holds(DoubtedTable::kHost) == held) << at;
    given_up += is_kept ? 0 : 1;
  }
  EXPECT_GT(given_up, 0U);
  EXPECT_LT(given_up, 15U) << "the last blocks were unused";
}

TEST(ATableWithAZeroedBlock, KeepsEveryReplayMarkOrIsGivenUp) {
  constexpr size_t kBlock = 2 * sizeof(ReplayMarks::Record);
  for (const size_t at : {size_t{0}, kBlock, 4 * kBlock}) {
    DoubtedTable host;
    host.has_watermark = true;
    host.open_flows(200ms);
    const Owned whole = host.save();
    Owned damaged = whole;
    const size_t marks = HoldTable::fixed_parts(whole, host.fabric.settings).back().size();
    std::ranges::fill(std::span(damaged).last(marks).subspan(at, kBlock), 0);
    ASSERT_EQ(damaged == whole, at > kBlock);
    EXPECT_EQ(host.takes_up(damaged), damaged == whole) << at;
  }
}

TEST(ATableWithAZeroedBlock, AdmitsNoEarlierEpochThanBefore) {
  DoubtedTable host;
  const size_t bytes = host.fabric.settings.shards * sizeof(Revision);
  const MutableBytes minimums =
      host.fabric.table(DoubtedTable::kHost).subspan(sizeof(HoldTable::Header), bytes);
  const Owned before(minimums.begin(), minimums.end());
  std::ranges::fill(minimums, 0);
  ASSERT_FALSE(std::ranges::equal(minimums, before));
  EXPECT_TRUE(host.takes_up(host.save()));
  EXPECT_TRUE(std::ranges::equal(minimums, before));
}

TEST(OlderTable, TheLatestIsKeptWheneverItsAgentsEnd) {
  DoubtedTable host;
  host.open_flows(200ms);
  for (Duration lived = 0ms; lived < 130ms; lived += 7ms) {
    host.stop_for(lived / 2);
    host.restart();
    host.fabric.run_for(lived);
  }
  EXPECT_TRUE(host.takes_up(host.save()));
}

TEST(OlderTable, TheLatestIsKeptThoughNoMonitorAnswers) {
  DoubtedTable host;
  host.fabric.frozen = {1, 2, 3};
  host.fabric.run_for(15s);
  host.restart();
  host.fabric.run_for(300ms);
  EXPECT_FALSE(host.fabric.agent(DoubtedTable::kHost)->is_starting());
  EXPECT_TRUE(host.takes_up(host.save()));
}

// Such an agent counts its life, and leaves the record of the last beat as it was.
TEST(OlderTable, OfAnEarlierReleaseIsKnownByItsLastAnswer) {
  for (const bool is_latest : {true, false}) {
    DoubtedTable host;
    const HoldTable::Header first = host.header();
    const auto as_of_earlier_release = [&] {
      host.header().beat_ms = first.beat_ms;
      ++host.header().lives;
      return host.save();
    };
    const Owned older = as_of_earlier_release();
    host.open_flows(11s);
    EXPECT_EQ(host.takes_up(is_latest ? as_of_earlier_release() : older), is_latest);
  }
}

TEST(OlderTable, OfAnEarlierReleaseIsKeptThoughTheForwardersStoppedLongBefore) {
  DoubtedTable host;
  host.open_flows(200ms);
  host.fabric.frozen = {1, 2, 3};
  host.fabric.run_for(40s);
  ++host.header().lives;
  host.restart();
  host.fabric.run_for(500ms);
  EXPECT_FALSE(host.fabric.agent(DoubtedTable::kHost)->finished());
  EXPECT_GT(host.fabric.holds(DoubtedTable::kHost), 0U);
}

// As in an upgrade in which an agent's container is slow to come back. No forwarder runs to find it dead.
TEST(OlderTable, TheLatestKeepsItsPlayersThroughALongAbsence) {
  DoubtedTable host;
  WiredFabric& fabric = host.fabric;
  const auto send_over_tcp = [&](const Segment& segment) {
    fabric.to_servers.clear();
    for (uint16_t port = 1; port <= 30; ++port)
      fabric.from_player(1, tcp_packet(flow_from(port, Protocol::kTcp), segment));
    fabric.run_for(200ms);
    return std::exchange(fabric.to_servers, {});
  };
  for (const WiredFabric::Sent& syn : send_over_tcp({.seq = 1000, .flags = tcp::kSyn}))
    fabric.answer_as_server(parse_packet(syn.bytes, Direction::kToServer), 9000);
  const Segment ack{.seq = 1001, .ack = 9001, .flags = tcp::kAck};
  ASSERT_EQ(send_over_tcp(ack).size(), 30U);
  const size_t connections = fabric.holds(DoubtedTable::kHost);
  host.open_flows(200ms);
  const size_t held = fabric.holds(DoubtedTable::kHost);
  ASSERT_GT(connections, 0U);
  ASSERT_GT(held, connections);

  fabric.frozen = {1, 2, 3, DoubtedTable::kHost};
  fabric.run_for(40s);
  fabric.frozen.clear();
  host.restart();
  fabric.run_for(3s);
  ASSERT_FALSE(fabric.agent(DoubtedTable::kHost)->finished());
  const uint64_t delivered = fabric.count(Counter::kDelivered);
  send_over_tcp(ack);
  EXPECT_EQ(fabric.count(Counter::kDelivered), delivered + 30);
  for (int tries = 0; tries < 3; ++tries) host.open_flows(1s);
  EXPECT_EQ(fabric.holds(DoubtedTable::kHost), held);
  EXPECT_EQ(fabric.holds(5) + fabric.holds(6), 60 - held) << "a second server";
}

// Its votes would not say which of the servers had each flow.
TEST(OlderTable, TheLatestKeepsTheUdpFlowsOfSeveralServersThroughALongAbsence) {
  for (const std::optional<Duration> timeout : {std::optional<Duration>{}, {60s}}) {
    DoubtedTable host;
    host.fabric.settings.services.front().udp_timeout = timeout;
    host.open_flows(200ms);
    const size_t held = host.fabric.holds(DoubtedTable::kHost);
    host.fabric.frozen = {1, 2, 3, DoubtedTable::kHost};
    host.fabric.run_for(40s);
    host.fabric.frozen.clear();
    host.restart();
    host.fabric.agent(DoubtedTable::kHost)->set_backends({LocalBackend{}, LocalBackend{}});
    host.fabric.run_for(3s);
    host.open_flows(500ms);
    EXPECT_EQ(host.fabric.agent(DoubtedTable::kHost)->status().counters[Counter::kDelivered], held);
  }
}

TEST(OlderTable, OneWhoseAgentRanNoLongerKeepsThemWhateverTheTimeout) {
  DoubtedTable host;
  host.fabric.settings.services.front().udp_timeout = 3s;
  host.open_flows(200ms);
  const size_t held = host.fabric.holds(DoubtedTable::kHost);
  ASSERT_GT(held, 0U);
  const Time last_run = host.fabric.now + 2s;
  host.fabric.frozen = {1, 2, 3, DoubtedTable::kHost};
  host.fabric.run_for(40s);
  host.fabric.frozen.clear();
  host.fabric.crash_agent(DoubtedTable::kHost);
  host.fabric.agent(DoubtedTable::kHost)->doubt_table(last_run);
  host.fabric.run_for(3s);
  EXPECT_EQ(host.fabric.holds(DoubtedTable::kHost), held);
}

// It has the last beat and the last hold's number, so no node can tell that it lacks flows.
struct UnexposedTable : DoubtedTable {
  UnexposedTable() {
    for (const uint32_t beat = header().beat_ms; header().beat_ms == beat;) fabric.run_for(1ms);
    Owned older = save();
    open_flows(30ms);
    std::memcpy(&older[offsetof(HoldTable::Header, last_hold_id)], &header().last_hold_id, sizeof(uint32_t));
    held = fabric.holds(kHost);
    elsewhere = fabric.holds(5) + fabric.holds(6);
    EXPECT_GT(held, 0U);
    EXPECT_TRUE(takes_up(older));
  }

  // The host takes no new flows, so one whose votes were freed is given to another.
  void send_again() {
    fabric.agent(kHost)->set_fault("closed");
    fabric.run_for(200ms);
    for (int tries = 0; tries < 3; ++tries) open_flows(1s);
  }

  size_t held = 0;
  size_t elsewhere = 0;
};

TEST(OlderTable, ThatHasTheLastBeatGivesNoFlowAway) {
  for (const Duration rest : {0s, 290s}) {
    UnexposedTable host;
    host.fabric.run_for(rest);
    host.send_again();
    EXPECT_EQ(host.fabric.holds(5) + host.fabric.holds(6), host.elsewhere) << "a second server";
    EXPECT_EQ(host.fabric.holds(DoubtedTable::kHost), host.held);
  }
}

TEST(OlderTable, DoesSoBesideASilentSiteUntilItsFlowsHaveEnded) {
  for (const bool have_ended : {false, true}) {
    UnexposedTable host;
    host.fabric.frozen = {3, 6};
    host.fabric.run_for(kUdpIdle + (have_ended ? 5s : -10s));
    host.send_again();
    EXPECT_EQ(host.fabric.holds(DoubtedTable::kHost), have_ended ? 0 : host.held);
    EXPECT_TRUE(!have_ended || host.fabric.holds(5) >= host.held);
  }
}

TEST(OlderTable, NorDoesTheNextAgentThoughItHasAWatermark) {
  UnexposedTable host;
  host.fabric.crash_agent(DoubtedTable::kHost);
  host.fabric.run_for(1s);
  host.fabric.hand_over(DoubtedTable::kHost);
  host.fabric.run_for(60s);
  EXPECT_FALSE(Agent::holds_nothing(host.fabric.settings, host.fabric.table(DoubtedTable::kHost)));
  host.send_again();
  EXPECT_EQ(host.fabric.holds(5) + host.fabric.holds(6), host.elsewhere) << "a second server";
}

TEST(OlderTable, FreesTheVotesOnceItsFlowsMustHaveEnded) {
  UnexposedTable host;
  host.fabric.run_for(kUdpIdle + 40s);
  for (const uint32_t id : {1, 2, 3}) EXPECT_EQ(host.fabric.forwarder(id).status().votes, 0U);
  EXPECT_TRUE(Agent::holds_nothing(host.fabric.settings, host.fabric.table(DoubtedTable::kHost)));
}

TEST(OlderTable, GivesNoFlowToTheServerOfItsTuplesEarlierOne) {
  DoubtedTable host;
  host.open_flows(200ms);
  Owned older = host.save();
  host.fabric.run_for(kUdpIdle + 40s);
  host.open_flows(200ms);
  std::memcpy(older.data(), &host.header(), sizeof(HoldTable::Header));  // No monitor can expose it.
  ASSERT_TRUE(host.takes_up(older));
  host.fabric.agent(DoubtedTable::kHost)->set_backends({LocalBackend{}, LocalBackend{}});
  const auto delivered = [&] {
    return host.fabric.agent(DoubtedTable::kHost)->status().counters[Counter::kDelivered];
  };
  for (int tries = 0; tries < 3; ++tries) host.open_flows(100ms);
  EXPECT_EQ(delivered(), 0U);
}

// Its flows end at a closed port, and their tuples open at other hosts. Then the copy comes back, while the
// forwarders that could expose it restart.
struct ReopenedTuples : DoubtedTable {
  enum class Twist : uint8_t { kNone, kEarlierRelease, kReleasedPort };

  explicit ReopenedTuples(const std::vector<uint32_t>& restarted, int copied_after_s = 0,
                          Twist twist = Twist::kNone) {
    fabric.settings.services.front().udp_timeout = 1s;
    fabric.agent(kHost)->services().set(fabric.settings.services, {});
    for (int second = 0; second < 2; ++second) play(1);
    fabric.agent(kHost)->set_fault("closed");
    is_port_closed = true;
    const uint16_t port = flow_from(1, Protocol::kUdp).service.port;
    if (twist == Twist::kReleasedPort) fabric.agent(kHost)->end_udp_flows(0, {&port, 1});
    for (int second = 0; second < copied_after_s; ++second) play(1);
    const Owned older = save();
    for (int second = 0; second < 40 && fabric.holds(5) + fabric.holds(6) < 30; ++second) play(1);
    is_port_closed = false;
    EXPECT_EQ(fabric.holds(kHost), 0U);
    EXPECT_EQ(fabric.holds(5) + fabric.holds(6), 30U);
    stop_for(20ms);
    std::ranges::copy(older, fabric.table(kHost).begin());
    if (twist == Twist::kEarlierRelease) ++header().lives;
    fabric.restart_forwarders(restarted);
    restart();
    fabric.run_for(3s);
  }

  // Every client sends a datagram, and its server answers. Returns how many the first host's server got.
  size_t play(uint32_t ingress) {
    fabric.to_servers.clear();
    const uint64_t before = fabric.agent(kHost)->status().counters[Counter::kDelivered];
    for (uint16_t port = 1; port <= 30; ++port)
      fabric.from_player(ingress, udp_packet(flow_from(port, Protocol::kUdp)));
    fabric.run_for(500ms);
    const uint64_t delivered = fabric.agent(kHost)->status().counters[Counter::kDelivered] - before;
    for (const WiredFabric::Sent& sent : std::exchange(fabric.to_servers, {})) answer(sent);
    fabric.run_for(500ms);
    return delivered;
  }
  void answer(const WiredFabric::Sent& sent) {
    const Packet packet = parse_packet(sent.bytes, Direction::kToServer);
    if (!is_port_closed || !fabric.agent(kHost)->backend_of(packet.flow))
      return fabric.answer_as_server(packet, 0);
    std::array<uint8_t, kMaxHeaderBytes> buffer;
    const Bytes error = build_unreachable(buffer, packet.flow, Direction::kToClient, Unreachable::kPort);
    fabric.from_server(packet.flow, {error.begin(), error.end()});
  }

  bool is_port_closed = false;
};

TEST(OlderTable, GivesNoFlowToTheServerAtWhoseClosedPortItsTuplesEarlierOneEnded) {
  for (const std::vector<uint32_t>& restarted : {std::vector<uint32_t>{1}, {1, 2}, {1, 2, 3}}) {
    for (const int copied_after_s : {0, 19}) {
      ReopenedTuples host(restarted, copied_after_s);
      for (uint32_t second = 0; second < 45; ++second)
        ASSERT_EQ(host.play(1 + second % 3), 0U)
            << restarted.size() << " restarted, " << copied_after_s << " s";
      EXPECT_EQ(host.fabric.agent(DoubtedTable::kHost)->status().counters[Counter::kDropNoRoute], 0U);
    }
  }
}

TEST(OlderTable, OfAnEarlierReleaseGivesNoReopenedTupleToItsOldServer) {
  ReopenedTuples host({1, 2, 3}, 0, ReopenedTuples::Twist::kEarlierRelease);
  EXPECT_EQ(host.play(1), 0U) << "a second server";
}

bool is_port_unreachable(const Owned& packet) {
  return parse_packet(packet, Direction::kToClient).is_port_unreachable();
}

TEST(OlderTable, SendsNoErrorToATupleThatReopenedAfterItsPortsRelease) {
  ReopenedTuples host({1, 2, 3}, 19, ReopenedTuples::Twist::kReleasedPort);
  host.fabric.to_players.clear();
  EXPECT_EQ(host.play(1), 0U);
  EXPECT_EQ(std::ranges::count_if(host.fabric.to_players, is_port_unreachable), 0);
}

TEST(OlderTable, SendsNoErrorToATupleThatReopenedAfterAPause) {
  DoubtedTable host;
  host.open_flows(200ms);
  host.fabric.agent(DoubtedTable::kHost)->set_fault("closed");
  host.fabric.run_for(kUdpIdle - 1s);
  ASSERT_GT(host.fabric.holds(DoubtedTable::kHost), 0U);
  const Owned older = host.save();
  host.fabric.run_for(8s);
  host.open_flows(1s);
  ASSERT_EQ(host.fabric.holds(5) + host.fabric.holds(6), 30U);
  host.stop_for(20ms);
  std::ranges::copy(older, host.fabric.table(DoubtedTable::kHost).begin());
  host.fabric.restart_forwarders({1, 2, 3});
  host.restart();
  host.fabric.to_players.clear();
  for (int tries = 0; tries < 50; ++tries) host.open_flows(100ms);
  EXPECT_EQ(std::ranges::count_if(host.fabric.to_players, is_port_unreachable), 0);
}

// Earlier releases wrote the number of shards in four bytes, where it now shares them with the time.
TEST(OlderTable, OfAnEarlierReleaseKeepsNoVoteIfItHasAWatermark) {
  DoubtedTable host;
  std::memcpy(&host.fabric.table(DoubtedTable::kHost)[16], &host.fabric.settings.shards, sizeof(uint32_t));
  host.fabric.crash_agent(DoubtedTable::kHost);
  EXPECT_EQ(host.header().shards, host.fabric.settings.shards);
  EXPECT_EQ(host.header().keeps_udp_votes_s, 0);
}

// 0.5.1 set the top bit of that time if it had given up idle flows.
TEST(OlderTable, OfAnEarlierReleaseKeepsNoVoteForThoseFlows) {
  DoubtedTable host;
  host.fabric.table(DoubtedTable::kHost)[19] = 0x80;
  host.fabric.crash_agent(DoubtedTable::kHost);
  EXPECT_EQ(host.header().keeps_udp_votes_s, 0);
  EXPECT_TRUE(Agent::holds_nothing(host.fabric.settings, host.fabric.table(DoubtedTable::kHost)));
}

}  // namespace
}  // namespace ff
