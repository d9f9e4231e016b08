// An ingress neither refuses, resets nor delays a client without need.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

size_t turned_away(Stage& stage, double udp) {
  stage.world.plan.traffic.udp = udp;
  const size_t count = stage.newcomers_turned_away();
  stage.players.close_all();
  return count;
}

class IngressAnswers : public Seeded {};
INSTANTIATE_TEST_SUITE_P(Seeds, IngressAnswers, ten_seeds());

// Site 0 was cut off while the host joined. It has heard no monitor since, only hosts, and this one too.
TEST_P(IngressAnswers, TheOldHostsDenialsDoNotSpeakForANewOne) {
  Steered stage(punctual_plan({1, 1, 1}, 0), GetParam());
  stage.forwarder(0, 0).stall_watch();
  stage.set_split(1, true);
  for (Host& host : stage.fleet.hosts) host.set_backend(0, 100, /*draining=*/true);
  stage.fleet.add_host(1);
  stage.stay_at(1, 3s);
  stage.players.connect_newcomers(48, 100ms);
  stage.run_for(1s);
  for (const SiteId site : {1, 2}) stage.forwarder(site, 0).crash();
  stage.set_split(1, false);
  stage.run_for(3s);
  stage.stay_at(0, 900ms);
  EXPECT_EQ(stage.reset(), 0);
}

// Every site takes itself for held up, and each leaves the SYN that it gets for the client to repeat.
TEST_P(IngressAnswers, NoSynIsLeftForItsRepeatTwice) {
  Plan plan = punctual_plan({1, 1, 1}, 0);
  plan.convergence = 400ms;
  Stage stage(std::move(plan), GetParam());
  stage.run_for(3s);
  stage.lag(1, Channel::kTable, 2500ms);
  stage.world.timeline.after(700ms, [&] { stage.cut(0, 2); });
  for (int client = 0; client < 200; ++client) {
    stage.players.connect_newcomers(1);
    stage.run_for(10ms);
  }
  stage.run_for(4s);
  const auto is_late = [&](const Connection& one) {
    return one.established.value_or(one.ended.value_or(stage.world.now())) - one.first_sent > 2s;
  };
  EXPECT_EQ(std::ranges::count_if(stage.world.history.connections(), is_late), 0);
}

// Their ingress dies before it has answered, they do not try again, and no new home can be seated.
TEST_P(IngressAnswers, TheLastHomeRefusesUdpFlowsThatWereGivenToADeadHost) {
  Steered stage(punctual_plan({2, 2, 2}, 1, 6s), GetParam());
  stage.place_in(2);
  stage.stay_at(0, {});
  stage.world.etcd.stop();
  stage.darken(2);
  const std::vector<Client*> clients = stage.players.connect_newcomers(48);
  stage.run_for(800ms);
  stage.forwarder(0, 0).crash();
  stage.run_for(1200ms);
  for (const Client* client : clients) EXPECT_TRUE(client->connection().ended) << client->connection().name();
}

TEST(NeedlessRefusals, EndedUdpFlowsTurnNoTcpClientAway) {
  Plan plan = punctual_plan({1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut);
  plan.settings.max_flows = 256;
  Routed stage(std::move(plan));
  for (size_t opened = 0; opened < 300; opened += 8) {
    stage.players.connect_newcomers(8);
    stage.run_for(400ms);
    stage.players.close_all();
  }
  stage.run_for(60s);
  EXPECT_EQ(turned_away(stage, /*udp=*/0), 0U);
}

// Two sites know different weights, and the router gives each of them a packet of the new flow. No fault.
TEST(NeedlessRefusals, ATieRefusesNobody) {
  ptrdiff_t refused = 0;
  for (Duration moved_after = 1ms; moved_after <= 19ms; moved_after += 2ms) {
    Plan plan = punctual_plan({1, 1, 1, 1}, /*udp=*/1, 1s, Kind::kCut);
    for (SiteId site = 0; site < 4; ++site) {
      plan.sites[site].delay_to[site ^ 1] = 5ms;
      plan.sites[site].delay_to[site ^ 2] = plan.sites[site].delay_to[site ^ 3] = 60ms;
    }
    Routed stage(std::move(plan));
    stage.world.etcd.add_lag(0, 20s);
    for (Host& host : stage.fleet.hosts) host.set_backend(0, host.node().site == 2 ? 10000 : 1, false);
    stage.stay_at(0, 1s);
    const std::vector<Client*> clients = stage.players.connect_newcomers(16);
    stage.run_for(moved_after);
    stage.stay_at(2, {});
    for (Client* client : clients) client->begin_exchange();
    stage.run_for(2s);
    refused +=
        std::ranges::count_if(clients, [](Client* client) { return !client->connection().established; });
  }
  EXPECT_EQ(refused, 0);
}

// Their first SYNs die with a site. Other rounds keep winning late where their second ones come, so theirs
// seem only to be queued.
TEST(LaggingSites, AFarClientsSecondSynIsRefusedInTimeInALag) {
  for (const Duration lag : {300ms, 450ms, 620ms, 800ms}) {
    Plan plan = punctual_plan({1, 1, 1, 1}, /*udp=*/0, 1s, Kind::kSiteLoss);
    plan.sites = plan_with({1, 1, 1, 1}, 80ms).sites;
    Steered stage(std::move(plan));
    stage.stay_at(2, 1s);
    stage.darken(1);
    stage.stay_at(1, {});
    const std::vector<Client*> clients = stage.players.connect_newcomers(48);
    stage.run_for(100ms);
    stage.lag(2, Channel::kTable, lag);
    for (int step = 0; step < 19; ++step) {
      stage.stay_at(2, {});
      stage.players.connect_newcomers(2);
      stage.run_for(100ms);
    }
    for (const Client* client : clients)
      EXPECT_TRUE(client->connection().established || client->connection().ended) << lag / 1ms;
  }
}

}  // namespace
}  // namespace ff::lab::sim
