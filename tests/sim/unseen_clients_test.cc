// Clients that are well served where the ingress that could end them cannot see it.
#include <gtest/gtest.h>

#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

// UDP clients send every 100 ms, and only the script moves them.
Plan steered_plan(size_t sites, double udp) {
  Plan plan = plan_with(std::vector<size_t>(sites, 1));
  plan.traffic.udp = udp;
  plan.traffic.retransmit = 100ms;
  plan.traffic.punctual = true;
  plan.traffic.longest_life = 1h;
  return plan;
}

struct SteeredStage : Stage {
  explicit SteeredStage(size_t sites, double udp = 1) : Stage(steered_plan(sites, udp)) {
    world.plan.convergence = 1h;
    stay_at(0, {});
  }

  void stay_at(SiteId site, Duration duration) {
    for (SiteId from = 0; from < world.plan.sites.size(); ++from) router.shift(from, site);
    run_for(duration);
  }
  // Between the sites below `first_far` and the others.
  void set_split(SiteId first_far, bool split) {
    for (SiteId near = 0; near < first_far; ++near) {
      for (SiteId far = first_far; far < world.plan.sites.size(); ++far)
        world.network.link(near, far).cuts = world.network.link(far, near).cuts = split ? 1 : 0;
    }
  }
  void lag_tunnels(Duration extra) {
    for (SiteId site = 0; site < world.plan.sites.size(); ++site) lag(site, Channel::kTunnel, extra);
  }
  void expect_served_by_first_site() {
    size_t served = 0;
    for (const Connection& connection : world.history.connections()) {
      if (connection.server == nullptr || connection.server->site != 0) continue;
      ++served;
      EXPECT_FALSE(connection.reset_by_fabric) << connection.name();
    }
    EXPECT_GT(served, 0U);
  }
};

// To the isolated site, its two packets look like a greeting and the retry.
TEST(UnseenClients, AFlowThatOpenedElsewherePassesAnIsolatedSiteAgain) {
  SteeredStage stage(3);
  stage.set_split(1, true);
  stage.run_for(250ms);
  stage.players.connect_newcomers(48);
  stage.stay_at(0, 70ms);
  stage.stay_at(1, 900ms);
  stage.stay_at(0, 100ms);
  stage.stay_at(1, 2s);
  stage.expect_all_go_on();
}

TEST(UnseenClients, OnePacketOpensAFlowLateWhileItStaysAtAnIsolatedSite) {
  SteeredStage stage(3);
  stage.set_split(1, true);
  stage.run_for(250ms);
  stage.lag_tunnels(600ms);
  stage.players.connect_newcomers(48);
  stage.stay_at(0, 270ms);
  stage.stay_at(1, 100ms);
  stage.stay_at(0, 300ms);
  stage.lag_tunnels({});
  stage.run_for(1s);
  stage.set_split(1, false);
  stage.run_for(2s);
  stage.expect_all_go_on();
}

TEST(UnseenClients, AFlowIsAdmittedAcrossASplitThatHasJustBegun) {
  SteeredStage stage(4);
  stage.lag_tunnels(400ms);
  stage.players.connect_newcomers(48);
  stage.run_for(130ms);
  stage.lag_tunnels({});
  stage.set_split(2, true);
  stage.run_for(1280ms);
  stage.set_split(2, false);
  stage.run_for(2s);
  stage.expect_all_go_on();
}

// The host has its verdict before the cut ends, but the connections are younger than a second by then.
TEST(UnseenClients, AConnectionIsAdmittedInASiteThatHasJustBeenCutOff) {
  for (const double udp : {0, 1}) {
    SteeredStage stage(3, udp);
    stage.stay_at(1, {});
    stage.lag_tunnels(400ms);
    stage.players.connect_newcomers(48);
    stage.run_for(130ms);
    stage.lag_tunnels({});
    stage.set_split(1, true);
    stage.run_for(1280ms);
    stage.set_split(1, false);
    stage.run_for(2s);
    stage.expect_served_by_first_site();
  }
}

TEST(UnseenClients, TwoSitesThatWereCutOffTogetherAreHeardAgainOneByOne) {
  SteeredStage stage(5);
  stage.connect();
  stage.set_split(2, true);
  stage.run_for(2s);
  stage.lag(0, Channel::kLiveness, 150ms);
  stage.set_split(2, false);
  stage.run_for(2s);
  stage.expect_served_by_first_site();
}

TEST(UnseenClients, APacketFromBeforeTheVerdictEndsNoFlowOfACutOffSite) {
  SteeredStage stage(3);
  stage.connect();
  stage.set_split(1, true);
  stage.stay_at(0, 800ms);
  stage.stay_at(1, 100ms);
  stage.stay_at(0, 500ms);
  stage.set_split(1, false);
  stage.run_for(2s);
  stage.expect_served_by_first_site();
}

// Until the second site wakes no site has a quorum, so the router has no reason to leave the first.
TEST(UnseenClients, NorDoesOneFromBeforeTheQuorum) {
  SteeredStage stage(3);
  stage.connect();
  stage.set_split(1, true);
  stage.forwarder(1, 0).pause();
  stage.stay_at(0, 2s);
  stage.stay_at(2, 100ms);
  stage.stay_at(0, 100ms);
  stage.forwarder(1, 0).resume();
  stage.run_for(1300ms);
  stage.set_split(1, false);
  stage.run_for(2s);
  stage.expect_served_by_first_site();
}

// The other sites hear the hosts fall silent, and are told their clients' numbers, but never hear them wake.
TEST(UnseenClients, AHostStallsAndWakesInASiteThatIsBrieflyCutOff) {
  for (const SiteId first_far : {1, 2}) {
    SteeredStage stage(5, /*udp=*/0);
    stage.stay_at(first_far - 1, {});
    stage.players.connect_newcomers(48, std::nullopt);
    stage.run_for(2s);
    stage.world.timeline.after(800ms, [&] { stage.set_split(first_far, true); });
    stage.pause(stage.hosts_of(0), 850ms);
    stage.run_for(850ms);
    stage.set_split(first_far, false);
    stage.run_for(2s);
    stage.expect_served_by_first_site();
  }
}

// A connection that opened as the site woke would be too young at the others' last moment.
TEST(UnseenClients, ASiteThatIsCutOffInAStallAdmitsNoSynThatWaited) {
  SteeredStage stage(3, /*udp=*/0);
  stage.stay_at(1, {});
  stage.players.connect_newcomers(48);
  stage.world.timeline.after(160ms, [&] { stage.set_split(1, true); });
  stage.pause(stage.fleet.processes_of(0), 800ms);
  stage.run_for(980ms);
  stage.set_split(1, false);
  stage.run_for(2s);
  EXPECT_EQ(stage.reset(), 0);
}

}  // namespace
}  // namespace ff::lab::sim
