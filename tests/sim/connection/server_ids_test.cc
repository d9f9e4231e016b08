// Rule 13, for clients that keep their ports and name another server.
#include "fabric/base/server_ids.h"

#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

// Each client has a flow to the first host of site 0.
struct PortKeepers : Stage {
  static Plan plan_with_ids() {
    Plan plan = plan_with({2, 1, 1, 1}, 40ms);
    plan.settings.services.front().id_place = {kMessageBytes, IdPlace::kLongest};
    plan.traffic.udp = 1;
    plan.traffic.retransmit = 50ms;
    return plan;
  }

  PortKeepers() : Stage(plan_with_ids()), playing(players.connect_newcomers(48, 1s, id_in(0))) {
    run_for(1s);
    expect_served();
  }

  uint64_t id_in(SiteId site) {
    const Settings& settings = world.plan.settings;
    return *server_id(settings, settings.services.front().id_place, hosts_of(site).front()->node().id, 0);
  }
  void name_a_server_in(SiteId site) {
    for (Client*& client : playing) {
      client->leave(End::kClosed);
      players.reconnect(client->connection(), id_in(site));
      client = &players.clients().back();
    }
    run_for(2s);
  }
  void expect_served() const {
    for (const Client* client : playing) {
      const Connection& one = client->connection();
      ASSERT_TRUE(one.established && !one.ended && one.server->site == 0) << one.name();
    }
  }
  void expect_refused() const {
    EXPECT_EQ(refused_of(playing), playing.size());
    for (const Client* client : playing) EXPECT_EQ(client->connection().server, nullptr);
  }

  std::vector<Client*> playing;
};

TEST(AnotherServersId, IsRefusedAndLeavesTheFlowAsItWas) {
  PortKeepers stage;
  stage.name_a_server_in(1);
  stage.expect_refused();
  stage.name_a_server_in(0);
  stage.expect_served();
}

TEST(AnotherServersId, MovesNoFlowWhileItsAgentRestarts) {
  PortKeepers stage;
  stage.hosts_of(0).front()->crash();
  stage.name_a_server_in(1);
  stage.hosts_of(0).front()->restart();
  stage.run_for(5s);
  stage.expect_refused();
  stage.name_a_server_in(0);
  stage.expect_served();
}

TEST(AnotherServersId, MovesNoFlowOfALostSite) {
  PortKeepers stage;
  stage.darken(0);
  stage.run_for(2500ms);
  stage.name_a_server_in(1);
  stage.expect_refused();
}

}  // namespace
}  // namespace ff::lab::sim
