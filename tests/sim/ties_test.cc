// Two rounds for one tuple, for different hosts, while a site is dark.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// Each of the two homes that are left has one vote, and the dark one may have made a quorum with either.
TEST(KnownIssueTies, ATieOfTheLastTwoSitesRefusesNobody) {
  Plan plan = punctual_plan({1, 1, 1}, /*udp=*/1, 1s, Kind::kMixed);
  plan.settings.services.front().placement = Placement::kNearest;
  Routed stage(std::move(plan));
  stage.darken(2);
  stage.stay_at(0, 5s);
  const std::vector<Client*> clients = stage.players.connect_newcomers(16);
  stage.run_for(10ms);
  stage.stay_at(1, {});
  for (Client* client : clients) client->begin_exchange();
  stage.run_for(2s);
  const size_t refused = Stage::refused_of(clients);
  expect_known_issue("refused in a tie", [&] { EXPECT_EQ(refused, 0U) << "refused in a tie"; });
}

}  // namespace
}  // namespace ff::lab::sim
