// Where new connections go, with `nearest`, claims and address affinity.
#include "tests/known_issue.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

// Sites on a line, 10 ms apart.
Plan line_of_sites(Placement placement, Affinity affinity) {
  Plan plan = plan_with({2, 2, 2, 2, 2});
  for (size_t from = 0; from < plan.sites.size(); ++from) {
    for (size_t to = 0; to < plan.sites.size(); ++to)
      plan.sites[from].delay_to[to] = 100us + 10ms * (std::max(from, to) - std::min(from, to));
  }
  plan.settings.services.front().placement = placement;
  plan.settings.services.front().affinity = affinity;
  return plan;
}

// The sites whose servers got the newcomers that came in at the first.
std::set<SiteId> sites_serving_the_first(Stage& stage) {
  const std::vector<Client*> clients = stage.players.connect_newcomers(48);
  stage.run_for(1s);
  std::set<SiteId> sites;
  for (const Client* client : clients) {
    const Connection& connection = client->connection();
    EXPECT_TRUE(connection.established) << connection.name();
    if (connection.established && connection.nearest_site == 0) sites.insert(connection.server->site);
  }
  return sites;
}

TEST(Nearest, TheOwnSiteServesAndThenTheNextThatAccepts) {
  Stage stage(line_of_sites(Placement::kNearest, Affinity::kFlow));
  EXPECT_EQ(sites_serving_the_first(stage), std::set<SiteId>{0});
  for (Host& host : stage.fleet.hosts) {
    if (host.node().site == 0) host.set_backend(0, 100, true);
  }
  stage.run_for(500ms);
  EXPECT_EQ(sites_serving_the_first(stage), std::set<SiteId>{1});
  stage.darken(1);
  stage.run_for(2s);
  EXPECT_EQ(sites_serving_the_first(stage), std::set<SiteId>{2});
}

TEST(Claims, APortGoesToItsHostAloneAndIsRefusedOnceThatIsDead) {
  Stage stage(line_of_sites(Placement::kNearest, Affinity::kAddress));
  stage.connect();
  Process& host = *stage.hosts_of(3).front();
  stage.world.etcd.claim({0, kGamePort}, host.node().id);
  stage.run_for(100ms);
  EXPECT_EQ(sites_serving_the_first(stage), std::set<SiteId>{3});
  host.power_off();
  stage.run_for(2s);
  const std::vector<Client*> late = stage.players.connect_newcomers(24);
  stage.run_for(2s);
  for (const Client* client : late) EXPECT_EQ(client->connection().end, End::kRefused);
}

ptrdiff_t newcomers_lost_by_a_claimants_pause(Duration before_them, Duration after_them) {
  Stage stage(plan_with({2, 2, 2}));
  stage.connect();
  Process& host = *stage.hosts_of(1).front();
  stage.world.etcd.claim({0, kGamePort}, host.node().id);
  stage.run_for(300ms);
  host.pause();
  stage.run_for(before_them);
  const std::vector<Client*> clients = stage.players.connect_newcomers(24);
  stage.run_for(after_them);
  host.resume();
  stage.run_for(2s);
  return std::ranges::count_if(clients, [](Client* one) { return !one->connection().established; });
}

TEST(AbsentClaimant, AllItsNewcomersWaitForIt) {
  for (const Duration before : {150ms, 300ms, 450ms}) {
    for (const Duration after : {250ms, 550ms})
      EXPECT_EQ(newcomers_lost_by_a_claimants_pause(before, after), 0) << before / 1ms << ", " << after / 1ms;
  }
}

// Such a claim has been confirmed. The second run has no other host that takes players.
TEST(Claims, ASiteThatHasNotReadAClaimSendsItsPlayersToTheClaimantAllTheSame) {
  for (const uint32_t weight : {100, 0}) {
    for (const size_t sites : {3, 5}) {
      Stage stage(plan_with(std::vector<size_t>(sites, 2)));
      for (Host& host : stage.fleet.hosts) host.set_backend(0, weight, /*draining=*/false);
      stage.run_for(1s);
      for (SiteId site = 0; site < sites / 2; ++site) stage.world.etcd.add_lag(site, 1h);
      for (const SiteId site : {2, 0, 1}) {
        stage.world.etcd.claim({0, kGamePort}, stage.hosts_of(site).front()->node().id);
        stage.run_for(300ms);
        const std::vector<Client*> clients = stage.players.connect_newcomers(48);
        stage.run_for(900ms);
        for (const Client* client : clients) {
          const Connection& one = client->connection();
          ASSERT_TRUE(one.established) << one.name() << " with weight " << weight << " of " << sites;
          EXPECT_EQ(one.server->site, site) << one.name();
        }
      }
    }
  }
}

TEST(KnownIssueClaims, AreConfirmedThoughOneForwarderInEachOfTwoSitesLacksEtcd) {
  Stage stage(plan_with({3, 3, 3}));
  for (const SiteId site : {0, 1}) stage.forwarder(site, 0).stall_watch();
  const Host& host = stage.fleet.hosts.back();
  stage.world.etcd.claim({0, kGamePort}, host.node().id);
  stage.run_for(10s);
  expect_known_issue("not confirmed", [&] {
    EXPECT_GE(host.agent()->claims_read().by_quorum, stage.world.etcd.latest().claims.read_to())
        << "not confirmed";
  });
}

TEST(Claims, OpenConnectionsThatMoveToASiteThatHasNotReadAClaimStayWithTheirServers) {
  Stage stage(plan_with({2, 2, 2, 2, 2}));
  stage.connect();
  stage.world.etcd.add_lag(0, 1h);
  stage.world.etcd.claim({0, kGamePort}, stage.hosts_of(2).front()->node().id);
  stage.run_for(300ms);
  for (SiteId from = 1; from < 5; ++from) stage.router.shift(from, 0);
  stage.run_for(2s);
  stage.expect_all_go_on();
}

// Agents follow no claims but their own, so it is the homes that must keep such a client from the last owner.
TEST(Claims, ATcpClientThatKeepsItsPortReachesNobodyButTheNewOwner) {
  for (const End end : {End::kClosed, End::kAborted}) {
    Stage stage(line_of_sites(Placement::kAnywhere, Affinity::kFlow));
    stage.world.etcd.claim({0, kGamePort}, stage.hosts_of(3).front()->node().id);
    stage.run_for(100ms);
    std::vector<Client*> firsts = stage.players.connect_newcomers(24);
    std::erase_if(firsts, [](const Client* client) { return !client->connection().flow.is_tcp(); });
    ASSERT_GT(firsts.size(), 5U);
    stage.run_for(1s);
    for (Client* client : firsts) client->leave(end);
    stage.run_for(1s);
    stage.world.etcd.claim({0, kGamePort}, stage.hosts_of(1).front()->node().id);
    stage.run_for(1s);
    for (int tries = 0; tries < 10 && !firsts.empty(); ++tries) {
      std::vector<const Connection*> again;
      for (const Client* client : firsts) {
        stage.players.reconnect(client->connection());
        again.push_back(&stage.world.history.connections().back());
      }
      stage.run_for(3s);
      for (const Connection* connection : again) {
        if (connection->end == End::kRefused) continue;
        ASSERT_NE(connection->server, nullptr) << connection->name();
        EXPECT_EQ(connection->server->site, 1) << connection->name();
        std::erase_if(firsts,
                      [&](const Client* first) { return first->connection().flow == connection->flow; });
      }
    }
    EXPECT_TRUE(firsts.empty());
  }
}

// The same address from another port and site, and by the other protocol.
const Connection& come_again(Stage& stage, const Connection& first, uint16_t port) {
  Connection other{.flow = first.flow,
                   .nearest_site = static_cast<SiteId>((first.nearest_site + 1) % 5),
                   .access_delay = 5ms};
  other.flow.client.port = port;
  other.flow.protocol = first.flow.is_tcp() ? Protocol::kUdp : Protocol::kTcp;
  stage.players.reconnect(other);
  return stage.world.history.connections().back();
}

// The site's answers are overdue, but its host goes on taking new flows.
TEST(AddressAffinity, FlowsThatOpenTogetherShareAHostThoughAForwarderHasJustCrashed) {
  Stage stage(line_of_sites(Placement::kAnywhere, Affinity::kAddress));
  stage.connect();
  Connection player = stage.world.history.connections().front();
  stage.run_for(6s);
  std::vector<std::pair<const Connection*, const Connection*>> pairs;
  for (uint32_t index = 0; index < 130; ++index) {
    if (index == 50) stage.forwarder(1, 1).crash();
    player.flow.client.address.bytes[14] = 200;
    player.flow.client.address.bytes[15] = static_cast<uint8_t>(index);
    player.nearest_site = 2;
    stage.players.reconnect(player);
    const Connection* first = &stage.world.history.connections().back();
    pairs.emplace_back(first, &come_again(stage, *first, 1));
    stage.run_for(3ms);
  }
  stage.run_for(2s);
  for (const auto& [one, other] : pairs) {
    ASSERT_TRUE(one->server != nullptr && other->server != nullptr) << one->name();
    EXPECT_EQ(one->server, other->server) << one->name();
  }
}

TEST(AddressAffinity, AnAddressKeepsItsServerThroughNewWeightsRestartsAndASiteLoss) {
  for (const Placement placement : {Placement::kAnywhere, Placement::kNearest}) {
    Stage stage(line_of_sites(placement, Affinity::kAddress));
    std::map<std::string, const Connection*> firsts;
    while (firsts.size() < 45) {
      const Connection& connection = stage.players.connect_newcomers(1, 500ms).front()->connection();
      firsts.try_emplace(connection.flow.client.address.to_string(), &connection);
      stage.run_for(300ms);
    }
    stage.fleet.hosts.front().set_backend(0, 10'000, false);
    stage.restart(stage.forwarder(2, 0));
    stage.run_for(35s);
    stage.darken(4);
    stage.run_for(2s);
    std::vector<std::pair<const Connection*, const Connection*>> pairs;
    for (const auto& [address, first] : firsts) {
      if (first->server->site != 4 && !first->ended)
        pairs.emplace_back(first, &come_again(stage, *first, 60'000));
    }
    stage.run_for(1s);
    for (const auto& [first, second] : pairs) EXPECT_EQ(second->server, first->server) << first->name();
    EXPECT_GT(pairs.size(), 15U);
  }
}

// Addresses with an open flow, most of which would now hash to another host.
struct Residents : Stage {
  Residents() : Stage(line_of_sites(Placement::kAnywhere, Affinity::kAddress)) {
    while (firsts.size() < 45) {
      const Connection& connection = players.connect_newcomers(1, 500ms).front()->connection();
      firsts.try_emplace(connection.flow.client.address.to_string(), &connection);
      run_for(300ms);
    }
    fleet.hosts.front().set_backend(0, 10'000, false);
    run_for(1s);
  }

  void expect_the_same_servers(uint16_t port) {
    std::vector<std::pair<const Connection*, const Connection*>> pairs;
    for (const auto& [address, first] : firsts) {
      if (!first->ended) pairs.emplace_back(first, &come_again(*this, *first, port));
    }
    run_for(1s);
    EXPECT_EQ(
        std::ranges::count_if(pairs, [](auto pair) { return pair.first->server != pair.second->server; }), 0);
    EXPECT_GT(pairs.size(), 15U);
  }

  std::map<std::string, const Connection*> firsts;
};

TEST(AddressAffinity, OutlastsAMoveOfSeats) {
  for (const Duration later : {60ms, 100ms, 150ms, 500ms, 7000ms}) {
    SCOPED_TRACE(later / 1ms);
    Residents stage;
    stage.fleet.add_forwarder(1);
    stage.forwarder(2, 0).crash();
    stage.forwarder(2, 0).restart();
    stage.run_for(later);
    stage.expect_the_same_servers(60'000);
  }
}

// The cut is too short to move any seat. The first site then takes all the players, whatever their addresses.
TEST(AddressAffinity, IsKnownAtASiteThatWasCutOffWhenTheAddressCame) {
  for (const Duration later : {1500ms, 6000ms}) {
    SCOPED_TRACE(later / 1ms);
    Stage stage(line_of_sites(Placement::kAnywhere, Affinity::kAddress));
    const auto set_cut = [&](int cuts) {
      for (SiteId far = 1; far < 5; ++far)
        stage.world.network.link(0, far).cuts = stage.world.network.link(far, 0).cuts = cuts;
    };
    set_cut(1);
    stage.run_for(700ms);
    std::map<std::string, const Connection*> firsts;
    for (int tries = 0; tries < 45; ++tries) {
      const Connection& connection = stage.players.connect_newcomers(1, 500ms).front()->connection();
      firsts.try_emplace(connection.flow.client.address.to_string(), &connection);
    }
    stage.run_for(600ms);
    set_cut(0);
    stage.fleet.hosts.front().set_backend(0, 10'000, false);
    for (SiteId site = 1; site < 5; ++site) stage.router.shift(site, 0);
    stage.run_for(later);
    std::vector<std::pair<const Connection*, const Connection*>> pairs;
    for (const auto& [address, first] : firsts) {
      if (first->established && !first->ended) pairs.emplace_back(first, &come_again(stage, *first, 60'000));
    }
    stage.run_for(1s);
    EXPECT_EQ(
        std::ranges::count_if(pairs, [](auto pair) { return pair.first->server != pair.second->server; }), 0);
    EXPECT_GT(pairs.size(), 15U);
  }
}

// The longest absence has them taken for dead, and their flows reset.
TEST(AddressAffinity, OutlastsARestartOfEveryAgent) {
  for (const Duration away : {0ms, 500ms, 3000ms, 7000ms}) {
    SCOPED_TRACE(away / 1ms);
    Residents stage;
    for (Host& host : stage.fleet.hosts) host.crash();
    stage.run_for(away);
    for (Host& host : stage.fleet.hosts) host.restart();
    stage.run_for(1s);
    std::vector<std::pair<const Connection*, const Connection*>> pairs;
    for (const auto& [address, first] : stage.firsts)
      pairs.emplace_back(first, &come_again(stage, *first, 60'000));
    stage.run_for(1s);
    for (const auto& [first, second] : pairs) EXPECT_EQ(second->server, first->server) << first->name();
  }
}

TEST(AddressAffinity, OutlastsAgentsThatRestartWithoutEtcd) {
  Residents stage;
  for (Host& host : stage.fleet.hosts) {
    host.stall_watch();
    host.crash();
    host.restart();
  }
  stage.run_for(190s);
  stage.expect_the_same_servers(60'000);
}

// The siblings of the first site's first forwarder restart in turn.
size_t refused_after_two_restarts(Affinity affinity, bool has_etcd) {
  Plan plan = plan_with({3, 1, 1});
  plan.settings.shards = 1024;  // More than it asks about in the time.
  plan.settings.services.front().affinity = affinity;
  Stage stage(plan);
  for (const SiteId site : {1, 2}) stage.router.shift(site, 0);
  if (!has_etcd) stage.fleet.forwarders.front().lose_etcd();
  stage.restart(stage.forwarder(0, 1));
  stage.run_for(5s);
  stage.restart(stage.forwarder(0, 2));
  const std::vector<Client*> clients = stage.players.connect_newcomers(200);
  stage.run_for(2s);
  return Stage::refused_of(clients);
}

TEST(NoEtcd, AForwarderPlacesAddressesAfterItsSiblingsRestart) {
  EXPECT_EQ(refused_after_two_restarts(Affinity::kAddress, /*has_etcd=*/true), 0U);
  EXPECT_EQ(refused_after_two_restarts(Affinity::kFlow, /*has_etcd=*/false), 0U);
  EXPECT_EQ(refused_after_two_restarts(Affinity::kAddress, /*has_etcd=*/false), 0U);
}

TEST(Nudges, ComeFromAnAgentThatHasRestartedWithoutEtcd) {
  Plan plan = plan_with({1, 1, 1});
  plan.settings.nudge = true;
  plan.convergence = 700ms;
  Stage stage(plan);
  stage.players.connect_newcomers(48, 50ms);
  stage.run_for(1s);
  for (Host& host : stage.fleet.hosts) {
    host.stall_watch();
    host.crash();
    host.restart();
  }
  stage.run_for(5s);
  const uint64_t before = stage.fleet.counters()[Counter::kNudges];
  stage.darken(2);
  stage.run_for(2s);
  EXPECT_GT(stage.fleet.counters()[Counter::kNudges], before);
}

}  // namespace
}  // namespace ff::lab::sim
