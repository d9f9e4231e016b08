// A relay of the grid fails while TCP newcomers arrive whose ingress and home are other forwarders.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kOneWay = 80ms;  // So that a lost message costs more than any wait for a receipt.

enum class RelayFault : uint8_t { kDies, kRestarts, kPauses, kStarves };

void strike(Steered& stage, Process& relay, RelayFault fault) {
  switch (fault) {
    case RelayFault::kDies:
      return relay.power_off();
    case RelayFault::kRestarts:
      relay.crash();
      return relay.restart();
    case RelayFault::kPauses:
      relay.pause();
      return stage.world.timeline.after(600ms, [&relay] { relay.resume(); });
    case RelayFault::kStarves:
      return relay.starve(150ms, 2ms, stage.world.now() + 2s);
  }
}

class GridRelays : public testing::TestWithParam<std::tuple<RelayFault, uint64_t>> {};
INSTANTIATE_TEST_SUITE_P(Faults, GridRelays,
                         testing::Combine(testing::Values(RelayFault::kDies, RelayFault::kRestarts,
                                                          RelayFault::kPauses, RelayFault::kStarves),
                                          testing::Range<uint64_t>(1, 4)));

TEST_P(GridRelays, OneThatFailsCostsAHandshakeTwoBeatsAtMost) {
  const auto [fault, seed] = GetParam();
  Plan plan = punctual_plan({9, 1, 1}, 0);
  plan.sites = plan_with({9, 1, 1}, kOneWay).sites;
  plan.settings.shards = 64;
  plan.settings.bundle = true;
  plan.settings.small_fabric_nodes = 0;
  plan.settings.siblings_for_grid = 0;
  Steered stage(plan, seed);
  stage.stay_at(0, 1s);
  stage.place_in(1);  // Every lane has that site's one host, so the relay is on no lane's way.
  stage.players.connect_newcomers(300);
  stage.run_for(1s);
  ForwarderProcess& relay = stage.fleet.forwarders[4];
  const Forwarder& sibling = *stage.fleet.forwarders[0].forwarder();
  const std::vector<Seat> seats = stage.world.etcd.latest().sites[0].seating->seats;
  const NodeId relay_id = relay.node().id;
  EXPECT_GT(relay.counters()[Counter::kRelayed], 10);

  strike(stage, relay, fault);
  std::vector<const Connection*> bystanders;
  for (int turn = 0; turn < 40; ++turn) {
    for (const Client* client : stage.players.connect_newcomers(10)) {
      const Flow& flow = client->connection().flow;
      if (stage.router.route(flow, 0) != &relay && seats[sibling.shard_of(flow)].holder != relay_id)
        bystanders.push_back(&client->connection());
    }
    stage.run_for(10ms);
  }
  stage.run_for(2s);
  EXPECT_GT(bystanders.size(), 250);
  for (const Connection* one : bystanders) {
    ASSERT_TRUE(one->established) << one->name();
    // With no fault it takes up to three trips. Two of an opening's senders may each find the relay silent.
    EXPECT_LT((*one->established - one->first_sent - 2 * one->access_delay) / 1ms,
              (3 * kOneWay + 2 * kBeat) / 1ms + 5)
        << one->name();
  }
}

}  // namespace
}  // namespace ff::lab::sim
