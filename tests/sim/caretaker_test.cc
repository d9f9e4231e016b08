// Forwarders restart while etcd can register none of them.
#include <gtest/gtest.h>

#include "lab/sim/plan.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

// The router does not notice a short restart, and goes on sending to the new process.
class Unregistered : public testing::Test {
 protected:
  static Plan plan() {
    Plan plan = plan_with(std::vector<size_t>(6, 2));
    plan.convergence = 700ms;
    return plan;
  }

  Unregistered() {
    stage_.players.connect_newcomers(96, 50ms);
    stage_.run_for(2s);
  }

  Duration worst_delay() const {
    Duration worst{};
    for (const Connection& connection : stage_.world.history.connections()) {
      for (const Stream& stream : connection.streams) worst = std::max(worst, stream.worst_delay);
    }
    return worst;
  }

  Stage stage_{plan()};
};

TEST_F(Unregistered, OnePassesItsPacketsOnWhileEtcdIsDown) {
  stage_.world.etcd.stop();
  stage_.restart(stage_.forwarder(0, 0));
  EXPECT_LT(worst_delay(), 500ms);
  stage_.expect_all_go_on();
}

TEST_F(Unregistered, AllForwardByTheAgentsRoutesWhileEtcdHasNoLeader) {
  stage_.world.etcd.lose_leader();
  stage_.kill_every_forwarder(0ms);
  stage_.run_for(40s);
  stage_.world.etcd.elect();
  stage_.progress.require_ready();
  stage_.expect_all_go_on();
  EXPECT_LT(worst_delay(), 1s);
}

}  // namespace
}  // namespace ff::lab::sim
