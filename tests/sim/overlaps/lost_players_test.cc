// Two faults, or many cuts, that still leave a live player reset or hanging.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/sim/steered.h"
#include "tests/sim/unanswered.h"

namespace ff::lab::sim {
namespace {

// The servers are in site 2, and their TCP clients at site 1.
struct ServedAfar : Steered {
  explicit ServedAfar(std::optional<Duration> write_gap = 1s)
      : Steered(punctual_plan({1, 1, 1}, /*udp=*/0, 100ms, Kind::kMixed)) {
    place_in(2);
    stay_at(1, {});
    players.connect_newcomers(24, write_gap);
    run_for(3s);
  }

  Process& host() { return *hosts_of(2).front(); }
  ptrdiff_t open() const {
    return std::ranges::count_if(world.history.connections(),
                                 [](const Connection& one) { return !one.ended; });
  }
};

TEST(LaterResets, ASilentClientOfARebootedHostIsResetThoughItsLinkLosesFiveMilliseconds) {
  const auto left_open = [](bool reboots) {
    ServedAfar stage(std::nullopt);
    absl::flat_hash_map<Flow, Time> first_reset_at;
    auto send = std::move(stage.world.send_to_player);
    stage.world.send_to_player = [&](SiteId site, Bytes bytes) {
      const Packet packet = parse_packet(bytes, Direction::kToClient);
      const Time now = stage.world.now();
      if (!packet.has(tcp::kRst) || now - first_reset_at.try_emplace(packet.flow, now).first->second >= 5ms)
        send(site, bytes);
    };
    stage.host().power_off();
    stage.run_for(200ms);
    if (reboots) stage.host().power_on();
    stage.run_for(20s);
    return stage.open();
  };
  EXPECT_EQ(left_open(false), 0);
  EXPECT_EQ(left_open(true), 0);
}

struct ServedWithoutEtcd : ServedAfar {
  explicit ServedWithoutEtcd(std::optional<Duration> write_gap = 1s) : ServedAfar(write_gap) {
    world.plan.saves_etcd = false;
    world.etcd.stop();
    kill_every_forwarder(0ms);
    run_for(5s);
    EXPECT_GT(open(), 0);
  }
};

TEST(NoEtcd, ADeadHostsClientsAreResetThoughEveryForwarderHasRestarted) {
  ServedWithoutEtcd stage;
  EXPECT_EQ(unanswered(stage), 0);
  stage.host().power_off();
  stage.run_for(5s);
  EXPECT_EQ(stage.open(), 0);
}

TEST(NoEtcd, SoAreThoseThatFirstSendWhenTheirRoutesHaveLapsed) {
  for (const bool reboots : {false, true}) {
    ServedWithoutEtcd stage(std::nullopt);
    stage.host().power_off();
    stage.run_for(1s);
    if (reboots) stage.host().power_on();
    stage.run_for(20s);
    for (Client& client : stage.players.clients()) client.begin_exchange();
    stage.run_for(kStalledResetDue);
    EXPECT_EQ(stage.open(), 0);
  }
}

TEST(NoEtcd, AStalledAgentKeepsItsClientsThoughEveryForwarderHasRestarted) {
  ServedWithoutEtcd stage;
  stage.host().pause();
  stage.run_for(kStallAllowed);
  stage.host().resume();
  stage.run_for(3s);
  EXPECT_EQ(stage.reset(), 0);
  EXPECT_EQ(unanswered(stage), 0);
}

TEST(NoEtcd, NorAreClientsResetThatHearNothingForAWhile) {
  ServedWithoutEtcd stage;
  stage.world.send_to_player = [&](SiteId /*site*/, Bytes bytes) {
    EXPECT_FALSE(stage.world.history.made_by_fabric(bytes) &&
                 parse_packet(bytes, Direction::kToClient).has(tcp::kRst));
  };
  stage.run_for(60s);
}

// The other sites' homes have room for more connections than site 0's only forwarder.
TEST(NoEtcd, NorAreThoseThatWouldOverfillTheForwardersTable) {
  Plan plan = punctual_plan({1, 4, 4}, /*udp=*/0, 100ms, Kind::kMixed);
  plan.host_settings = plan.settings;
  plan.settings.max_flows = 16;
  Steered stage(plan);
  stage.world.findings.collect();
  stage.stay_at(1, {});
  for (int count = 0; count < 32; ++count, stage.run_for(100ms)) stage.players.connect_newcomers(1, 1s);
  ASSERT_GT(std::ranges::count_if(stage.world.history.connections(),
                                  [](const Connection& one) { return one.established && !one.ended; }),
            20);
  stage.stay_at(0, {});
  stage.world.etcd.stop();
  for (Process& forwarder : stage.fleet.forwarders) forwarder.power_off();
  for (Process& forwarder : stage.fleet.forwarders) forwarder.power_on();
  stage.run_for(10s);
  EXPECT_EQ(stage.reset(), 0);
}

TEST(NoEtcd, NorAreThoseWhoseRoutesADeadSiblingWouldHaveFetched) {
  Routed stage(punctual_plan({1, 2, 1}, /*udp=*/0, 100ms, Kind::kMixed));
  stage.stay_at(1, {});
  stage.players.connect_newcomers(24, 1s);
  stage.run_for(3s);
  stage.world.etcd.stop();
  for (Process& forwarder : stage.fleet.forwarders) forwarder.power_off();
  for (const SiteId site : {0, 1, 2}) stage.forwarder(site, 0).power_on();
  stage.run_for(20s);
  EXPECT_EQ(stage.reset(), 0);
  EXPECT_EQ(unanswered(stage), 0);
}

// It knows only the forwarders that have sent it views, so no other site hears of it.
TEST(NoEtcd, NorAreThoseOfAnAgentThatHasRestartedToo) {
  for (const SiteId ingress : {1, 2}) {
    ServedAfar stage(1s);
    stage.world.plan.saves_etcd = false;
    stage.stay_at(ingress, {});
    stage.world.etcd.stop();
    stage.restart(stage.host());
    stage.kill_every_forwarder(0ms);
    stage.run_for(20s);
    EXPECT_EQ(stage.reset(), 0) << ingress;
    if (ingress != 2) {
      stage.world.etcd.start();
      stage.run_for(2s);
    }
    EXPECT_EQ(unanswered(stage), 0) << ingress;
    EXPECT_EQ(stage.reset(), 0) << ingress;
  }
}

TEST(NoEtcd, NorAreThoseOfAHostThatTheirForwardersMembershipLacks) {
  Plan plan = punctual_plan({1, 1, 1}, /*udp=*/0, 100ms, Kind::kMixed);
  plan.saves_etcd = false;
  Steered stage(plan);
  stage.world.etcd.add_lag(1, 1h);
  stage.fleet.add_host(2);
  stage.stay_at(0, 1s);
  stage.players.connect_newcomers(48, 1s);
  stage.run_for(3s);
  ASSERT_GT(stage.fleet.hosts.back().agent()->status().holds, 0U);
  stage.stay_at(1, {});
  stage.world.etcd.lose_leader();
  stage.kill_every_forwarder(0ms);
  stage.run_for(20s);
  EXPECT_EQ(stage.reset(), 0);
}

TEST(NoEtcd, NorAreThoseBehindACutLink) {
  ServedWithoutEtcd stage;
  Network& network = stage.world.network;
  network.link(1, 2).cuts = network.link(2, 1).cuts = 1;
  stage.run_for(30s);
  network.link(1, 2).cuts = network.link(2, 1).cuts = 0;
  stage.run_for(5s);
  EXPECT_EQ(stage.reset(), 0);
}

TEST(KnownIssueNoEtcd, ADeadHostsSilentClientsAreResetThoughEveryForwarderHasRestarted) {
  ServedWithoutEtcd stage(std::nullopt);
  stage.host().power_off();
  stage.run_for(5s);
  expect_known_issue("not reset", [&] { EXPECT_EQ(stage.open(), 0) << "not reset"; });
}

// Nothing tells it from the agent that has restarted.
TEST(KnownIssueNoEtcd, TheClientsOfAHostThatDiesWithEveryForwarderAreReset) {
  ServedAfar stage(1s);
  stage.world.plan.saves_etcd = false;
  stage.world.etcd.stop();
  stage.host().power_off();
  stage.kill_every_forwarder(0ms);
  stage.run_for(20s);
  expect_known_issue("not reset", [&] { EXPECT_EQ(stage.open(), 0) << "not reset"; });
  stage.world.etcd.start();
  stage.run_for(20s);
  EXPECT_EQ(stage.open(), 0);
}

// Site 0 has no way to site 1, whose host it knows to live only by the word of site 5.
TEST(ManyOneWayCuts, LeaveNoTcpClientHanging) {
  const std::vector<std::vector<SiteId>> unheard_at{{1, 3, 4, 5}, {2, 3, 4}, {1},
                                                    {0, 4},       {1, 3},    {0, 2, 3, 4}};
  ptrdiff_t hanging = 0;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Stage stage(punctual_plan(std::vector<size_t>(unheard_at.size(), 1), /*udp=*/0, 100ms, Kind::kMixed),
                seed);
    stage.connect();
    for (SiteId from = 0; from < unheard_at.size(); ++from) {
      for (const SiteId to : unheard_at[from]) stage.world.network.link(from, to).cuts = 1;
    }
    stage.run_for(4s);
    hanging += unanswered(stage);
  }
  EXPECT_EQ(hanging, 0);
}

// Site 3 has no forwarder. The bits of `cuts` are the links to it from the three others, and then those back.
ptrdiff_t hanging_beside_a_site_with_no_forwarder(unsigned cuts) {
  Stage stage(punctual_plan({1, 1, 1, 1}, /*udp=*/0, 100ms, Kind::kMixed));
  stage.connect();
  for (Process* forwarder : stage.fleet.forwarders_of(3)) forwarder->power_off();
  stage.run_for(3s);
  for (SiteId site = 0; site < 3; ++site) {
    stage.world.network.link(site, 3).cuts = static_cast<int>(cuts >> site & 1);
    stage.world.network.link(3, site).cuts = static_cast<int>(cuts >> (site + 3) & 1);
  }
  stage.run_for(4s);
  return unanswered(stage);
}

TEST(ManyOneWayCuts, LeaveNoTcpClientOfASiteWithNoForwarderHanging) {
  for (unsigned cuts = 0; cuts < 64; ++cuts)
    EXPECT_EQ(hanging_beside_a_site_with_no_forwarder(cuts), 0) << cuts;
}

// The server's first SYN-ACK is lost, and its second passes a cut that has lasted 600 ms. The connection's
// own path is then out for under a second, whether or not its ingress has a route.
TEST(ALateHandshake, IsNotResetByTheVerdictOnItsHost) {
  for (const SiteId later_site : {0, 1}) {
    Steered stage(punctual_plan({1, 1, 1}, /*udp=*/0));
    stage.place_in(2);
    stage.stay_at(0, {});
    auto send = std::move(stage.world.send_to_player);
    stage.world.send_to_player = [&, from = stage.world.now() + 500ms](SiteId site, Bytes packet) {
      if (stage.world.now() >= from) send(site, packet);
    };
    stage.players.connect_newcomers(24, 100ms);
    stage.run_for(450ms);
    stage.set_split(2, true);
    stage.stay_at(later_site, 1450ms);
    stage.set_split(2, false);
    stage.run_for(1s);
    EXPECT_EQ(stage.reset(), 0);
    for (const Connection& one : stage.world.history.connections()) EXPECT_TRUE(one.established);
    EXPECT_EQ(unanswered(stage), 0);
  }
}

// The same, but the router moves the client between its last SYN and its ACK.
TEST(KnownIssueResets, ALateHandshakeThatEndsAtAnotherSiteGoesOn) {
  ptrdiff_t reset = 0;
  for (Duration moves_after = 450ms; moves_after <= 700ms; moves_after += 25ms) {
    Steered stage(punctual_plan({1, 1, 1}, /*udp=*/0));
    stage.world.findings.collect();
    stage.place_in(2);
    stage.stay_at(0, {});
    auto send = std::move(stage.world.send_to_player);
    stage.world.send_to_player = [&, from = stage.world.now() + 500ms](SiteId site, Bytes packet) {
      if (stage.world.now() >= from) send(site, packet);
    };
    stage.players.connect_newcomers(24, 100ms);
    stage.run_for(450ms);
    stage.set_split(2, true);
    stage.run_for(moves_after);
    stage.stay_at(1, 1450ms - moves_after);
    stage.set_split(2, false);
    stage.run_for(1s);
    reset += stage.reset();
  }
  expect_known_issue("were reset", [&] { EXPECT_EQ(reset, 0) << "were reset"; });
}

// Site 1 reaches the servers of site 2 only through site 0, whose forwarders crash and cannot register again.
ptrdiff_t reset_at_a_startup_forwarder(bool loses_its_fetch) {
  Steered stage(punctual_plan({1, 1, 1}, /*udp=*/0, 100ms, Kind::kMixed));
  stage.world.plan.saves_etcd = false;
  stage.place_in(2);
  stage.stay_at(0, 0ms);
  stage.connect();
  stage.world.etcd.stop();
  stage.world.network.link(1, 2).cuts = 1;
  stage.run_for(3s);
  Process& relay = stage.forwarder(0, 0);
  relay.crash();
  relay.restart();
  if (loses_its_fetch) stage.world.network.break_path(relay.node(), stage.hosts_of(2)[0]->node(), 700ms);
  stage.run_for(3s);
  return stage.reset();
}

TEST(AStartupForwarder, ThatLosesItsFetchBesideACutResetsNobody) {
  EXPECT_EQ(reset_at_a_startup_forwarder(false), 0);
  EXPECT_EQ(reset_at_a_startup_forwarder(true), 0);
}

}  // namespace
}  // namespace ff::lab::sim
