// Forwarders that start while a lost site's clients still wait for their answers.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

Plan quiet_plan(size_t sites, size_t hosts) {
  Plan plan = punctual_plan(std::vector<size_t>(sites, 2), /*udp=*/1, 20s);
  plan.sites[0].hosts = hosts;
  return plan;
}

// Quiet flows, whose servers are in site 0.
struct QuietFlows : Steered {
  explicit QuietFlows(size_t sites, size_t hosts = 2) : Steered(quiet_plan(sites, hosts)) {
    place_in(0);
    stay_at(1, {});
    players.connect_newcomers(48);
    run_for(2s);
  }
};

ptrdiff_t reset_in_time(size_t sites, Duration forwarders_dark_for, size_t hosts = 2) {
  QuietFlows stage(sites, hosts);
  stage.darken(0);
  stage.run_for(forwarders_dark_for);
  for (Process* forwarder : stage.fleet.forwarders_of(0)) forwarder->power_on();
  stage.run_for(2s - forwarders_dark_for);
  const ptrdiff_t in_time = stage.reset();
  stage.run_for(1s);
  EXPECT_EQ(stage.reset(), 48);
  return in_time;
}

// The site has had its verdict, and the errors wait for their last moment.
TEST(ASitesForwardersReturnFirst, AndQuietFlowsAreResetInTime) {
  for (const size_t sites : {3, 6}) {
    for (Duration dark_for = 1200ms; dark_for <= 1800ms; dark_for += 50ms)
      EXPECT_EQ(reset_in_time(sites, dark_for), 48) << sites << " sites, " << dark_for / 1ms << " ms";
  }
}

// The hosts were only cut off, and their new monitors hear them before that moment.
TEST(ASitesForwardersReturnFirst, AndHostsThatFollowInTimeKeepTheirFlows) {
  for (Duration cut_for = 1200ms; cut_for <= 1500ms; cut_for += 50ms) {
    QuietFlows stage(3);
    stage.set_split(1, true);
    for (Process* forwarder : stage.fleet.forwarders_of(0)) forwarder->crash();
    stage.run_for(cut_for);
    stage.set_split(1, false);
    for (Process* forwarder : stage.fleet.forwarders_of(0)) forwarder->restart();
    stage.pause(stage.hosts_of(0), 1600ms - cut_for);
    stage.run_for(3s);
    EXPECT_EQ(stage.reset(), 0) << cut_for / 1ms;
  }
}

// The site has no verdict yet, and its new monitors have not watched the hosts fall silent.
TEST(ASitesForwardersReturnFirst, BeforeItsVerdictAndItsFlowsAreResetInTime) {
  EXPECT_EQ(reset_in_time(3, 600ms), 48);
  for (const size_t sites : {3, 6}) {
    for (Duration dark_for = 700ms; dark_for < 1200ms; dark_for += 50ms)
      EXPECT_EQ(reset_in_time(sites, dark_for), 48) << sites << " sites, " << dark_for / 1ms << " ms";
  }
}

// The other sites have then heard the hosts themselves, and list them.
TEST(ASitesForwardersReturnFirst, ThoughTheyLostTheirPowerFirst) {
  for (const Duration dark_for : {900ms, 1000ms, 1100ms}) {
    QuietFlows stage(3);
    for (Process* forwarder : stage.fleet.forwarders_of(0)) forwarder->power_off();
    stage.run_for(250ms);
    for (Process* host : stage.hosts_of(0)) host->power_off();
    stage.run_for(dark_for);
    for (Process* forwarder : stage.fleet.forwarders_of(0)) forwarder->power_on();
    stage.run_for(2s - dark_for);
    EXPECT_EQ(stage.reset(), 48) << dark_for / 1ms << " ms";
  }
}

// The list of its hosts is then too long to come with the monitors' first word.
TEST(ASitesForwardersReturnFirst, AndTheFlowsOfItsManyHostsAreResetInTime) {
  for (const Duration dark_for : {1000ms, 1500ms})
    EXPECT_EQ(reset_in_time(3, dark_for, /*hosts=*/60), 48) << dark_for / 1ms << " ms";
}

// The cut is just too short for a verdict, and the hosts are slow to find their new monitors.
TEST(ASitesForwardersReturnFirst, BeforeItsVerdictAndHostsThatFollowKeepTheirFlows) {
  for (const size_t hosts : {2, 60}) {
    QuietFlows stage(3, hosts);
    stage.set_split(1, true);
    stage.run_for(1s);
    stage.set_split(1, false);
    for (Process* forwarder : stage.fleet.forwarders_of(0)) {
      forwarder->crash();
      forwarder->restart();
    }
    stage.pause(stage.hosts_of(0), 400ms);
    stage.run_for(3s);
    EXPECT_EQ(stage.reset(), 0) << hosts;
  }
}

// Flows that were offered to the dead site's hosts are refused at its verdict. That needs both other sites,
// and the new monitor must first listen for as long as the old one.
TEST(KnownIssueDeadlines, AUdpFlowIsAnsweredInTimeThoughAForwarderRestartsAfterASiteOfThreeDies) {
  const auto slowest_answer = [](Duration restarts_after) {
    Stage stage(punctual_plan({1, 1, 1}, /*udp=*/1, 1s));
    stage.run_for(1s);
    stage.darken(0);
    stage.players.connect_newcomers(48);
    stage.run_for(restarts_after);
    stage.forwarder(1, 0).crash();
    stage.run_for(200ms);
    stage.forwarder(1, 0).restart();
    stage.run_for(4s);
    Duration slowest{};
    for (const Connection& one : stage.world.history.connections()) {
      const Time answered = one.established.value_or(one.ended.value_or(stage.world.now()));
      slowest = std::max(slowest, answered - one.first_sent);
    }
    return slowest / 1ms;
  };
  EXPECT_LE(slowest_answer(3s), 2000);
  for (const Duration restarts_after : {700ms, 1500ms}) {
    const int64_t slowest = slowest_answer(restarts_after);
    EXPECT_LE(slowest, 3000);
    expect_known_issue("answered late", [&] { EXPECT_LE(slowest, 2000) << "answered late"; });
  }
}

}  // namespace
}  // namespace ff::lab::sim
