// The Internet may go on sending a lost site's players there for a minute.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// Silent clients and their servers are at site 0, which then loses power.
struct Stranded : Routed {
  static Plan far_apart(size_t sites, bool hurries_syn) {
    Plan plan = punctual_plan(std::vector<size_t>(sites, 2), /*udp=*/0, 100ms, Kind::kMixed);
    for (size_t from = 0; from < sites; ++from) {
      for (size_t to = 0; to < sites; ++to) plan.sites[from].delay_to[to] = from == to ? 100us : 120ms;
    }
    plan.traffic.hurries_syn = hurries_syn;
    return plan;
  }
  Stranded(size_t sites, Duration router_takes, bool hurries_syn = false)
      : Routed(far_apart(sites, hurries_syn)) {
    world.plan.slow_withdrawal = router_takes;
    place_in(0);
    stay_at(0, 1s);
    players.connect_newcomers(48, std::nullopt);
    run_for(2s);
    // Game servers close some connections themselves.
    open =
        std::ranges::count_if(world.history.connections(), [](const Connection& one) { return !one.ended; });
    EXPECT_GT(open, 30);
    darken(0);
  }
  uint64_t probes() { return fleet.counters()[Counter::kProbeDyingHost]; }

  ptrdiff_t open = 0;
};

TEST(SlowRouter, SilentClientsAreResetWithinTwoSecondsOfTheirRoutesMove) {
  for (const size_t sites : {3, 6}) {
    for (const Duration router_takes : {2300ms, 16'000ms, 16'500ms, 41'700ms, 60'000ms}) {
      SCOPED_TRACE(fmt::format("{} sites, {} ms", sites, router_takes / 1ms));
      Stranded stage(sites, router_takes);
      stage.run_for(router_takes);
      EXPECT_EQ(stage.reset(), 0);
      stage.run_for(2s);
      EXPECT_EQ(stage.reset(), stage.open);
      const uint64_t probes = stage.probes();
      stage.run_for(5s);
      EXPECT_EQ(stage.probes(), probes);
    }
  }
}

TEST(KnownIssueSlowRouter, SilentClientsAreResetThoughTheirRouteMovesAfterOverAMinute) {
  Stranded stage(3, 75s);
  stage.run_for(77s);
  expect_known_issue("still wait", [&] { EXPECT_EQ(stage.reset(), stage.open) << "some still wait"; });
}

TEST(SlowRouter, SilentClientsAreResetWhenTheirSiteReturnsEmpty) {
  for (const Duration dark_for : {3s, 20s, 50s}) {
    Stranded stage(6, 60s);
    stage.run_for(dark_for);
    for (Process* process : stage.fleet.processes_of(0)) process->power_on();
    stage.run_for(stage.world.plan.convergence + 2s);
    EXPECT_EQ(stage.reset(), stage.open) << dark_for / 1s;
  }
}

TEST(SlowRouter, AClientThatNeverAnswersCostsABoundedNumberOfProbes) {
  Stranded stage(6, 1h);
  stage.run_for(65s);
  const uint64_t probes = stage.probes();
  EXPECT_LE(probes, static_cast<uint64_t>(stage.open) * 70);
  stage.run_for(30s);
  EXPECT_EQ(stage.probes(), probes);
}

// The site's links come up 350 ms after its forwarders, and etcd after 900 ms.
size_t refused_by_a_returning_site(bool hurries_syn, Duration clients_begin_earlier) {
  Stranded stage(6, 60s, hurries_syn);
  for (Host& host : stage.fleet.hosts) {
    if (host.running()) host.set_backend(0, 100, /*draining=*/false);
  }
  stage.run_for(6s);
  const std::vector<Client*> clients = stage.players.connect_newcomers(48);
  stage.run_for(clients_begin_earlier);
  stage.world.etcd.stop();
  stage.set_split(1, true);
  for (Process* process : stage.fleet.processes_of(0)) process->power_on();
  stage.run_for(350ms);
  stage.set_split(1, false);
  stage.run_for(550ms);
  stage.world.etcd.start();
  stage.run_for(2s);
  return Stage::refused_of(clients);
}

// The clients resend their SYNs every 100 ms, and a later one opens the connection.
TEST(SlowRouter, AReturningSiteRefusesNobody) {
  EXPECT_EQ(refused_by_a_returning_site(/*hurries_syn=*/true, 200ms), 0U);
}

TEST(KnownIssueSlowRouter, AReturningSiteRefusesNoClientThatResendsAfterASecond) {
  const size_t refused = refused_by_a_returning_site(/*hurries_syn=*/false, 0ms);
  expect_known_issue("were refused", [&] { EXPECT_EQ(refused, 0U) << "were refused"; });
}

}  // namespace
}  // namespace ff::lab::sim
