// New UDP flows while too few sites have forwarders for a majority.
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

int64_t longest_wait_ms(const Stage& stage) {
  Duration longest{};
  for (const Connection& one : stage.world.history.connections()) {
    const Time answered = one.established.value_or(one.ended.value_or(stage.world.now()));
    longest = std::max(longest, answered - one.first_sent);
  }
  return longest / 1ms;
}

// Site 1 has no forwarder, but its host lives. Some flows have been given to site 2's host when that site
// dies. They try every `gap`.
int64_t longest_wait_as_a_site_dies(Duration gap, Duration dies_after = 300ms) {
  Routed stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, gap, Kind::kMixed));
  stage.forwarder(1, 0).crash();
  stage.run_for(4s);
  for (Duration after = 0ms; after < 600ms; after += 5ms)
    stage.world.timeline.after(after, [&] { stage.players.connect_newcomers(1); });
  stage.run_for(dies_after);
  stage.darken(2);
  stage.run_for(6s);
  return longest_wait_ms(stage);
}

TEST(NoMajority, UdpFlowsThatBeginAsASiteDiesAreAnsweredBesideOneWithNoForwarder) {
  EXPECT_LE(longest_wait_as_a_site_dies(100ms), 2000);
  // A sparse flow's error may answer only the try that leaves after 2 s, as in the known issues below.
  for (const Duration gap : {500ms, 1000ms}) EXPECT_LE(longest_wait_as_a_site_dies(gap), 2200) << gap / 1ms;
}

TEST(KnownIssueNoMajority, AUdpFlowThatTriesTwiceASecondAsASiteDiesIsAnsweredInTime) {
  int64_t wait_ms = 0;
  for (Duration after = 300ms; after < 400ms; after += 10ms) {
    wait_ms = std::max(wait_ms, longest_wait_as_a_site_dies(500ms, after));
  }
  expect_known_issue("answered late", [&] { EXPECT_LE(wait_ms, 2000) << "flows were answered late"; });
}

int64_t longest_wait_with_most_sites_dark(Duration gap) {
  Routed stage(punctual_plan({1, 1, 1, 1, 1}, /*udp=*/1, gap, Kind::kMixed));
  for (const SiteId site : {2, 3, 4}) stage.darken(site);
  stage.run_for(6s);
  stage.players.connect_newcomers(48);
  stage.run_for(6s);
  return longest_wait_ms(stage);
}

// The others may only be cut off, and an error would end a flow that has opened there meanwhile.
TEST(KnownIssueNoMajority, AUdpFlowThatTriesOnceASecondIsRefusedInTime) {
  EXPECT_LE(longest_wait_with_most_sites_dark(100ms), 2000);
  const int64_t wait_ms = longest_wait_with_most_sites_dark(1s);
  EXPECT_LE(wait_ms, 2200);
  expect_known_issue("refused late", [&] { EXPECT_LE(wait_ms, 2000) << "flows were refused late"; });
}

// The two sites that are left lower their routes, and count no stay until the router may have followed.
TEST(KnownIssueNoMajority, ASteadyUdpFlowIsRefusedInTimeAsTheMajorityIsLost) {
  Routed stage(punctual_plan({1, 1, 1, 1, 1}, /*udp=*/1, 100ms, Kind::kMixed));
  for (const SiteId site : {3, 4}) stage.darken(site);
  stage.run_for(4s);
  stage.darken(2);
  stage.run_for(300ms);
  stage.players.connect_newcomers(48);
  stage.run_for(6s);
  const int64_t wait_ms = longest_wait_ms(stage);
  EXPECT_LE(wait_ms, 3000);
  expect_known_issue("refused late", [&] { EXPECT_LE(wait_ms, 2000) << "flows were refused late"; });
}

}  // namespace
}  // namespace ff::lab::sim
