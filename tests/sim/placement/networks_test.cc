// Three regions of three sites, with three copies and a map of the players' networks.
#include "membership/network_map.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

constexpr SiteId kSitesInRegions = 9;
constexpr Duration kWithinARegion = 5ms;  // Both are one way.
constexpr Duration kBetweenRegions = 60ms;

Plan in_regions(Placement placement, size_t forwarders = 1) {
  Plan plan = plan_with(std::vector<size_t>(kSitesInRegions, forwarders));
  for (SiteId from = 0; from < kSitesInRegions; ++from) {
    plan.sites[from].hosts = 1;
    for (SiteId to = 0; to < kSitesInRegions; ++to) {
      if (to != from) plan.sites[from].delay_to[to] = to / 3 == from / 3 ? kWithinARegion : kBetweenRegions;
    }
  }
  plan.weather = {};
  plan.settings.shards = 64;
  plan.settings.panels = {.copies = 3};
  plan.settings.services.front().placement = placement;
  return plan;
}

// Each site's networks are given to the one that is `off_by` further on.
ShardMapping::Map map_for(const Plan& plan, SiteId off_by = 0) {
  std::vector<MappedNetwork> networks;
  for (SiteId site = 0; site < kSitesInRegions; ++site) {
    for (uint8_t number = 0; number < 2 * kNetworksOfASite; ++number) {
      networks.push_back({network_of(site, number / 2, number % 2 == 0),
                          static_cast<SiteId>((site + off_by) % kSitesInRegions)});
    }
  }
  return std::make_shared<NetworkMap>(
      NetworkMap::lay_out(networks, plan.settings.services, plan.settings.shards));
}

Plan mapped(Plan plan, SiteId off_by = 0) {
  plan.settings.mapping = ShardMapping::founded_with(map_for(plan, off_by));
  return plan;
}

// Beyond the handshake's own way, from the shortest on.
std::vector<Duration> waits_at_connect(Stage& stage) {
  stage.connect();
  const std::vector<Client*> clients = stage.players.connect_newcomers(360);
  stage.run_for(2s);
  std::vector<Duration> waits;
  for (const Client* client : clients) {
    const Connection& one = client->connection();
    waits.push_back(one.established.value() - one.first_sent -
                    2 * path_delay(stage.world.plan, one, one.server->site));
  }
  std::ranges::sort(waits);
  return waits;
}

TEST(Networks, WithNoMapMostNearPlayersWaitForAnotherRegion) {
  Stage stage(in_regions(Placement::kNearest));
  EXPECT_GT(waits_at_connect(stage)[180], 2 * kBetweenRegions);
}

TEST(Networks, WithOneEachWaitsOnlyForTheNextSite) {
  Stage stage(mapped(in_regions(Placement::kNearest)));
  EXPECT_LT(waits_at_connect(stage).back(), 2 * kWithinARegion + 3ms);
  EXPECT_GE(stage.fleet.counters()[Counter::kRegionOwn], 360U);
  EXPECT_EQ(stage.fleet.counters()[Counter::kRegionOther], 0U);
}

TEST(Networks, AWrongEntryCostsOnlyTime) {
  for (const auto& [udp, round_trips] : {std::pair(0, 1), std::pair(1, 2)}) {
    Plan plan = mapped(in_regions(Placement::kNearest), /*off_by=*/3);
    plan.traffic.udp = udp;
    Stage stage(plan);
    EXPECT_LT(waits_at_connect(stage).back(), round_trips * 2 * kBetweenRegions + 3ms);
    EXPECT_EQ(stage.fleet.counters()[Counter::kRegionOwn], 0U);
    stage.expect_all_go_on();
  }
}

TEST(Networks, AClaimedPortsPlayersWaitNoLongerWhereverItsServerIs) {
  Stage stage(mapped(in_regions(Placement::kNearest)));
  stage.world.etcd.claim({0, kGamePort}, stage.fleet.hosts.back().node().id);
  stage.run_for(2s);
  EXPECT_LT(waits_at_connect(stage).back(), 2 * kWithinARegion + 3ms);
}

TEST(Networks, PlacementByHashStillFollowsTheWeights) {
  Stage stage(mapped(in_regions(Placement::kAnywhere)));
  for (SiteId site = 0; site < kSitesInRegions; ++site) stage.router.shift(site, 0);
  stage.fleet.hosts.front().set_backend(0, 800, /*draining=*/false);
  stage.run_for(2s);
  waits_at_connect(stage);
  const auto at_first = std::ranges::count_if(stage.world.history.connections(),
                                              [](const Connection& one) { return one.server->site == 0; });
  EXPECT_NEAR(at_first, 204, 35);
}

TEST(Networks, OnlyItsRegionRecordsAFlow) {
  Plan plan = mapped(in_regions(Placement::kNearest));
  plan.traffic.udp = 1;
  Stage stage(plan);
  stage.players.connect_newcomers(90, 100ms);
  stage.run_for(2s);
  size_t votes = 0;
  for (const ForwarderProcess& process : stage.fleet.forwarders) votes += process.forwarder()->status().votes;
  EXPECT_LE(votes, 3 * 90U);
  EXPECT_GT(votes, 2 * 90U);
}

Duration worst_delay_of_all(const Stage& stage) {
  Duration worst{};
  for (const Connection& connection : stage.world.history.connections()) {
    for (const Stream& stream : connection.streams) worst = std::max(worst, stream.worst_delay);
  }
  return worst;
}

TEST(Networks, PlayersWhoAreDisplacedOutOfTheirRegionGoOn) {
  Routed stage(mapped(in_regions(Placement::kNearest)));
  stage.players.connect_newcomers(180, 50ms);
  stage.run_for(2s);
  stage.stay_at(4, 3s);
  stage.expect_all_go_on();
  EXPECT_LT(worst_delay_of_all(stage), 500ms);
}

TEST(Networks, RebuiltShardsHaveEveryFlowOfTheirNetworks) {
  Plan plan = mapped(in_regions(Placement::kAnywhere));
  plan.ledgers = false;
  Routed stage(plan);
  stage.players.connect_newcomers(180, 500ms);
  stage.run_for(2s);
  stage.kill_every_forwarder(0ms);
  stage.progress.require_ready();
  for (const SiteId site : {SiteId{0}, SiteId{8}}) stage.place_in(site), stage.stay_at(site, 2s);
  stage.expect_all_go_on();
}

TEST(Networks, StartupForwardersFindTheRoutesWithoutTheMap) {
  Plan plan = mapped(in_regions(Placement::kNearest, /*forwarders=*/3));
  plan.convergence = 700ms;
  plan.saves_etcd = false;
  Stage stage(plan);
  stage.players.connect_newcomers(180, 50ms);
  stage.run_for(2s);
  stage.world.etcd.lose_leader();
  stage.kill_every_forwarder(0ms);
  stage.run_for(6s);
  stage.world.etcd.elect();
  stage.progress.require_ready();
  stage.expect_all_go_on();
  EXPECT_LT(worst_delay_of_all(stage), 1s);
}

MapStage stage_of_move(const Stage& stage) { return stage.world.etcd.latest().mapping.stage(); }

// Newcomers arrive all the while.
void run_until(Stage& stage, MapStage wanted) {
  for (int turns = 0; stage_of_move(stage) != wanted; ++turns) {
    ASSERT_LT(turns, 1500);
    if (turns % 5 == 0) stage.players.connect_newcomers(1);
    stage.run_for(10ms);
  }
}

void move_to(Stage& stage, const ShardMapping::Map& map) {
  ASSERT_TRUE(stage.world.etcd.stage_map(map));
  run_until(stage, MapStage::kSettled);
}

// Its players come from the networks of the map.
Plan awaiting_a_map(Placement placement, size_t forwarders = 1) {
  Plan plan = in_regions(placement, forwarders);
  plan.later_maps = {map_for(plan)};
  plan.traffic.longest_life = 1h;
  return plan;
}

size_t votes_in(const Stage& stage) {
  size_t votes = 0;
  for (const ForwarderProcess& process : stage.fleet.forwarders) votes += process.forwarder()->status().votes;
  return votes;
}

TEST(Moves, AFirstMapRefusesNobodyAndShortensTheWait) {
  Stage stage(awaiting_a_map(Placement::kNearest, /*forwarders=*/2));
  EXPECT_GT(waits_at_connect(stage)[180], 2 * kBetweenRegions);
  move_to(stage, stage.world.plan.later_maps.front());
  stage.run_for(3s);  // The panels follow their anchors.
  EXPECT_LT(waits_at_connect(stage).back(), 2 * kWithinARegion + 3ms);
  stage.expect_all_go_on();
}

TEST(Moves, ALaterMapPutsWrongEntriesRight) {
  Stage stage(mapped(awaiting_a_map(Placement::kNearest), /*off_by=*/3));
  EXPECT_GT(waits_at_connect(stage).front(), 2 * kBetweenRegions);
  move_to(stage, stage.world.plan.later_maps.front());
  EXPECT_LT(waits_at_connect(stage).back(), 2 * kWithinARegion + 3ms);
  stage.expect_all_go_on();
}

TEST(Moves, OlderConnectionsAreFoundByTheNewMapOnceTheirOldVotesHaveGone) {
  Plan plan = mapped(awaiting_a_map(Placement::kNearest), /*off_by=*/3);
  plan.traffic.longest_write_gap = 5s;
  Routed stage(plan);
  stage.players.connect_newcomers(90, 2s);
  stage.run_for(2s);
  const size_t before = votes_in(stage);
  ASSERT_TRUE(stage.world.etcd.stage_map(plan.later_maps.front()));
  stage.run_for(10s);
  ASSERT_EQ(stage_of_move(stage), MapStage::kSettled);
  EXPECT_GE(votes_in(stage), before + 3 * 80);
  stage.run_for(170s);
  EXPECT_LE(votes_in(stage), 3 * 90U);
  stage.stay_at(4, 5s);
  stage.expect_all_go_on();
}

// Nine sites. The first one's forwarder lacks etcd, and sleeps through a whole move.
struct LeftBehindByAMove : Steered {
  LeftBehindByAMove() : Steered(awaiting_a_map(Placement::kAnywhere)) {
    world.network.enforce_ceilings();
    stay_at(1, 1s);
    connect();
    behind().stall_watch();
    world.etcd.stage_map(world.plan.later_maps.front());
    behind().pause();
    run_for(15s);
    behind().resume();
  }
  ForwarderProcess& behind() { return fleet.forwarders.front(); }
};

TEST(Moves, AForwarderThatIsLeftBehindLowersItsRouteAndPassesItsPlayersOn) {
  LeftBehindByAMove stage;
  ASSERT_EQ(stage_of_move(stage), MapStage::kSettled);
  stage.stay_at(0, 5s);
  EXPECT_EQ(stage.behind().announcement(), Announcement::kLastResort);
  EXPECT_FALSE(stage.behind().forwarder()->status().fault.empty());
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  EXPECT_EQ(stage.fleet.counters()[Counter::kDropRejectedAdmit], 0U);
  stage.fleet.hosts.back().power_off();
  stage.run_for(kAnswerDue);
  for (const Connection& one : stage.world.history.connections())
    EXPECT_TRUE(one.ended || one.server->site + 1 != kSitesInRegions);
  stage.behind().resume_watch();
  stage.run_for(5s);
  EXPECT_EQ(stage.behind().announcement(), Announcement::kPreferred);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

TEST(Moves, BeforeItKnowsThatItsRejectedRoundsAreRunElsewhere) {
  LeftBehindByAMove stage;
  stage.stay_at(0, 500ms);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  EXPECT_GT(stage.fleet.counters()[Counter::kDropRejectedAdmit], 0U);
  EXPECT_LT(stage.fleet.counters()[Counter::kDropRejectedAdmit], 3 * 48U);
}

using AtEachStage = testing::TestWithParam<MapStage>;

TEST_P(AtEachStage, AFabricWithNoEtcdOutlivesASitesLoss) {
  Stage stage(awaiting_a_map(Placement::kAnywhere));
  stage.connect();
  stage.world.etcd.stage_map(stage.world.plan.later_maps.front());
  run_until(stage, GetParam());
  stage.world.etcd.stop();
  stage.run_for(1s);
  stage.darken(4);
  stage.run_for(2s);
  for (const Connection& one : stage.world.history.connections())
    EXPECT_TRUE(one.server->site == 4 ? one.ended.has_value() : !one.reset_by_fabric) << one.name();
  stage.run_for(1s);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  stage.progress.require_open_connections_work();
}

TEST_P(AtEachStage, ItOutlivesARestartOfEveryNode) {
  Plan plan = awaiting_a_map(Placement::kAnywhere);
  plan.ledgers = false;
  Routed stage(plan);
  stage.connect();
  stage.world.etcd.stage_map(plan.later_maps.front());
  run_until(stage, GetParam());
  stage.world.etcd.stop();
  stage.run_for(1s);
  for (Host& host : stage.fleet.hosts) host.crash(), host.restart();
  stage.run_for(1s);
  stage.world.etcd.start();
  stage.kill_every_forwarder(0ms);
  stage.run_for(15s);
  EXPECT_EQ(stage_of_move(stage), MapStage::kSettled);
  stage.stay_at(7, 2s);
  stage.expect_all_go_on();
}

INSTANTIATE_TEST_SUITE_P(Moves, AtEachStage,
                         testing::Values(MapStage::kStaged, MapStage::kJoint, MapStage::kRecording,
                                         MapStage::kSwitched));

TEST(Moves, AHostThatDiesBeforeItHasRecordedHoldsTheMoveUpUntilItIsForgotten) {
  Plan plan = plan_with({1, 1, 1});
  plan.later_maps = {std::make_shared<NetworkMap>(NetworkMap::lay_out(
      std::array{MappedNetwork{Prefix::everything(true), 1}}, plan.settings.services, plan.settings.shards))};
  Stage stage(plan);
  stage.connect();
  stage.world.etcd.stage_map(plan.later_maps.front());
  run_until(stage, MapStage::kRecording);
  stage.fleet.hosts.front().power_off();
  stage.run_for(400s);
  EXPECT_EQ(stage_of_move(stage), MapStage::kRecording);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  stage.run_for(40s);
  EXPECT_EQ(stage_of_move(stage), MapStage::kSettled);
}

}  // namespace
}  // namespace ff::lab::sim
