// Links and single paths that lose a part of their datagrams.
#include <gtest/gtest.h>

#include "fabric/messages.h"
#include "lab/sim/eavesdrop.h"
#include "tests/known_issue.h"
#include "tests/sim/steered.h"
#include "wire/datagram.h"

namespace ff::lab::sim {
namespace {

// Players come in at site 0, and send 480 packets a second to the host of `hosts_site`.
struct LossyStage : Routed {
  LossyStage(const std::vector<size_t>& forwarders, uint64_t seed, SiteId hosts_site = 1,
             Duration one_way = 20ms)
      : Routed(plan(forwarders, one_way), seed) {
    place_in(hosts_site);
    stay_at(0, {});
    connect();
  }
  static Plan plan(const std::vector<size_t>& forwarders, Duration one_way) {
    Plan plan = punctual_plan(forwarders, /*udp=*/1, 100ms, Kind::kMixed);
    plan.sites = plan_with(forwarders, one_way).sites;
    return plan;
  }

  void set_loss(SiteId from, SiteId to, int percent) { world.network.link(from, to).loss_percent = percent; }
  void set_loss_of_every_link(int percent, std::optional<SiteId> of_site = {}) {
    for (SiteId from = 0; from < world.plan.sites.size(); ++from) {
      for (SiteId to = 0; to < world.plan.sites.size(); ++to) {
        if (!of_site || from == of_site || to == of_site) set_loss(from, to, percent);
      }
    }
  }
  // Runs for so long. Returns how many milliseconds had passed when the network last lost a player's packet.
  int64_t ms_of_losses_in(Duration span) {
    const Time began = world.now();
    run_for(span);
    return (std::max(world.network.packet_lost_at(), began) - began) / 1ms;
  }
  // Runs for so long.
  bool relays_a_packet_in(Duration span) {
    bool relays = false;
    world.network.tap = [&](Bytes datagram) { relays |= !packets_to_relay(datagram).empty(); };
    run_for(span);
    world.network.tap = nullptr;
    return relays;
  }
  Announcement announcement(SiteId site) {
    return dynamic_cast<ForwarderProcess&>(forwarder(site, 0)).announcement();
  }
};

bool checks_a_path(Bytes datagram) {
  return msg::checks_a_path(std::get<Opened>(read_unchecked(datagram)).body);
}

// Such a loss is not worth a detour.
TEST(LightLoss, CostsFewClientsARetransmission) {
  Plan plan = punctual_plan({1, 1, 1}, /*udp=*/0);
  plan.traffic.retransmit.reset();
  Stage stage(plan);
  stage.players.connect_newcomers(300, 500ms);
  for (SiteId from = 0; from < 3; ++from) {
    for (SiteId to = 0; to < 3; ++to) stage.world.network.link(from, to).loss_percent = from == to ? 0 : 2;
  }
  stage.run_for(20s);
  const auto has_waited = [](const Connection& connection) {
    return connection.streams[static_cast<size_t>(Direction::kToServer)].worst_delay > 200ms;
  };
  EXPECT_LE(std::ranges::count_if(stage.world.history.connections(), has_waited), 30) << "of 300";
}

class LossyLinks : public Seeded {};
INSTANTIATE_TEST_SUITE_P(Seeds, LossyLinks, testing::Range<uint64_t>(1, 4));

TEST_P(LossyLinks, ALinkIsGoneRoundWithinASecondAndForAsLongAsItLoses) {
  for (const int percent : {8, 20, 40, 80}) {
    for (const bool both_ways : {false, true}) {
      SCOPED_TRACE(fmt::format("{}%, both ways: {}", percent, both_ways));
      LossyStage stage({GetParam(), GetParam(), 1}, GetParam());
      stage.set_loss(0, 1, percent);
      stage.set_loss(1, 0, both_ways ? percent : 0);
      EXPECT_LT(stage.ms_of_losses_in(13s), 1000);
      EXPECT_EQ(stage.newcomers_turned_away(), 0);
      EXPECT_EQ(stage.reset(), 0);
    }
  }
}

TEST(KnownIssueLossyPaths, ALongLinkIsGoneRoundWithinASecond) {
  int64_t longest_ms = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    LossyStage stage({1, 1, 1}, seed, 1, 100ms);
    stage.set_loss(0, 1, 8);
    longest_ms = std::max(longest_ms, stage.ms_of_losses_in(4s));
    EXPECT_EQ(stage.reset(), 0);
  }
  EXPECT_LT(longest_ms, 2000);
  expect_known_issue("of losses", [&] { EXPECT_LT(longest_ms, 1000) << "ms of losses"; });
}

TEST_P(LossyLinks, SoIsOnePathInsideASiteOrBetweenTwo) {
  for (const SiteId site : {0, 1}) {
    for (const double loss : {0.1, 0.4, 0.8}) {
      SCOPED_TRACE(fmt::format("to site {}, loss {}", site, loss));
      LossyStage stage({GetParam(), 1, 1}, GetParam(), site);
      const NodeInfo forwarder = stage.forwarder(0, 0).node();
      const NodeInfo host = stage.hosts_of(site).front()->node();
      stage.world.network.degrade_path(forwarder, host, 1h, loss);
      if (GetParam() % 2 == 1) stage.world.network.degrade_path(host, forwarder, 1h, loss);
      EXPECT_LT(stage.ms_of_losses_in(13s), 1000);
      EXPECT_EQ(stage.fleet.forwarders.front().forwarder()->status().broken_paths, std::vector{host.id});
      EXPECT_EQ(stage.reset(), 0);
    }
  }
}

TEST_P(LossyLinks, ARepairedLinkIsUsedAgainButLaterAfterARelapse) {
  LossyStage stage({1, 1, 1}, GetParam());
  for (const Duration held_for : {5s, 10s, 20s}) {
    stage.set_loss(0, 1, 30);
    stage.run_for(1s);
    stage.set_loss(0, 1, 0);
    stage.run_for(held_for - 2s);
    EXPECT_TRUE(stage.relays_a_packet_in(500ms));
    stage.run_for(3s);
    EXPECT_FALSE(stage.relays_a_packet_in(2s));
  }
}

TEST_P(LossyLinks, TheWayRoundAvoidsOtherLossyLinks) {
  LossyStage stage({1, 1, 1, 1, 1}, GetParam());
  for (const auto& [from, to] : {std::pair<SiteId, SiteId>(0, 1), {0, 2}, {3, 1}})
    stage.set_loss(from, to, 25);
  EXPECT_LT(stage.ms_of_losses_in(5s), 1000);
}

TEST_P(LossyLinks, CongestionEverywhereMovesNothingNorDoesItsEnd) {
  for (const int percent : {1, 10, 25}) {
    LossyStage stage({2, 2, 2, 2}, GetParam());
    stage.set_loss_of_every_link(percent);
    for (int step = 0; step < 240; ++step) {
      if (step == 120) stage.set_loss_of_every_link(0);
      stage.run_for(100ms);
      ASSERT_EQ(stage.fleet.forwarders.front().forwarder()->status().sites[1].next_hop, 1) << percent;
      ASSERT_EQ(stage.announcement(0), Announcement::kPreferred) << percent;
    }
  }
}

TEST_P(LossyLinks, NoPacketGoesRoundIfEveryWayToItsHostIsAsLossy) {
  LossyStage stage({2, 2, 2}, GetParam());
  for (const Process& forwarder : stage.fleet.forwarders)
    stage.world.network.degrade_path(forwarder.node(), stage.hosts_of(1).front()->node(), 1h, 0.1);
  EXPECT_FALSE(stage.relays_a_packet_in(12s));
}

TEST_P(LossyLinks, NorAfterOneShortCutOrForLightLoss) {
  LossyStage stage({2, 2, 2}, GetParam());
  stage.set_loss(0, 1, 100);
  stage.run_for(600ms);
  stage.set_loss(0, 1, 1);
  stage.run_for(500ms);
  EXPECT_FALSE(stage.relays_a_packet_in(12s));
}

TEST_P(LossyLinks, ASiteWhoseLinksAreAllLossySendsItsPlayersAwayUntilTheyAreRepaired) {
  for (const int percent : {10, 40}) {
    LossyStage stage({GetParam(), 1, 1, 1}, GetParam());
    stage.set_loss_of_every_link(percent, 0);
    stage.run_for(1s);
    for (int step = 0; step < 120; ++step, stage.run_for(100ms)) {
      ASSERT_EQ(stage.announcement(0), Announcement::kLastResort) << percent << "% at " << step;
      ASSERT_EQ(stage.announcement(1), Announcement::kPreferred) << percent << "% at " << step;
    }
    stage.set_loss_of_every_link(0);
    stage.run_for(14s);
    EXPECT_EQ(stage.announcement(0), Announcement::kPreferred);
    EXPECT_EQ(stage.reset(), 0);
  }
}

TEST_P(LossyLinks, TheHostsOfSuchASiteGetNewPlayersOnlyIfNoOtherTakesThem) {
  LossyStage stage({GetParam(), 1, 1, 1}, GetParam());
  stage.set_loss_of_every_link(10, 1);
  stage.run_for(1s);
  EXPECT_EQ(stage.newcomers_turned_away(), 0);
  for (Host& host : stage.fleet.hosts) host.set_backend(0, 100, /*draining=*/false);
  stage.run_for(500ms);
  const std::vector<Client*> clients = stage.players.connect_newcomers(48);
  stage.run_for(2s);
  for (const Client* client : clients) {
    ASSERT_TRUE(client->connection().established);
    EXPECT_NE(client->connection().server->site, 1);
  }
}

TEST(SoundLinks, CostOnlyTheMonitorsCheckOfSizes) {
  LossyStage stage({2, 2, 2}, 1);
  size_t checks = 0;
  stage.world.network.tap = [&](Bytes datagram) { checks += checks_a_path(datagram) ? 1 : 0; };
  stage.run_for(20s);
  EXPECT_LE(checks, 6 * 2 * 2) << "a question and its answer, from each monitor to each other site";
}

// Most paths of a large fabric are idle, and a check that spreads to them would never end.
TEST(SoundLinks, ALargeFabricIsCalmAgainSoonAfterSomeNodesStall) {
  Plan plan = punctual_plan({16, 16, 16, 16}, /*udp=*/0.5, 100ms, Kind::kMixed);
  plan.settings.shards = 64;
  plan.settings.small_fabric_nodes = Settings{}.small_fabric_nodes;
  for (SitePlan& site : plan.sites) site.hosts = 16;
  Routed stage(plan);
  for (int crowds = 0; crowds < 2; ++crowds) stage.connect();
  size_t checks = 0;
  stage.world.network.tap = [&](Bytes datagram) { checks += checks_a_path(datagram) ? 1 : 0; };
  const auto relayed_in_a_second = [&] {
    uint64_t relayed = 0;
    for (const auto& one : stage.fleet.forwarders)
      relayed -= one.forwarder()->status().counters[Counter::kRelayed];
    checks = 0;
    stage.run_for(1s);
    for (const auto& one : stage.fleet.forwarders)
      relayed += one.forwarder()->status().counters[Counter::kRelayed];
    return relayed;
  };
  const uint64_t calm = relayed_in_a_second();

  std::vector<Process*> stalled;
  for (SiteId site = 0; site < 4; ++site) {
    stalled.insert(stalled.end(),
                   {&stage.forwarder(site, 1), &stage.forwarder(site, 7), stage.hosts_of(site)[5]});
    // As full sockets do.
    for (const Process* host : stage.hosts_of(site)) {
      for (const Process& forwarder : stage.fleet.forwarders) {
        if (forwarder.node().site != site)
          stage.world.network.break_path(host->node(), forwarder.node(), 1500ms);
      }
    }
  }
  stage.pause(stalled, 700ms);
  stage.run_for(3800ms);
  EXPECT_LE(relayed_in_a_second(), calm + calm / 4 + 20);
  EXPECT_EQ(checks, 0);
  for (const auto& one : stage.fleet.forwarders) EXPECT_TRUE(one.forwarder()->status().broken_paths.empty());
  EXPECT_EQ(stage.reset(), 0);
}

}  // namespace
}  // namespace ff::lab::sim
