// Rare failures that random seeds found, each as a script with a control that passes.
// journal/reviews-0.5/eight-seeds.md has the seeds and their traces.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// Site 0 serves its own UDP flows. It is cut off together with site 1, which may have fallen silent before.
ptrdiff_t reset_behind_a_cut_of_two(bool one_is_dark) {
  Steered stage(punctual_plan({1, 1, 1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut));
  stage.world.findings.collect();
  stage.place_in(0);
  stage.stay_at(0, {});
  stage.connect();
  if (one_is_dark) stage.darken(1);
  stage.run_for(15s);
  stage.set_split(2, true);
  stage.run_for(3s);
  return stage.reset();
}

// The others see one site fall silent, as they would if it had died.
TEST(KnownIssueResets, UdpFlowsOfASiteThatIsCutOffBesideADarkOneGoOn) {
  EXPECT_EQ(reset_behind_a_cut_of_two(/*one_is_dark=*/false), 0);
  const ptrdiff_t reset = reset_behind_a_cut_of_two(/*one_is_dark=*/true);
  expect_known_issue("live flows were reset", [&] { EXPECT_EQ(reset, 0) << "live flows were reset"; });
}

// The hosts freeze until their clients have had an error. The clients come back on the same 5-tuples,
// at the site that first hears of the hosts' return.
ptrdiff_t reset_again_after_a_freeze(Duration come_back_after) {
  Plan plan = punctual_plan({1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut);
  plan.sites = plan_with({1, 1, 1}, 60ms).sites;
  Steered stage(std::move(plan));
  stage.world.findings.collect();
  stage.place_in(0);
  stage.stay_at(1, {});
  const std::vector<Client*> clients = stage.players.connect_newcomers(48);
  stage.run_for(1s);
  for (Process* host : stage.hosts_of(0)) host->freeze();
  EXPECT_TRUE(stage.world.timeline.run_until([&] { return stage.reset() > 0; }, 2s));
  for (Process* host : stage.hosts_of(0)) host->thaw();
  stage.stay_at(0, come_back_after);
  for (const Client* client : clients) {
    if (client->connection().ended) stage.players.reconnect(client->connection());
  }
  stage.run_for(2s);
  return std::ranges::count_if(stage.world.history.connections(), [](const Connection& one) {
    return one.previous != nullptr && one.established && one.reset_by_fabric;
  });
}

// An error names only the 5-tuple, and its sender cannot know at once that the host is back.
TEST(KnownIssueResets, AUdpClientThatComesBackWithItsPausedHostGoesOn) {
  EXPECT_EQ(reset_again_after_a_freeze(200ms), 0);
  ptrdiff_t reset = 0;
  for (Duration after{}; after <= 60ms; after += 10ms) reset += reset_again_after_a_freeze(after);
  expect_known_issue("live flows were reset", [&] { EXPECT_EQ(reset, 0) << "live flows were reset"; });
}

// Some forged SYNs come just after a site's loss, when none may be deferred, so they take the repeaters'
// places too. Those at the other sites then shrink the free room, of which site 0's places are a share.
size_t refused_five_seconds_after_a_flood(size_t max_flows) {
  Plan plan = punctual_plan({1, 1, 1, 1}, /*udp=*/0, 1s, Kind::kMixed);
  plan.settings.max_flows = max_flows;
  Steered stage(std::move(plan));
  const auto forge = [&](SiteId site, int syns) {
    for (int count = 0; count < syns; ++count) stage.players.send_forged(site, tcp::kSyn);
    stage.run_for(500ms);
  };
  forge(0, 400);
  stage.darken(3);
  stage.run_for(400ms);
  for (int burst = 0; burst < 3; ++burst) forge(0, 100);
  for (const SiteId site : {1, 2}) forge(site, 400);
  stage.stay_at(0, 5s);
  return stage.newcomers_refused();
}

TEST(KnownIssueFlood, ThatHasEndedLeavesSmallTablesTheirPlaces) {
  EXPECT_EQ(refused_five_seconds_after_a_flood(65536), 0U);
  const size_t refused = refused_five_seconds_after_a_flood(4096);
  expect_known_issue("players were refused", [&] { EXPECT_EQ(refused, 0U) << "players were refused"; });
}

// The path between two forwarders of site 0 is lossy, and the other sites are far.
size_t udp_refused_beside_a_lossy_path(size_t forwarders) {
  Plan plan = punctual_plan({forwarders, 1, 1}, /*udp=*/1, 1s, Kind::kMixed);
  plan.sites = plan_with({forwarders, 1, 1}, 120ms).sites;
  Steered stage(std::move(plan));
  stage.stay_at(0, {});
  stage.connect();
  const NodeInfo one = stage.forwarder(0, 0).node();
  const NodeInfo other = stage.forwarder(0, 1).node();
  stage.world.network.degrade_path(one, other, 1h, 0.4);
  stage.world.network.degrade_path(other, one, 1h, 0.4);
  stage.run_for(3s);
  return stage.newcomers_turned_away();
}

TEST(LossyPaths, AFarWayRoundBetweenTwoSiblingsRefusesNoUdpFlow) {
  EXPECT_EQ(udp_refused_beside_a_lossy_path(3), 0U);
  EXPECT_EQ(udp_refused_beside_a_lossy_path(2), 0U);
}

// The flows were offered to the paused site's hosts. It loses its seats and regains them, and each new epoch
// begins their lookups again.
TEST(KnownIssueDeadlines, AUdpFlowIsAnsweredInTimeAsAPausedSiteReturns) {
  ptrdiff_t late = 0;
  for (Duration paused_for = 1500ms; paused_for <= 1800ms; paused_for += 25ms) {
    Plan plan = punctual_plan({1, 1, 1}, /*udp=*/1, 1s, Kind::kMixed);
    plan.sites = plan_with({1, 1, 1}, 80ms).sites;
    Steered stage(std::move(plan));
    stage.stay_at(2, 1s);
    stage.world.timeline.after(100ms, [&] { stage.players.connect_newcomers(48); });
    stage.pause(stage.fleet.processes_of(0), paused_for);
    stage.run_for(2s);
    late += std::ranges::count_if(stage.world.history.connections(), [&](const Connection& one) {
      return one.established.value_or(one.ended.value_or(stage.world.now())) - one.first_sent > 2s;
    });
  }
  expect_known_issue("answered late", [&] { EXPECT_EQ(late, 0) << "flows were answered late"; });
}

// All links of site 0 turn lossy so many times, each as soon as it has taken its players back.
Duration time_until_preferred_after(int spells) {
  Steered stage(punctual_plan({1, 1, 1, 1}, /*udp=*/0, 1s, Kind::kMixed));
  const auto set_loss = [&](int percent) {
    Network& network = stage.world.network;
    for (const SiteId other : {1, 2, 3})
      network.link(0, other).loss_percent = network.link(other, 0).loss_percent = percent;
  };
  const auto is_preferred = [&] {
    return stage.fleet.forwarders.front().announcement() == Announcement::kPreferred;
  };
  stage.connect();
  Time mended;
  for (int spell = 0; spell < spells; ++spell) {
    set_loss(15);
    stage.run_for(2s);
    EXPECT_FALSE(is_preferred());
    set_loss(0);
    mended = stage.world.now();
    EXPECT_TRUE(stage.world.timeline.run_until(is_preferred, 85s));
  }
  return stage.world.now() - mended;
}

TEST(KnownIssueLossyPaths, ASiteIsPreferredSoonAfterItsLinksHaveMendedForTheThirdTime) {
  EXPECT_LT(time_until_preferred_after(1), 10s);
  const Duration wait = time_until_preferred_after(3);
  expect_known_issue("a last resort", [&] { EXPECT_LT(wait, 10s) << "it stayed a last resort"; });
}

}  // namespace
}  // namespace ff::lab::sim
