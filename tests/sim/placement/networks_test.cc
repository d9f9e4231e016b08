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
Plan mapped(Plan plan, SiteId off_by = 0) {
  std::vector<MappedNetwork> networks;
  for (SiteId site = 0; site < kSitesInRegions; ++site) {
    for (uint8_t number = 0; number < 2 * kNetworksOfASite; ++number) {
      networks.push_back({network_of(site, number / 2, number % 2 == 0),
                          static_cast<SiteId>((site + off_by) % kSitesInRegions)});
    }
  }
  plan.settings.networks = std::make_shared<NetworkMap>(
      NetworkMap::lay_out(networks, plan.settings.services, plan.settings.shards));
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

}  // namespace
}  // namespace ff::lab::sim
