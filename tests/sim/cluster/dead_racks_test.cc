// A site's first forwarders die, and stay registered. The monitors in their place must find each other.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

struct Racks : Routed {
  Racks(size_t forwarders, size_t in_a_rack) : Routed(plan(forwarders)), rack(in_a_rack) {}

  static Plan plan(size_t forwarders) {
    Plan plan = punctual_plan({forwarders, forwarders, forwarders}, 0.3, 100ms, Kind::kMixed);
    plan.settings.shards = 32;
    return plan;
  }
  void lose_rack(SiteId site) {
    for (size_t number = 0; number < rack; ++number) forwarder(site, number).power_off();
  }
  void expect_every_site_heard() const {
    for (const ForwarderProcess& process : fleet.forwarders) {
      if (!process.running()) continue;
      for (const auto& site : process.forwarder()->status().sites)
        EXPECT_EQ(site.health, Health::kAlive) << process.name();
    }
  }

  size_t rack;
};

TEST(DeadRacks, OneInEachSiteLeaveAQuorumThatOutlivesASite) {
  Racks stage(14, 12);
  for (SiteId site = 0; site < 3; ++site) {
    stage.lose_rack(site);
    stage.run_for(10s);
    stage.expect_every_site_heard();
  }
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  stage.darken(2);
  stage.run_for(2s);
  for (const Connection& one : stage.world.history.connections())
    EXPECT_TRUE(one.server == nullptr || one.server->site != 2 || one.ended) << one.name();
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

// No seating names the survivors.
TEST(DeadRacks, AreGoneRoundThoughAllDieAtOnceWhileEtcdIsDown) {
  Racks stage(26, 24);
  stage.world.etcd.stop();
  for (SiteId site = 0; site < 3; ++site) stage.lose_rack(site);
  stage.run_for(5s);
  stage.expect_every_site_heard();
}

// The survivors have no view for over a second. A SYN that comes then may be the repeat of one that was lost.
TEST(DeadRacks, TakeNoClientsSecondSynForItsFirst) {
  for (const size_t rack : {9, 12}) {
    Racks stage(14, rack);
    stage.world.plan.traffic.udp = 0;
    stage.world.plan.traffic.retransmit.reset();
    stage.world.plan.convergence = 500ms;
    stage.stay_at(0, 3s);
    stage.lose_rack(0);
    for (int step = 0; step < 50; ++step) {
      stage.players.connect_newcomers(8);
      stage.run_for(10ms);
    }
    stage.run_for(4s);
    for (const Connection& one : stage.world.history.connections()) {
      const Time answered = one.established.value_or(one.ended.value_or(stage.world.now()));
      EXPECT_LE((answered - one.first_sent) / 1ms, 2000) << one.name() << " with " << rack << " dead";
    }
  }
}

}  // namespace
}  // namespace ff::lab::sim
