// The twin of KnownIssueStrangers. The new forwarders see the same there: one old host, and no sign of any
// other old node, not even in etcd.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

TEST(Strangers, TakeNothingFromAFabricThatRunsOnBeyondACutWithoutEtcd) {
  Plan plan = plan_with({2, 2, 2});
  plan.kind = Kind::kMixed;
  plan.traffic.udp = 0;
  plan.traffic.longest_life = 24h;
  Stage stage(plan);
  std::vector<Process*> old;
  for (ForwarderProcess& forwarder : stage.fleet.forwarders) {
    forwarder.lose_etcd();
    old.push_back(&forwarder);
  }
  for (Host& host : stage.fleet.hosts | std::views::drop(1)) {
    host.stall_watch();
    old.push_back(&host);
  }
  std::vector<Process*> fresh{&stage.fleet.hosts.front()};
  for (SiteId site = 0; site < 3; ++site) {
    stage.fleet.add_forwarder(site);
    fresh.push_back(&stage.fleet.forwarders.back());
  }
  for (const Process* one : fresh) {
    for (const Process* other : old) {
      stage.world.network.break_path(one->node(), other->node(), 1h);
      stage.world.network.break_path(other->node(), one->node(), 1h);
    }
  }
  stage.run_for(5s);
  const std::vector<Client*> clients = stage.players.connect_newcomers(24, 5s);
  stage.run_for(kRetireAfter + 20s);
  for (Client* client : clients) EXPECT_TRUE(client->connection().established);
  EXPECT_EQ(stage.reset(), 0);
  EXPECT_TRUE(stage.world.etcd.latest().retired.empty());
  for (const SiteMembers& site : stage.world.etcd.latest().sites)
    EXPECT_EQ(site.seating->forwarders.size(), 2U);
}

}  // namespace
}  // namespace ff::lab::sim
