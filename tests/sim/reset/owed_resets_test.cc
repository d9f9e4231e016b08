// A server aborts its connections just as the fabric loses or spoils its RSTs, and their clients only listen.
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// The servers are in site 1.
struct Kicking : Routed {
  static Plan plan_of(SiteSet exit_sites, Duration grace = {}) {
    Plan plan = punctual_plan({1, 2, 1}, /*udp=*/0);
    plan.settings.exit_sites = exit_sites;
    plan.settings.services.front().grace = grace;
    plan.traffic.streamed = grace > Duration{} ? 1 : 0;
    return plan;
  }

  Kicking(Plan plan, SiteId ingress) : Routed(std::move(plan)) {
    place_in(1);
    stay_at(ingress, {});
    players.connect_newcomers(48, std::nullopt);
    run_for(3s);
  }

  Host& host() { return *static_cast<Host*>(hosts_of(1).front()); }
  ptrdiff_t waiting() const {
    return std::ranges::count_if(world.history.connections(), [](const auto& one) { return !one.ended; });
  }
};

TEST(OwedResets, OutliveTheirExit) {
  for (const Duration after : {0ms, 100ms, 180ms}) {
    Kicking stage(Kicking::plan_of(SiteSet::all()), /*ingress=*/0);
    stage.forwarder(1, 0).power_off();
    stage.run_for(after);
    stage.host().abort_connections();
    stage.run_for(100ms);
    ASSERT_GT(stage.waiting(), 0);
    stage.run_for(1900ms - after);
    EXPECT_EQ(stage.waiting(), 0);
  }
}

TEST(OwedResets, AndItsWholeSiteThoughTheirClientsCameInThere) {
  Plan plan = Kicking::plan_of({});
  plan.settings.exit_sites.add(2);
  plan.convergence = 4s;
  Kicking stage(std::move(plan), /*ingress=*/2);
  stage.darken(2);
  stage.host().abort_connections();
  stage.run_for(100ms);
  ASSERT_GT(stage.waiting(), 0);
  stage.run_for(5900ms);
  EXPECT_EQ(stage.waiting(), 0);
}

TEST(OwedResets, AndACutThatIsLongerThanTheirHoldsLast) {
  Kicking stage(Kicking::plan_of(SiteSet::all(), 40s), /*ingress=*/0);
  stage.host().set_unplugged(true);
  stage.host().abort_connections();
  stage.run_for(30s);
  ASSERT_GT(stage.waiting(), 0);
  stage.host().set_unplugged(false);
  stage.run_for(2s);
  EXPECT_EQ(stage.waiting(), 0);
}

TEST(OwedResets, AreNotSpoiltByTheBrake) {
  Kicking stage(Kicking::plan_of({}, 9s), /*ingress=*/0);
  stage.cut(1, 0);
  stage.cut(1, 2);
  stage.run_for(3s);
  ASSERT_GT(stage.fleet.counters()[Counter::kDropCutOff], 0U);
  stage.host().abort_connections();
  stage.run_for(300ms);
  EXPECT_EQ(stage.waiting(), 0);
}

TEST(OwedResets, CostNoProbeInACalm) {
  Kicking stage(Kicking::plan_of(SiteSet::all()), /*ingress=*/0);
  stage.host().abort_connections();
  stage.run_for(3s);
  EXPECT_EQ(stage.waiting(), 0);
  EXPECT_EQ(stage.fleet.counters()[Counter::kProbeKeepalive], 0U);
}

// After a long rest no forwarder has its route.
TEST(OwedResets, AClientsOwnWaitsForAStalledAgent) {
  for (const Duration rest : {0s, 30s}) {
    for (const SiteId ingress : {0, 1}) {
      Kicking stage(Kicking::plan_of({}), ingress);
      stage.run_for(rest);
      stage.host().pause();
      stage.run_for(400ms);
      for (Client& client : stage.players.clients()) client.leave(End::kAborted);
      stage.run_for(2s);
      stage.host().resume();
      stage.run_for(500ms);
      EXPECT_EQ(std::ranges::count(stage.world.history.connections(), false, &Connection::server_gave_up), 0)
          << rest / 1s << " s, at site " << int{ingress};
    }
  }
}

}  // namespace
}  // namespace ff::lab::sim
