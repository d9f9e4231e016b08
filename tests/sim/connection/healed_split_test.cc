// Connections that begin just after an even split has ended, before the forwarders know that it has.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// The rounds that have waited through the split's last second now win very late, as they would behind long
// queues. The newcomers' proposals are in no queue, since nothing is sent to a home that is thought dead.
TEST(HealedSplit, NobodyWhoConnectsAfterItIsRefused) {
  for (const Duration one_way : {40ms, 100ms}) {
    size_t refused = 0;
    for (uint64_t seed = 1; seed <= 10; ++seed) {
      Plan plan = plan_with(std::vector<size_t>(6, 2), one_way);
      plan.kind = Kind::kCut;
      plan.traffic.udp = 0;
      plan.traffic.retransmit.reset();
      plan.traffic.hurries_syn = false;
      Routed stage(plan, seed);
      stage.set_split(3, true);
      stage.run_for(2500ms + seed * 7ms);
      for (Duration after = 0ms; after < 1800ms; after += 3ms)
        stage.world.timeline.after(after, [&] { stage.players.connect_newcomers(1); });
      stage.run_for(1500ms);
      stage.set_split(3, false);
      const Time healed = stage.world.now();
      stage.run_for(2500ms);
      for (const Connection& one : stage.world.history.connections()) {
        if (one.first_sent < healed) continue;
        refused += one.established ? 0 : 1;
      }
    }
    EXPECT_EQ(refused, 0U) << one_way / 1ms;
  }
}

}  // namespace
}  // namespace ff::lab::sim
