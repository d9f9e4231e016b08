// An agent's restart takes nothing from the time for which a UDP flow may be idle.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "fabric/tables/hold_table.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

struct IdleFlows : testing::Test {
  static constexpr uint32_t kHost = 4;
  static constexpr uint16_t kFlows = 20;

  IdleFlows() {
    set_fault_of_others("closed");
    EXPECT_EQ(send(), kFlows);
    fabric.agent(kHost)->set_fault("closed");
    set_fault_of_others("");
  }

  void set_fault_of_others(const char* fault) {
    for (const uint32_t host : {5, 6}) fabric.agent(host)->set_fault(fault);
    fabric.run_for(500ms);
  }
  // Returns how many reached their own server.
  size_t send() {
    fabric.to_servers.clear();
    sent_at = fabric.now;
    for (uint16_t port = 1; port <= kFlows; ++port)
      fabric.from_player(1, udp_packet(flow_from(port, Protocol::kUdp)));
    fabric.run_for(500ms);
    return std::ranges::count(fabric.to_servers, kHost, &WiredFabric::Sent::host);
  }
  void idle_until(Duration span) { fabric.run_for(sent_at + span - fabric.now); }
  void restart_after(Duration absence) {
    fabric.frozen = {kHost};
    fabric.run_for(absence);
    fabric.frozen.clear();
    fabric.crash_agent(kHost);
    fabric.agent(kHost)->set_fault("closed");
  }
  // As if the agent had lent them to a kernel, which this fabric lacks.
  void mark_as_lent() {
    for (const Hold& hold : HoldTable::records_in(fabric.table(kHost), fabric.settings))
      const_cast<Hold&>(hold).lent = hold.id != HoldId::kNone;
  }

  WiredFabric fabric;
  Time sent_at;
};

TEST_F(IdleFlows, OutlastAnAbsenceOfTheirAgentInWhichTheirTimeWouldRunOut) {
  idle_until(kUdpIdle - 10s);
  restart_after(40s);
  fabric.run_for(9s);
  EXPECT_EQ(send(), kFlows);
}

TEST_F(IdleFlows, EndNoLaterForItThanItHasLasted) {
  idle_until(100s);
  restart_after(40s);
  idle_until(kUdpIdle + 39s);
  EXPECT_EQ(fabric.holds(kHost), kFlows);
  fabric.run_for(5s);
  EXPECT_EQ(fabric.holds(kHost), 0U);
}

TEST_F(IdleFlows, OutlastAnAbsenceThoughTheNextAgentSoonRestartsOrHandsOver) {
  for (const bool hands_over : {false, true}) {
    for (const Duration again_after : {500ms, 1500ms}) {
      SCOPED_TRACE(testing::Message() << hands_over << " after " << again_after / 1ms);
      idle_until(100s);
      restart_after(12s);
      fabric.run_for(again_after);
      if (hands_over) {
        fabric.hand_over(kHost);
      } else {
        fabric.crash_agent(kHost);
      }
      fabric.agent(kHost)->set_fault("closed");
      idle_until(kUdpIdle + 11s);
      ASSERT_EQ(send(), kFlows);
    }
  }
}

TEST_F(IdleFlows, OutlastAPauseOfTheirAgentLikewise) {
  idle_until(kUdpIdle - 10s);
  fabric.frozen = {kHost};
  fabric.run_for(40s);
  fabric.frozen.clear();
  fabric.run_for(9s);
  EXPECT_EQ(send(), kFlows);
}

TEST_F(IdleFlows, GainAndLoseNothingInAHandover) {
  idle_until(kUdpIdle - 1s);
  fabric.hand_over(kHost);
  fabric.agent(kHost)->set_fault("closed");
  EXPECT_EQ(send(), kFlows);
  idle_until(kUdpIdle - 1s);
  fabric.hand_over(kHost);
  fabric.run_for(4s);
  EXPECT_EQ(fabric.holds(kHost), 0U);
}

// The kernel may have passed a datagram that the last agent never read of.
TEST_F(IdleFlows, ThatTheKernelCarriedCountFromTheRestart) {
  idle_until(15s);
  mark_as_lent();
  restart_after(100ms);
  sent_at = fabric.now;
  idle_until(kUdpIdle - 1s);
  EXPECT_EQ(fabric.holds(kHost), kFlows);
  fabric.run_for(6s);
  EXPECT_EQ(fabric.holds(kHost), 0U);
}

}  // namespace
}  // namespace ff
