// Two rounds for one tuple, for different hosts.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// Each of the two homes that are left has one vote, and the dark one may have made a quorum with either.
TEST(Ties, ATieOfTheLastTwoSitesRefusesNobody) {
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
  EXPECT_EQ(refused, 0U) << "refused in a tie";
}

// All four sites live, and each round wins its own site and the near one.
TEST(Ties, TwoTiesOfFourFarSitesRefuseNobody) {
  size_t refused = 0;
  for (const Duration moves_after : {20ms, 40ms, 60ms}) {
    Plan plan = punctual_plan({1, 1, 1, 1}, /*udp=*/1, 50ms, Kind::kMixed);
    plan.settings.services.front().placement = Placement::kNearest;
    plan.sites[0].delay_to = {100us, 84ms, 41ms, 89ms};
    plan.sites[1].delay_to = {84ms, 100us, 124ms, 16ms};
    plan.sites[2].delay_to = {41ms, 124ms, 100us, 129ms};
    plan.sites[3].delay_to = {89ms, 16ms, 129ms, 100us};
    Steered stage(std::move(plan));
    stage.stay_at(1, 1s);
    const std::vector<Client*> clients = stage.players.connect_newcomers(32);
    stage.run_for(moves_after);
    stage.stay_at(0, 2s);
    refused += Stage::refused_of(clients);
  }
  EXPECT_EQ(refused, 0U) << "refused in a tie";
}

// The last site is dark. The clients move from the first to the second, which are 206 ms apart and back. Any
// other site is near one of the two.
TEST(Ties, OfFarSitesBesideADarkOneRefuseNobody) {
  for (const size_t sites : {3, 4, 5}) {
    for (const Duration moves_after : {10ms, 50ms, 90ms}) {
      Plan plan = punctual_plan(std::vector<size_t>(sites, 1), /*udp=*/1, 50ms, Kind::kMixed);
      plan.settings.services.front().placement = Placement::kNearest;
      for (size_t from = 0; from < sites; ++from) {
        for (size_t to = 0; to < sites; ++to) {
          if (to != from) plan.sites[from].delay_to[to] = (from + to) % 2 == 0 ? 10ms : 103ms;
        }
      }
      Steered stage(std::move(plan));
      stage.darken(static_cast<SiteId>(sites - 1));
      stage.stay_at(0, 5s);
      const std::vector<Client*> clients = stage.players.connect_newcomers(32);
      stage.run_for(moves_after);
      stage.stay_at(1, {});
      for (Client* client : clients) client->begin_exchange();
      stage.run_for(2s);
      EXPECT_EQ(Stage::refused_of(clients), 0U) << sites << " sites, " << moves_after / 1ms << " ms";
    }
  }
}

// Each step can take 258 ms, so a yield by the host whose round has two of the three votes would cost the
// flow its time. The clients send steadily, or not again for a second.
TEST(Ties, OfFartherSitesBesideADarkOneRefuseNobody) {
  for (const Duration gap : {50ms, 1000ms}) {
    for (Duration moves_after = 10ms; moves_after <= 160ms; moves_after += 25ms) {
      Plan plan = punctual_plan({1, 1, 1, 1}, /*udp=*/1, gap, Kind::kMixed);
      plan.settings.services.front().placement = Placement::kNearest;
      plan.sites[0].delay_to = {100us, 40ms, 71ms, 59ms};
      plan.sites[1].delay_to = {40ms, 100us, 96ms, 46ms};
      plan.sites[2].delay_to = {71ms, 96ms, 100us, 129ms};
      plan.sites[3].delay_to = {59ms, 46ms, 129ms, 100us};
      Steered stage(std::move(plan));
      stage.darken(1);
      stage.stay_at(2, 5s);
      const std::vector<Client*> clients = stage.players.connect_newcomers(32);
      stage.run_for(moves_after);
      stage.stay_at(3, {});
      for (Client* client : clients) client->begin_exchange();
      stage.run_for(2s - moves_after);
      EXPECT_EQ(Stage::refused_of(clients), 0U) << gap / 1ms << " " << moves_after / 1ms;
    }
  }
}

}  // namespace
}  // namespace ff::lab::sim
