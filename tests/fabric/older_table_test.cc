// An agent that restarts with nothing on its machine to show whether its table is the latest.
#include <gtest/gtest.h>

#include "fabric/gate/hold_table.h"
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
    fabric.agent(kHost)->doubt_table();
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

TEST(KnownIssueOlderTable, IsGivenUpThoughItHasTheLastBeat) {
  DoubtedTable host;
  for (const uint32_t beat = host.header().beat_ms; host.header().beat_ms == beat;) host.fabric.run_for(1ms);
  const Owned older = host.save();
  host.open_flows(30ms);
  ASSERT_GT(host.fabric.holds(DoubtedTable::kHost), 0U);
  expect_known_issue("takes_up", [&] { EXPECT_FALSE(host.takes_up(older)); });
}

}  // namespace
}  // namespace ff
