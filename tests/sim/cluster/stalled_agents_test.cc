// An agent that is silent on a machine whose kernel answers keeps its clients for 5 s, and then has them
// reset.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// The servers are in site 0, and the clients at site 1. Half of them send, and half are silent.
struct Stalling : Steered {
  explicit Stalling(const std::vector<size_t>& forwarders, Duration one_way = 20ms)
      : Steered(plan(forwarders, one_way)) {
    place_in(0);
    stay_at(1, {});
    players.connect_newcomers(48);
    players.connect_newcomers(48, std::nullopt);
    run_for(3s);
  }

  static Plan plan(const std::vector<size_t>& forwarders, Duration one_way) {
    Plan plan = punctual_plan(forwarders, /*udp=*/0.4);
    plan.sites = plan_with(forwarders, one_way).sites;
    return plan;
  }
  void each_host(void (Process::*fault)()) {
    for (Process* host : hosts_of(0)) (host->*fault)();
  }
  ptrdiff_t open() const {
    return std::ranges::count_if(world.history.connections(),
                                 [](const Connection& one) { return !one.ended; });
  }
};

using StalledAgents = testing::TestWithParam<Duration>;
INSTANTIATE_TEST_SUITE_P(OneWay, StalledAgents, testing::Values(20ms, kLongestTrip),
                         [](const auto& one) { return std::to_string(one.param / 1ms) + "ms"; });

TEST_P(StalledAgents, KeepTheirClientsThroughAPauseOrARestart) {
  for (const Duration length : {1500ms, 3000ms, 4980ms}) {
    for (const bool crashes : {false, true}) {
      Stalling stage({3, 1, 1}, GetParam());
      ASSERT_GT(stage.open(), 80);
      stage.each_host(crashes ? &Process::crash : &Process::pause);
      stage.run_for(length);
      stage.each_host(crashes ? &Process::restart : &Process::resume);
      stage.run_for(8s);  // TCP has backed off.
      EXPECT_EQ(stage.reset(), 0);
      stage.expect_all_go_on();
    }
  }
}

TEST_P(StalledAgents, HaveEveryClientResetWithinSevenSecondsIfTheyStayAway) {
  Stalling stage({3, 1, 1}, GetParam());
  stage.each_host(&Process::crash);
  stage.run_for(5s);
  EXPECT_EQ(stage.reset(), 0);
  stage.run_for(2s);
  EXPECT_EQ(stage.open(), 0);
}

// After a long stall the silent clients are probed afresh, which on the longest links takes a second more.
TEST_P(StalledAgents, HaveEveryClientResetSoonerOnceTheirMachinesDie) {
  for (Duration after = 0ms; after < 5s; after += 230ms) {
    Stalling stage({3, 1, 1}, GetParam());
    stage.each_host(&Process::pause);
    stage.run_for(after);
    stage.each_host(&Process::power_off);
    const Duration allowed = GetParam() == kLongestTrip && after > 0ms ? kAnswerDue + 1s : kAnswerDue;
    stage.run_for(std::min<Duration>(allowed, kStalledResetDue - after));
    EXPECT_EQ(stage.open(), 0) << "they died after " << after / 1ms << " ms";
  }
}

TEST_P(StalledAgents, NewClientsGoElsewhereMeanwhile) {
  Stalling stage({3, 1, 1}, GetParam());
  stage.place_in(0);
  stage.hosts_of(0).front()->pause();
  stage.run_for(600ms);
  EXPECT_EQ(stage.newcomers_turned_away(), 0);
  EXPECT_EQ(stage.reset(), 0);
}

TEST_P(StalledAgents, ThoseWhoComeAsTheStallBeginsAreAnsweredInTheEnd) {
  for (Duration ahead = 0ms; ahead < 600ms; ahead += 75ms) {
    Stalling stage({3, 1, 1}, GetParam());
    const std::vector<Client*> clients = stage.players.connect_newcomers(48);
    stage.run_for(ahead);
    stage.each_host(&Process::crash);
    stage.run_for(kStalledResetDue);
    for (const Client* client : clients) EXPECT_TRUE(client->connection().ended) << ahead / 1ms;
  }
}

TEST_P(StalledAgents, OtherSitesAskTheKernelsOfASiteWithNoForwarder) {
  Stalling stage({1, 1, 1}, GetParam());
  stage.forwarder(0, 0).crash();
  stage.run_for(5s);
  ASSERT_EQ(stage.reset(), 0);
  stage.each_host(&Process::pause);
  stage.run_for(4s);
  stage.each_host(&Process::resume);
  stage.run_for(8s);
  EXPECT_EQ(stage.reset(), 0);
  stage.each_host(&Process::crash);
  stage.run_for(kStalledResetDue);
  EXPECT_EQ(stage.open(), 0);
}

TEST_P(StalledAgents, HaveTheirFiveSecondsThoughTheirSiteLosesItsForwardersMeanwhile) {
  for (const Duration after : {0ms, 100ms, 500ms, 3000ms}) {
    for (const bool returns : {true, false}) {
      Stalling stage({1, 1, 1}, GetParam());
      stage.each_host(&Process::pause);
      stage.run_for(after);
      stage.forwarder(0, 0).power_off();
      stage.run_for(4700ms - after);
      if (returns) stage.each_host(&Process::resume);
      stage.run_for(kStalledResetDue - 4700ms);
      EXPECT_EQ(returns ? stage.reset() : stage.open(), 0) << after / 1ms << " " << returns;
    }
  }
}

TEST_P(StalledAgents, AndThoughThoseForwardersComeBackFirst) {
  for (Duration away = 800ms; away < 2600ms; away += 37ms) {
    Stalling stage({1, 1, 1}, GetParam());
    stage.each_host(&Process::crash);
    stage.forwarder(0, 0).crash();
    stage.run_for(away);
    stage.forwarder(0, 0).restart();
    stage.run_for(4700ms - away);
    stage.each_host(&Process::restart);
    stage.run_for(3s);
    EXPECT_EQ(stage.reset(), 0) << away / 1ms;
  }
}

TEST(StalledAgent, ANewMonitorDoesNotUndoItsVerdict) {
  Stalling stage({2, 1, 1});
  stage.each_host(&Process::crash);
  stage.run_for(kStalledResetDue);
  const NodeId host = stage.hosts_of(0).front()->node().id;
  const auto is_back = [&] {
    return !std::ranges::count(stage.fleet.forwarders.back().forwarder()->status().dead_nodes, host);
  };
  stage.forwarder(0, 0).crash();
  stage.forwarder(0, 0).restart();
  EXPECT_FALSE(stage.world.timeline.run_until(is_back, 8s));
}

TEST(StalledAgent, ItKeepsItsClientsThoughItsOnlyMonitorRestarts) {
  for (const Duration after : {0ms, 500ms, 2000ms}) {
    for (const Duration away : {0ms, 500ms}) {
      Stalling stage({1, 1, 1});
      stage.each_host(&Process::crash);
      stage.run_for(after);
      stage.forwarder(0, 0).crash();
      stage.run_for(away);
      stage.forwarder(0, 0).restart();
      stage.run_for(4s - after - away);
      stage.each_host(&Process::restart);
      stage.run_for(2s);
      EXPECT_EQ(stage.reset(), 0) << after / 1ms << " " << away / 1ms;
    }
  }
}

TEST(StalledAgent, AndThoughItsMonitorHasNotReadOfIt) {
  Stalling stage({1, 1, 1});
  stage.forwarder(0, 0).stall_watch();
  stage.fleet.add_host(0);
  stage.run_for(2s);
  const std::vector<Client*> clients = stage.players.connect_newcomers(48);
  stage.run_for(1s);
  const auto is_its = [&](Client* one) {
    return one->connection().server->host + 1 == stage.fleet.hosts.size();
  };
  ASSERT_TRUE(std::ranges::any_of(clients, is_its));
  stage.fleet.hosts.back().pause();
  stage.run_for(4s);
  EXPECT_EQ(stage.reset(), 0);
}

TEST(StalledAgent, ItKeepsItsClientsThoughAMonitorPausesToo) {
  Stalling stage({1, 1, 1});
  stage.each_host(&Process::pause);
  stage.run_for(1500ms);
  stage.pause({&stage.forwarder(0, 0)}, 800ms);
  stage.run_for(2s);
  stage.each_host(&Process::resume);
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 0);
}

}  // namespace
}  // namespace ff::lab::sim
