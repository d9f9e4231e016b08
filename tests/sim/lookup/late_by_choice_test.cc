// Where a reset within 2 s could end a live connection, the fabric waits.
#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// Its players come in at site 0, and their servers are in site 2.
struct Apart : Steered {
  explicit Apart(double udp) : Steered(punctual_plan({1, 1, 1, 1}, udp, 100ms, Kind::kMixed)) {
    place_in(2);
    stay_at(0, {});
    players.connect_newcomers(24, 100ms);
    run_for(1s);
  }
  void demand_resets_in_time() {
    run_for(kAnswerDue);
    expect_known_issue("still wait", [&] { EXPECT_GT(reset(), 0) << "all players still wait"; });
  }
};

TEST(KnownIssueWaits, AUdpFlowThatASplitCutsOffIsToldInTime) {
  Apart stage(/*udp=*/1);
  stage.set_split(2, true);
  stage.demand_resets_in_time();
}

TEST(KnownIssueWaits, TheClientsOfAnAgentThatStaysDeadAreResetInTime) {
  Apart stage(/*udp=*/0);
  stage.hosts_of(2).front()->crash();
  stage.demand_resets_in_time();
}

}  // namespace
}  // namespace ff::lab::sim
