// One forwarder is short of CPU while a host or a site dies.
#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

ptrdiff_t still_open(const Stage& stage) {
  return std::ranges::count_if(stage.world.history.connections(),
                               [](const Connection& one) { return !one.ended; });
}

TEST(ASlowForwarder, StillTellsALostSitesSilentUdpClients) {
  Steered stage(punctual_plan({1, 1, 1}, /*udp=*/1, 100ms, Kind::kMixed));
  stage.place_in(0);
  stage.players.connect_newcomers(48, std::nullopt);
  stage.run_for(1s);
  ASSERT_GT(still_open(stage), 40);
  stage.darken(0);
  stage.run_for(900ms);
  stage.forwarder(1, 0).starve(80ms, 10ms, stage.world.now() + 4s);
  stage.run_for(7s);
  EXPECT_EQ(still_open(stage), 0);
}

struct Share {
  Duration waits;
  Duration runs;
};

// The servers are in site 1, and the clients at site 2. Half of them send, and half are silent.
struct BesideASlowOne : Steered {
  BesideASlowOne(const std::vector<size_t>& forwarders, SiteId slow_site, Share share)
      : Steered(punctual_plan(forwarders, /*udp=*/0, 100ms, Kind::kMixed)) {
    place_in(1);
    stay_at(2, {});
    players.connect_newcomers(48, std::nullopt);
    players.connect_newcomers(48);
    run_for(1s);
    forwarder(slow_site, 0).starve(share.waits, share.runs, world.now() + 30s);
    run_for(2s);
    EXPECT_GT(still_open(*this), 80);
  }

  int64_t ms_until_all_end() {
    const Time began = world.now();
    world.timeline.run_until([&] { return still_open(*this) == 0; }, 20s);
    return (world.now() - began) / 1ms;
  }
};

using ASlowMonitor = testing::TestWithParam<Share>;
INSTANTIATE_TEST_SUITE_P(Runs, ASlowMonitor,
                         testing::Values(Share{70ms, 30ms}, Share{70ms, 10ms}, Share{95ms, 5ms},
                                         Share{170ms, 5ms}, Share{210ms, 40ms}, Share{300ms, 5ms},
                                         Share{700ms, 300ms}),
                         [](const auto& one) {
                           return std::to_string(one.param.runs / 1ms) + "msIn" +
                                  std::to_string((one.param.waits + one.param.runs) / 1ms);
                         });

TEST_P(ASlowMonitor, HidesNoHostsDeath) {
  for (const size_t monitors : {3, 2}) {
    BesideASlowOne stage({1, monitors, 1}, 1, GetParam());
    stage.hosts_of(1).front()->power_off();
    EXPECT_LE(stage.ms_until_all_end(), kAnswerDue / 1ms) << monitors;
  }
}

TEST_P(ASlowMonitor, HidesNoSitesDeath) {
  BesideASlowOne stage({2, 1, 1}, 0, GetParam());
  stage.darken(1);
  EXPECT_LE(stage.ms_until_all_end(), kAnswerDue / 1ms);
}

// Nobody else can give the verdict, and it needs a few turns to be sure of the silence.
TEST_P(ASlowMonitor, ThatIsItsSitesOnlyOneCostsAFewOfItsTurns) {
  BesideASlowOne stage({1, 1, 1}, 1, GetParam());
  stage.hosts_of(1).front()->power_off();
  EXPECT_LE(stage.ms_until_all_end(), std::max(kAnswerDue, 10 * GetParam().waits) / 1ms);
}

TEST(KnownIssueStarvedDuties, ASitesOnlyForwarderHidesNoHostsDeath) {
  BesideASlowOne stage({1, 1, 1}, 1, {700ms, 5ms});
  stage.hosts_of(1).front()->power_off();
  const int64_t took_ms = stage.ms_until_all_end();
  expect_known_issue("reset late", [&] { EXPECT_LE(took_ms, kAnswerDue / 1ms) << "they were reset late"; });
}

TEST_P(ASlowMonitor, TakesNoStalledAgentForDead) {
  for (const size_t monitors : {3, 1}) {
    BesideASlowOne stage({1, monitors, 1}, 1, GetParam());
    stage.hosts_of(1).front()->pause();
    stage.run_for(4900ms);
    stage.hosts_of(1).front()->resume();
    stage.run_for(2s);
    EXPECT_EQ(stage.reset(), 0) << monitors;
  }
}

TEST_P(ASlowMonitor, NorIfNoOtherSiteCanAskTheKernel) {
  Steered stage(punctual_plan({1}, /*udp=*/0, 100ms, Kind::kMixed));
  stage.connect();
  stage.forwarder(0, 0).starve(GetParam().waits, GetParam().runs, stage.world.now() + 30s);
  stage.run_for(2s);
  stage.hosts_of(0).front()->pause();
  const auto has_verdict = [&] {
    return !stage.fleet.forwarders.front().forwarder()->status().dead_nodes.empty();
  };
  EXPECT_FALSE(stage.world.timeline.run_until(has_verdict, 4900ms));
}

// The players come to site 2, and site 1 is lost. A node that has stopped for good costs them nothing after
// 10 s, and one that runs now and then should be no worse.
void expect_no_worse_than_stopped(const std::function<Process&(Stage&)>& choose) {
  const auto turned_away = [&](bool runs) {
    Steered stage(punctual_plan({2, 2, 2}, /*udp=*/0.3, 100ms, Kind::kMixed));
    stage.stay_at(2, {});
    Process& slow = choose(stage);
    runs ? slow.starve(700ms, 5ms, stage.world.now() + 60s) : slow.pause();
    stage.run_for(10s);
    stage.darken(1);
    stage.run_for(3s);
    size_t count = 0;
    for (int wave = 0; wave < 8; ++wave) count += stage.newcomers_turned_away();
    return count;
  };
  EXPECT_EQ(turned_away(false), 0);
  EXPECT_EQ(turned_away(true), 0);
}

TEST(AStarvedAgent, IsGivenNoNewPlayers) {
  expect_no_worse_than_stopped([](Stage& stage) -> Process& { return *stage.hosts_of(0).front(); });
}

TEST(AStarvedForwarder, LosesTheSeatsThatOtherSitesNeed) {
  expect_no_worse_than_stopped([](Stage& stage) -> Process& { return stage.forwarder(0, 0); });
}

size_t seats_of(ForwarderProcess& forwarder) { return forwarder.forwarder()->status().seats; }
bool has_its_duties(ForwarderProcess& forwarder) {
  return seats_of(forwarder) > 0 && forwarder.announcement() == Announcement::kPreferred;
}

TEST(AStarvedForwarder, GivesUpItsSeatsAndRouteUntilItHasRecovered) {
  Stage stage(plan_with({2, 2, 2}));
  stage.connect();
  ForwarderProcess& slow = stage.fleet.forwarders.front();
  slow.starve(300ms, 5ms, stage.world.now() + 10s);
  stage.run_for(4s);
  for (int second = 0; second < 6; ++second, stage.run_for(1s)) {
    EXPECT_EQ(seats_of(slow), 0);
    EXPECT_NE(slow.announcement(), Announcement::kPreferred);
  }
  EXPECT_TRUE(stage.world.timeline.run_until([&] { return has_its_duties(slow); }, 8s));
  EXPECT_EQ(stage.reset(), 0);
}

TEST(AStarvedForwarder, TakesTheSeatsBackIfItsSiblingDies) {
  Stage stage(plan_with({2, 2, 2}));
  stage.connect();
  ForwarderProcess& slow = stage.fleet.forwarders.front();
  slow.starve(300ms, 5ms, stage.world.now() + 60s);
  stage.run_for(5s);
  ASSERT_EQ(seats_of(slow), 0);
  stage.forwarder(0, 1).crash();
  EXPECT_TRUE(stage.world.timeline.run_until([&] { return seats_of(slow) > 0; }, 30s));
  EXPECT_EQ(stage.reset(), 0);
}

TEST(AStarvedForwarder, CarriesOnIfItsPeersAreShortOfTimeToo) {
  for (const size_t each : {1, 2}) {
    for (const Duration others_wait : {Duration{90ms}, Duration{300ms}}) {
      Stage stage(plan_with({each, each, each}));
      const Time end = stage.world.now() + 10s;
      ForwarderProcess& slow = stage.fleet.forwarders.front();
      for (Process& one : stage.fleet.forwarders) one.starve(&one == &slow ? 300ms : others_wait, 5ms, end);
      const auto is_relieved = [&] { return slow.forwarder()->status().relieved || seats_of(slow) == 0; };
      EXPECT_FALSE(stage.world.timeline.run_until(is_relieved, 20s)) << each << " " << others_wait / 1ms;
    }
  }
}

void expect_seats_kept(Stage& stage) {
  ForwarderProcess& slow = stage.fleet.forwarders.front();
  slow.starve(300ms, 5ms, stage.world.now() + 10s);
  EXPECT_FALSE(stage.world.timeline.run_until([&] { return seats_of(slow) == 0; }, 8s));
  EXPECT_TRUE(slow.forwarder()->status().relieved);
}

TEST(AStarvedForwarder, KeepsItsSeatsIfEveryQuorumNeedsThem) {
  Stage stage(plan_with({2, 2, 2}));
  stage.darken(1);
  stage.run_for(8s);
  expect_seats_kept(stage);
}

TEST(AStarvedForwarder, KeepsItsSeatsIfItsSiblingHasNoRoom) {
  Plan plan = punctual_plan({2, 2, 2}, /*udp=*/0);
  plan.settings.max_flows = 256;
  Stage stage(plan);
  for (int wave = 0; wave < 6; ++wave) stage.connect();
  ASSERT_GT(stage.fleet.forwarders.front().forwarder()->status().active_votes, 110);
  expect_seats_kept(stage);
}

TEST(AForwarderThatPausesTwice, KeepsItsDuties) {
  Stage stage(plan_with({2, 2, 2}));
  ForwarderProcess& slow = stage.fleet.forwarders.front();
  slow.starve(900ms, 100ms, stage.world.now() + 1500ms);
  EXPECT_FALSE(stage.world.timeline.run_until([&] { return slow.forwarder()->status().relieved; }, 8s));
}

// As when a congested machine's queues fill.
TEST(AGrowingQueue, MakesNoSiteSeemDead) {
  Steered stage(punctual_plan({1, 1, 1}, /*udp=*/0, 100ms, Kind::kMixed));
  stage.connect();
  for (Duration queue = 10ms; queue < 3s; queue += 10ms) {
    for (const SiteId site : {0, 1, 2}) {
      for (const Channel channel : {Channel::kTunnel, Channel::kTable, Channel::kLiveness}) {
        stage.lag(site, channel, queue);
        stage.world.network.link(site, site).lag = {};
      }
    }
    stage.run_for(20ms);
  }
  stage.run_for(5s);
  EXPECT_EQ(stage.reset(), 0);
  const ForwarderStatus status = stage.fleet.forwarders.front().forwarder()->status();
  for (const auto& site : status.sites) EXPECT_EQ(site.health, Health::kAlive);
}

TEST(ASiteWhoseForwardersAllStutter, LowersItsRoutesAfterThreePausesAndKeepsItsSeats) {
  Stage stage(plan_with({2, 2, 2}));
  for (Process* one : stage.fleet.forwarders_of(0)) one->starve(400ms, 100ms, stage.world.now() + 4s);
  const auto relieved = [&] {
    return std::ranges::count_if(stage.fleet.forwarders,
                                 [](ForwarderProcess& one) { return one.forwarder()->status().relieved; });
  };
  EXPECT_TRUE(stage.world.timeline.run_until([&] { return relieved() == 2; }, 1600ms));
  stage.run_for(2s);
  for (ForwarderProcess& one : stage.fleet.forwarders) EXPECT_GT(seats_of(one), 0);
  EXPECT_TRUE(stage.world.timeline.run_until([&] { return relieved() == 0; }, 6s));
}

}  // namespace
}  // namespace ff::lab::sim
