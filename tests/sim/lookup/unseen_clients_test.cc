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

// The site hears the host for half a second longer than the majority, whose verdict covers both faults.
TEST(UnseenClients, AHostStallsAsAShortCutEndsThatLeftItWithOneOtherSite) {
  SteeredStage stage(5, /*udp=*/0);
  stage.stay_at(1, {});
  stage.connect();
  stage.set_split(2, true);
  stage.run_for(500ms);
  stage.world.timeline.after(100ms, [&] { stage.set_split(2, false); });
  stage.pause(stage.fleet.processes_of(0), 900ms);
  stage.run_for(2s);
  stage.expect_served_by_first_site();
}

// The router has them across for as long as a stall on their own side lowers its routes.
TEST(UnseenClients, ClientsAreAcrossAnEvenSplitForLittleOverASecond) {
  for (const double udp : {0, 1}) {
    SteeredStage stage(4, udp);
    stage.connect();
    stage.set_split(2, true);
    stage.stay_at(0, 700ms);
    stage.stay_at(2, 1200ms);
    stage.stay_at(0, 2s);
    stage.expect_served_by_first_site();
  }
}

// To site 2 it looks like a client that had stayed, and was quiet.
TEST(UnseenClients, AClientComesBackLateInASplitAndLeavesAgain) {
  for (const double udp : {0, 1}) {
    SteeredStage stage(4, udp);
    stage.stay_at(2, {});
    stage.connect();
    stage.stay_at(0, 500ms);
    stage.set_split(2, true);
    stage.stay_at(0, 1s);
    stage.stay_at(2, 800ms);
    stage.stay_at(0, 2s);
    stage.expect_served_by_first_site();
  }
}

// The hosts know of no running forwarder but those that have spoken to them, and site 1's spoke first.
TEST(UnseenClients, AHostWithAnOldMembershipLosesAllForwardersButOne) {
  SteeredStage stage(5, /*udp=*/0);
  for (Process* host : stage.hosts_of(0)) host->stall_watch();
  for (SiteId site = 1; site < 5; ++site) {
    stage.restart(stage.forwarder(site, 0));
    stage.stay_at(site, {});
    stage.connect();
  }
  for (const SiteId site : {0, 2, 3, 4}) stage.forwarder(site, 0).crash();
  stage.stay_at(1, 4s);
  stage.expect_served_by_first_site();
}

// The one forwarder that is left has not heard of the hosts, and those that had are gone.
TEST(UnseenClients, AForwarderWithAnOldMembershipOutlivesAllOthers) {
  SteeredStage stage(3, /*udp=*/0);
  stage.forwarder(0, 0).stall_watch();
  for (Host& host : stage.fleet.hosts) host.set_backend(0, 100, /*draining=*/true);
  stage.fleet.add_host(1);
  for (SiteId from = 1; from < 3; ++from)
    stage.world.network.link(from, 0).lag[static_cast<size_t>(Channel::kTable)] = 1h;
  stage.stay_at(1, 1s);
  stage.connect();
  for (const SiteId site : {1, 2}) stage.forwarder(site, 0).crash();
  stage.stay_at(0, 900ms);
  EXPECT_EQ(stage.reset(), 0);
}

// Only site 2's host can tell site 1 that site 0 is not dead.
TEST(UnseenClients, ALinkIsCutWhileTheThirdSiteHasNoForwarder) {
  SteeredStage stage(3, /*udp=*/0);
  stage.connect();
  stage.forwarder(2, 0).crash();
  stage.run_for(1s);
  stage.cut(0, 1);
  stage.run_for(2s);
  stage.stay_at(1, 300ms);
  stage.stay_at(0, 2s);
  stage.expect_served_by_first_site();
}

TEST(UnseenClients, AClientIsBackAtAnIsolatedSiteJustBeforeItHearsTheOthers) {
  SteeredStage stage(3, /*udp=*/0);
  stage.connect();
  stage.set_split(1, true);
  stage.stay_at(0, 650ms);
  stage.stay_at(1, 880ms);
  stage.lag(1, Channel::kLiveness, 40ms);
  stage.lag(2, Channel::kLiveness, 40ms);
  stage.set_split(1, false);
  stage.stay_at(0, 2s);
  for (const Connection& connection : stage.world.history.connections())
    EXPECT_FALSE(connection.server->site != 0 && connection.reset_by_fabric) << connection.name();
}

// Each flow sends once a second to site 2, and its host is in site 0. One that is open, or whose round is
// under way, as the split begins then ends, and its tuple's next flow begins in site 0.
TEST(UnseenClients, ATuplesNextFlowBeginsBeyondTheSplitJustAfterTheLastOnesPacket) {
  for (const Duration split_after : {50ms, 70ms, 900ms, 980ms}) {
    for (Duration next_after = 30ms; next_after <= 630ms; next_after += 200ms) {
      SCOPED_TRACE(fmt::format("{} ms, {} ms", split_after / 1ms, next_after / 1ms));
      SteeredStage stage(4);
      stage.world.plan.traffic.retransmit = 1s;
      for (Host& host : stage.fleet.hosts) host.set_backend(0, 100, /*draining=*/host.node().site != 0);
      stage.stay_at(2, 200ms);
      const std::vector<Client*> clients = stage.players.connect_newcomers(48);
      stage.run_for(split_after);
      stage.set_split(2, true);
      stage.run_for((split_after < 500ms ? 1s : 2s) - split_after + next_after);
      stage.players.close_all();
      stage.stay_at(0, {});
      for (const Client* client : clients) stage.players.reconnect(client->connection());
      stage.run_for(2s);
      for (const Connection& connection : stage.world.history.connections())
        ASSERT_FALSE(connection.previous != nullptr && connection.reset_by_fabric) << connection.name();
    }
  }
}

// Between two short cuts there is a way round by site 2, but for too short a time to be found.
TEST(UnseenClients, TwoShortCutsAreNotTakenForOne) {
  Plan plan = steered_plan(3, /*udp=*/0);
  plan.sites[0].delay_to[2] = plan.sites[2].delay_to[0] = 170ms;
  Stage stage(std::move(plan));
  stage.world.plan.convergence = 1h;
  for (const SiteId site : {1, 2}) stage.router.shift(site, 0);
  stage.players.connect_newcomers(48);
  stage.run_for(2s);
  const auto set_cut = [&](SiteId peer, int cuts, Duration then) {
    stage.world.network.link(0, peer).cuts = stage.world.network.link(peer, 0).cuts = cuts;
    stage.run_for(then);
  };
  set_cut(1, 1, {});
  set_cut(2, 1, 700ms);
  set_cut(2, 0, 200ms);
  set_cut(2, 1, 850ms);
  set_cut(1, 0, {});
  set_cut(2, 0, 2s);
  EXPECT_EQ(stage.reset(), 0);
}

TEST(UnseenClients, AnEarlierTryOpensAFlowLateWhileItIsAtALongIsolatedSite) {
  SteeredStage stage(3);
  stage.set_split(1, true);
  stage.stay_at(1, 2s);
  stage.lag_tunnels(700ms);
  stage.players.connect_newcomers(48);
  stage.run_for(70ms);
  stage.stay_at(0, 300ms);
  stage.lag_tunnels({});
  stage.run_for(1100ms);
  stage.stay_at(1, 2s);
  EXPECT_EQ(stage.reset(), 0);
}

// Their host has had one packet of each when the split begins.
TEST(UnseenClients, YoungSteadyFlowsAreServedOnceTheyAreOnTheirHostsSide) {
  SteeredStage stage(4);
  for (Host& host : stage.fleet.hosts) host.set_backend(0, 100, /*draining=*/host.node().site != 0);
  stage.stay_at(2, 200ms);
  stage.players.connect_newcomers(48);
  stage.run_for(90ms);
  stage.set_split(2, true);
  stage.run_for(900ms);
  stage.stay_at(0, 400ms);
  for (const Connection& connection : stage.world.history.connections())
    EXPECT_GT(connection.streams[static_cast<size_t>(Direction::kToServer)].delivered, 10U)
        << connection.name();
}

}  // namespace
}  // namespace ff::lab::sim
