// Six sites, of which three vote on each shard.
#include "fabric/peers/epochs.h"
#include "table/key.h"
#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

constexpr std::array<std::array<int, 6>, 6> kKestrelsRoundTripsMs{{{0, 69, 84, 158, 227, 118},
                                                                   {69, 0, 146, 108, 171, 186},
                                                                   {84, 146, 0, 226, 159, 185},
                                                                   {158, 108, 226, 0, 72, 280},
                                                                   {227, 171, 159, 72, 0, 343},
                                                                   {118, 186, 185, 280, 343, 0}}};

// On even links a panel is its anchor and the next two sites, and a central one is the first three.
Plan three_of_six(bool central = false, size_t forwarders = 1) {
  Plan plan = plan_with(std::vector<size_t>(6, forwarders));
  plan.sites.front().hosts = 1;
  plan.settings.shards = 64;
  plan.settings.panels = {.copies = 3, .central = central};
  return plan;
}

Plan on_kestrels_links(Plan plan) {
  for (size_t from = 0; from < 6; ++from) {
    for (size_t to = 0; to < 6; ++to)
      plan.sites[from].delay_to[to] = 100us + 500us * kKestrelsRoundTripsMs[from][to];
  }
  return plan;
}

SiteSet sites_of(std::initializer_list<SiteId> members) {
  SiteSet sites;
  for (const SiteId site : members) sites.add(site);
  return sites;
}

const PanelTable& panels_in(const Stage& stage) { return stage.world.etcd.latest().panels->table; }

const ShardPanel& panel_for(const Stage& stage, const Connection& connection) {
  const Settings& settings = stage.world.plan.settings;
  return panels_in(stage)[Hasher(settings.keys.hash_seed, settings.shards).key(connection.flow).shard];
}

size_t votes_of_site(const Stage& stage, SiteId site) {
  return std::ranges::count_if(panels_in(stage),
                               [&](const ShardPanel& one) { return one.panel.voters.has(site); });
}

// Beyond the handshake's own way.
Duration median_wait(Plan plan) {
  plan.traffic.udp = 0;
  Stage stage(plan);
  stage.players.connect_newcomers(200);
  stage.run_for(800ms);
  const std::vector<Client*> clients = stage.players.connect_newcomers(600);
  stage.run_for(2s);
  std::vector<Duration> waits;
  for (const Client* client : clients) {
    const Connection& one = client->connection();
    waits.push_back(one.established.value() - one.first_sent - 2 * path_delay(plan, one, one.server->site));
  }
  std::ranges::sort(waits);
  return waits[waits.size() / 2];
}

void expect_only_its_clients_reset(Stage& stage, SiteId lost) {
  const Time lost_at = stage.world.now();
  stage.darken(lost);
  stage.run_for(2s);
  for (const Connection& one : stage.world.history.connections()) {
    if (!one.established || one.ended.value_or(lost_at) < lost_at) continue;
    EXPECT_EQ(one.ended && one.end == End::kReset, one.server->site == lost) << one.name();
  }
}

void cut_off(Stage& stage, SiteSet side) {
  for (SiteId inside = 0; inside < 6; ++inside) {
    for (SiteId outside = 0; outside < 6; ++outside) {
      if (side.has(inside) && !side.has(outside)) stage.cut(inside, outside);
    }
  }
}

// Its clients never close. Game servers close some connections themselves.
Plan lasting(Plan plan) {
  plan.traffic.longest_life = 1000h;
  return plan;
}

TEST(Panels, GatherRoundTheirAnchors) {
  const Stage stage(on_kestrels_links(three_of_six()));
  const std::array wanted{sites_of({0, 1, 2}), sites_of({1, 0, 3}), sites_of({2, 0, 1}),
                          sites_of({3, 4, 1}), sites_of({4, 3, 2}), sites_of({5, 0, 1})};
  for (const ShardPanel& one : panels_in(stage))
    EXPECT_EQ(one.panel, Panel::of(wanted.at(one.anchor.value())));
}

TEST(Panels, TakeAwayMostOfTheWait) {
  Plan plan = on_kestrels_links(three_of_six());
  plan.settings.shards = 1024;
  EXPECT_LT(median_wait(plan), 10ms);
  plan.settings.panels.copies = 6;
  EXPECT_GT(median_wait(plan), 60ms);
}

TEST(Panels, KeepATcpConnectionInTheirOwnSitesAndAUdpFlowInAll) {
  Stage stage(lasting(three_of_six()));
  stage.connect();
  for (const Connection& one : stage.world.history.connections()) {
    const auto& [panel, anchor] = panel_for(stage, one);
    const SiteSet knowing = SiteSet::first(6).where(
        [&](SiteId site) { return !stage.fleet.forwarders[site].forwarder()->votes(one.flow).empty(); });
    EXPECT_EQ(knowing, one.flow.is_tcp() && one.server->site == anchor ? panel.voters : SiteSet::first(6))
        << one.name();
  }
}

TEST(Panels, AMovedTcpPacketNeedsNoLookupOutsideItsPanel) {
  Plan plan = lasting(on_kestrels_links(three_of_six(/*central=*/false, 2)));
  plan.traffic.udp = plan.traffic.silent = 0;
  Stage stage(plan);
  stage.connect();
  // A closed connection's tombstone has no route, so its resent FIN would be looked up.
  const auto is_closing = [&](const Connection& one) {
    return one.server_closed && stage.world.now() - one.ended.value_or(stage.world.now()) < 1s;
  };
  while (std::ranges::any_of(stage.world.history.connections(), is_closing)) stage.run_for(100ms);
  for (SiteId site = 0; site < 6; ++site) stage.router.shift(site, (site + 3) % 6);
  stage.run_for(3s);
  stage.expect_all_go_on();
  EXPECT_EQ(stage.fleet.counters()[Counter::kLookupWide], 0U);
}

class PanelsLoseASite : public testing::TestWithParam<int> {};

TEST_P(PanelsLoseASite, AndANeighbourHalfAMinuteLater) {
  constexpr std::array<SiteId, 6> kNearest{1, 0, 0, 4, 3, 0};
  Stage stage(lasting(on_kestrels_links(three_of_six(/*central=*/GetParam() >= 6))));
  const auto first = static_cast<SiteId>(GetParam() % 6);
  stage.connect();
  for (const SiteId lost : {first, kNearest[first]}) {
    expect_only_its_clients_reset(stage, lost);
    for (int turn = 0; turn < 3; ++turn) EXPECT_EQ(stage.newcomers_refused(), 0U);
    EXPECT_EQ(votes_of_site(stage, lost), 0U);
    if (lost == first) stage.run_for(22s);
  }
}

// With no home to spare, each round needs both of the others, though they learn of the move at different
// times.
TEST_P(PanelsLoseASite, AndRefuseNobodyAsItsVotesMove) {
  Stage stage(on_kestrels_links(three_of_six(/*central=*/GetParam() >= 6)));
  const auto lost = static_cast<SiteId>(GetParam() % 6);
  for (SiteId site = 0; site < 6; ++site) stage.world.etcd.add_lag(site, 130ms * ((site + lost) % 4));
  stage.darken(lost);
  stage.run_for(1500ms);
  std::vector<Client*> clients;
  for (int turn = 0; turn < 100; ++turn) {
    std::ranges::copy(stage.players.connect_newcomers(12), std::back_inserter(clients));
    stage.run_for(20ms);
  }
  stage.run_for(2s);
  EXPECT_EQ(votes_of_site(stage, lost), 0U);
  for (const Client* client : clients)
    EXPECT_TRUE(client->connection().established) << client->connection().name();
}
INSTANTIATE_TEST_SUITE_P(Panels, PanelsLoseASite, testing::Range(0, 8));

// One round trip tells the runner that they lag, and the next brings their grants.
TEST(Panels, VotersThatLearnOfAnEpochFromItsRunnerNeedNoSecondProposal) {
  Plan plan = three_of_six(/*central=*/true);
  plan.traffic.udp = 0;
  plan.weather = {};
  Stage stage(plan);
  for (SiteId site = 0; site < 5; ++site) {
    stage.world.etcd.add_lag(site, 1h);
    stage.router.shift(site, 5);
  }
  stage.restart(stage.forwarder(5, 0));
  const Connection& one = stage.players.connect_newcomers(1).front()->connection();
  stage.run_for(1s);
  const Duration way =
      path_delay(plan, one, 5) + plan.delay(5, one.server->site) + path_delay(plan, one, one.server->site);
  EXPECT_LT(one.established.value() - one.first_sent - way, 85ms);
}

TEST(Panels, TwoSitesLostAtOnceCloseOnlyThePanelsThatHadBoth) {
  Plan plan = lasting(three_of_six());
  plan.traffic.udp = 0;
  Stage stage(plan);
  stage.connect();
  for (const SiteId site : {0, 1}) stage.darken(site);
  stage.run_for(20s);
  for (const Connection& one : stage.world.history.connections())
    EXPECT_TRUE(one.server->site < 2 ? one.ended.has_value() : one.end == End::kClosed) << one.name();
  const std::vector<Client*> clients = stage.players.connect_newcomers(48);
  stage.run_for(2s);
  EXPECT_GT(Stage::refused_of(clients), 0U);
  for (const Client* client : clients) {
    const SiteId anchor = panel_for(stage, client->connection()).anchor.value();
    EXPECT_EQ(client->connection().established.has_value(), anchor != 0 && anchor != 5);
  }
  stage.run_for(175s);
  EXPECT_EQ(stage.newcomers_refused(), 0U);
}

TEST(KnownIssuePanels, TwoSitesLostAtOnceCloseNoShard) {
  Stage stage(lasting(three_of_six()));
  stage.connect();
  for (const SiteId site : {0, 1}) stage.darken(site);
  stage.run_for(20s);
  const size_t refused = stage.newcomers_refused();
  expect_known_issue("were refused", [&] { EXPECT_EQ(refused, 0U) << "were refused"; });
}

TEST(Panels, VotersThatLackEtcdResetTheSilentClientsOfAHostThatTheyHaveNotReadOf) {
  Stage stage(lasting(three_of_six(/*central=*/true)));
  for (const SiteId site : {1, 2}) stage.world.etcd.add_lag(site, 1h);
  for (int added = 0; added < 4; ++added) stage.fleet.add_host(0);
  stage.run_for(2s);
  stage.players.connect_newcomers(96, /*write_gap=*/std::nullopt);
  stage.run_for(2s);
  expect_only_its_clients_reset(stage, 0);
}

// The heir and one of its sources learn of each shard's move only from its traffic, so pages never stop
// coming.
TEST(Panels, AnHeirThatLacksEtcdRefusesNobodyThoughItsSourceLacksItToo) {
  Plan plan = lasting(three_of_six(/*central=*/true, 2));
  for (SitePlan& site : plan.sites) std::ranges::replace(site.delay_to, 20ms, 7ms);
  plan.settings.shards = 4096;
  plan.traffic.udp = 1;
  Stage stage(plan);
  for (const SiteId site : {2, 3}) stage.world.etcd.add_lag(site, 1h);
  for (const SiteId site : {0, 2, 4, 5}) stage.router.shift(site, 3);
  stage.darken(0);
  stage.run_for(3s);
  std::vector<Client*> clients;
  for (int turn = 0; turn < 400; ++turn) {
    std::ranges::copy(stage.players.connect_newcomers(6), std::back_inserter(clients));
    stage.run_for(10ms);
  }
  stage.run_for(2s);
  EXPECT_EQ(Stage::refused_of(clients), 0U);
}

// Only etcd says that the tuple's last host has stopped, and it takes two voters to act on that.
TEST(KnownIssuePanels, AStoppedHostsTupleOpensAgainThoughMostOfItsPanelLacksEtcd) {
  Plan plan = lasting(three_of_six(/*central=*/true));
  plan.traffic.udp = 0;
  Stage stage(plan);
  stage.connect();
  for (const SiteId site : {1, 2}) stage.world.etcd.add_lag(site, 1h);
  for (Host& host : stage.fleet.hosts) {
    host.power_off();
    host.power_on();
  }
  for (SiteId site = 0; site < 6; ++site) stage.router.shift(site, 5);
  stage.run_for(5s);
  stage.players.reconnect(stage.world.history.connections().front());
  stage.run_for(2s);
  const Connection& again = stage.world.history.connections().back();
  EXPECT_TRUE(again.established || again.end == End::kRefused);
  expect_known_issue("was refused", [&] { EXPECT_TRUE(again.established) << "was refused"; });
  EXPECT_EQ(stage.newcomers_refused(), 0U);
}

TEST(Panels, GoBackToASiteThatHasStayedForAMinute) {
  Stage stage(lasting(three_of_six()));
  const PanelTable first = panels_in(stage);
  stage.darken(2);
  stage.run_for(5s);
  for (Process* process : stage.fleet.processes_of(2)) process->power_on();
  stage.connect();
  stage.run_for(55s);
  EXPECT_EQ(votes_of_site(stage, 2), 0U);
  for (int turn = 0; turn < 5; ++turn) EXPECT_EQ(stage.newcomers_refused(), 0U);
  EXPECT_EQ(panels_in(stage), first);
  stage.expect_all_go_on();
}

TEST(Panels, AnchorsFollowTheWeightsAfterAMinute) {
  Stage stage(lasting(three_of_six()));
  stage.connect();
  for (Host& host : stage.fleet.hosts)
    host.set_backend(0, host.node().site == 4 ? 500 : 100, /*draining=*/false);
  const auto anchored = [&] {
    return std::ranges::count(panels_in(stage), std::optional<SiteId>(4), &ShardPanel::anchor);
  };
  stage.run_for(58s);
  EXPECT_LE(anchored(), 11);
  for (int turn = 0; turn < 4; ++turn) EXPECT_EQ(stage.newcomers_refused(), 0U);
  EXPECT_NEAR(anchored(), 32, 1);
  for (const auto& [panel, anchor] : panels_in(stage)) EXPECT_TRUE(panel.voters.has(anchor.value()));
  for (SiteId site = 0; site < 6; ++site) stage.router.shift(site, (site + 1) % 6);
  stage.run_for(2s);
  stage.expect_all_go_on();
}

TEST(Panels, OpenNothingInAnEvenSplitThoughOneSideHasAllTheVotes) {
  Stage stage(three_of_six(/*central=*/true));
  cut_off(stage, sites_of({0, 1, 2}));
  stage.run_for(1s);
  EXPECT_EQ(stage.newcomers_turned_away(), 48U);
}

TEST(Panels, KeepTheirSizeWhateverTheFilesOfLaterForwardersSay) {
  for (const auto& [founded, later] : {std::pair<size_t, size_t>{3, 6}, {6, 3}, {3, 5}}) {
    Plan plan = lasting(three_of_six());
    plan.settings.panels.copies = founded;
    Stage stage(plan);
    stage.connect();
    const PanelTable first = panels_in(stage);
    stage.world.plan.settings.panels = {.copies = later, .central = true};
    for (const SiteId site : {0, 3}) stage.restart(stage.forwarder(site, 0));
    EXPECT_EQ(stage.newcomers_refused(), 0U);
    stage.kill_every_forwarder(100ms);
    stage.run_for(5s);
    EXPECT_EQ(stage.newcomers_refused(), 0U);
    EXPECT_EQ(panels_in(stage), first);
    stage.expect_all_go_on();
  }
}

// Two voters that have not read it would give the port's players to any host.
TEST(Panels, AClaimIsNotConfirmedByAMajorityThatLacksAPanels) {
  Stage stage(three_of_six(/*central=*/true));
  for (const SiteId site : {0, 1}) stage.forwarder(site, 0).stall_watch();
  const Host& host = stage.fleet.hosts.back();
  stage.world.etcd.claim({0, kGamePort}, host.node().id);
  const EtcdRevision claimed_at = stage.world.etcd.latest().claims.read_to();
  stage.run_for(2s);
  EXPECT_LT(host.agent()->claims_read().by_quorum, claimed_at);
  stage.forwarder(1, 0).resume_watch();
  stage.run_for(1s);
  EXPECT_GE(host.agent()->claims_read().by_quorum, claimed_at);
  stage.connect();
  for (const Connection& one : stage.world.history.connections()) {
    ASSERT_TRUE(one.established) << one.name();
    EXPECT_EQ(one.server->site, 5) << one.name();
  }
}

// The two are a quorum of the panel that they know. With no host there, the others can rebuild without them.
TEST(Panels, TwoVotersThatAreCutOffCallNoConnectionGoneThatOpenedWithoutThem) {
  Plan plan = lasting(three_of_six(/*central=*/true));
  plan.sites[0].hosts = plan.sites[1].hosts = 0;
  plan.traffic.silent = 0;
  Stage stage(plan);
  cut_off(stage, sites_of({0, 1}));
  stage.run_for(14s);
  EXPECT_EQ(stage.newcomers_refused(), 0U);
  for (const Connection& one : stage.world.history.connections()) {
    if (!one.flow.is_tcp()) continue;
    PacketSpace space;
    const Bytes packet = build_tcp(space, one.flow, Direction::kToServer, {.flags = tcp::kAck});
    stage.world.history.note_sent(packet, nullptr);
    stage.fleet.forwarders.front().receive_from_player(copy_of(packet));
  }
  stage.run_for(900ms);
  EXPECT_EQ(stage.fleet.counters()[Counter::kResetGone], 0U);
}

// Both halves of a panel of four are witnesses, so a place that moves to site 4 needs no rebuild. The voters
// that are cut off begin to doubt themselves only after a second.
TEST(Panels, HalfOfAPanelEndsNoConnectionThatOpenedAfterAPlaceMoved) {
  for (const double udp : {0, 1}) {
    Plan plan = lasting(three_of_six(/*central=*/true));
    plan.settings.panels.copies = 4;
    plan.traffic.udp = udp;
    for (SiteId from = 0; from < 6; ++from) std::ranges::fill(plan.sites[from].delay_to, 1ms);
    Steered stage(plan);
    stage.place_in(5);
    PanelTable table = panels_in(stage);
    for (ShardPanel& one : table) one.panel.voters = sites_of({0, 2, 3, 4});
    stage.stay_at(2, {});
    cut_off(stage, sites_of({0, 1}));
    stage.world.etcd.request(
        2, DealPanels{std::move(table), newest_seating(stage.world.etcd.latest()), plan.settings.panels});
    stage.run_for(300ms);
    const std::vector<Client*> clients = stage.players.connect_newcomers(48, 50ms);
    stage.run_for(100ms);
    ASSERT_TRUE(std::ranges::all_of(clients, [](Client* one) { return !!one->connection().established; }));
    stage.stay_at(0, 800ms);
    stage.stay_at(2, 1s);
    EXPECT_EQ(stage.reset(), 0) << udp;
  }
}

TEST(Panels, AFloodOfAcksSoonStopsLeavingASiteOutsideThePanel) {
  Stage stage(three_of_six(/*central=*/true));
  stage.players.connect_newcomers(1);
  stage.run_for(1s);
  Flow flow = stage.world.history.connections().front().flow;
  flow.protocol = Protocol::kTcp;
  flow.client.port = 20'000;
  constexpr size_t kAcks = 10'000;
  for (size_t sent = 0; sent < kAcks; ++sent, ++flow.client.port) {
    PacketSpace space;
    const Bytes packet = build_tcp(space, flow, Direction::kToServer, {.flags = tcp::kAck});
    stage.world.history.note_sent(packet, nullptr);
    stage.fleet.forwarders.back().receive_from_player(copy_of(packet));
    stage.run_for(200us);
  }
  EXPECT_GT(stage.fleet.counters()[Counter::kProbeAddressProof], kAcks * 9 / 10);
}

}  // namespace
}  // namespace ff::lab::sim
