// A SYN flood at a forwarder that shares its core.
#include <gtest/gtest.h>

#include "tests/fabric/busy_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

// The forwarders with these ids run for only a part of every 50 ms. Returns how many players are refused.
size_t run_starved(BusyFabric& fabric, const std::set<uint32_t>& ids, Duration part, int slices) {
  const std::set<uint32_t> dead = fabric.wired().frozen;
  size_t refused = 0;
  for (int slice = 0; slice < slices; ++slice) {
    fabric.wired().frozen.insert(ids.begin(), ids.end());
    refused += fabric.run_for(50ms - part, 1, 0).refused;
    fabric.wired().frozen = dead;
    refused += fabric.run_for(part, 1, 0).refused;
  }
  return refused;
}

size_t players_refused(size_t forged_per_ms) {
  BusyFabric fabric;
  fabric.run_for(2s, 1, 0);
  fabric.set_flood(forged_per_ms);
  const size_t refused = run_starved(fabric, {1}, 6ms, 40);
  fabric.set_flood(0);
  return refused + fabric.run_for(1500ms, 0, 0).refused;
}

struct Losses {
  size_t tcp_refused = 0;
  int64_t udp_not_opened = 0;
};

// A TCP client and a UDP flow come each millisecond, for 3 s.
Losses losses_with(Duration part, size_t forged_per_ms) {
  constexpr int64_t kEach = 3000;
  BusyFabric fabric;
  fabric.set_reconnects(false);
  fabric.run_for(2s, 1, 0);
  fabric.set_flood(forged_per_ms);
  fabric.set_udp_burst(1);
  size_t refused = run_starved(fabric, {1}, part, 60);
  fabric.set_flood(0);
  fabric.set_udp_burst(0);
  refused += fabric.run_for(2500ms, 0, 0).refused;
  const auto opened = static_cast<int64_t>(fabric.wired().count(Counter::kOpened) + refused);
  return {refused, 2000 + 2 * kEach - opened};
}

TEST(StarvedFlood, CostsNoPlayerAtAForwarderWithAThirdOfACore) {
  const Losses losses = losses_with(15ms, 30);
  EXPECT_EQ(losses.tcp_refused, 0U);
  EXPECT_EQ(losses.udp_not_opened, 0);
}

// Until the first handshakes have ended, they look like a flood.
TEST(StarvedFlood, IsNotSuspectedOfTheFirstPlayersAtAForwarderThatHasStalled) {
  BusyFabric fabric;
  fabric.run_for(2s, 0, 0);
  fabric.wired().frozen = {1};
  fabric.run_for(60ms, 6, 0);
  fabric.wired().frozen = {};
  fabric.run_for(500ms, 6, 0);
  EXPECT_GT(fabric.wired().count(Counter::kOpened), 2000U);
  EXPECT_EQ(fabric.wired().count(Counter::kDeferredSyns), 0U);
}

TEST(StarvedFlood, GetsNoPlayerRefused) {
  EXPECT_EQ(players_refused(0), 0U);
  EXPECT_EQ(players_refused(30), 0U);
}

TEST(StarvedFlood, KeepsNoUdpFlowFromOpening) {
  EXPECT_EQ(losses_with(6ms, 0).udp_not_opened, 0);
  EXPECT_EQ(losses_with(6ms, 30).udp_not_opened, 0);
}

// For 1.75 s after a failure no SYN is deferred, so each needs a round or a refusal.
size_t refused_after_a_sites_loss(size_t forged_per_ms) {
  BusyFabric fabric;
  fabric.set_reconnects(false);
  fabric.run_for(2s, 1, 0);
  fabric.set_flood(forged_per_ms);
  EXPECT_EQ(run_starved(fabric, {1, 2, 3}, 15ms, 20) + fabric.run_for(1500ms, 0, 0).refused, 0U);
  fabric.lose_last_site();
  fabric.run_for(600ms, 0, 0);
  return run_starved(fabric, {1, 2}, 15ms, 20);
}

TEST(KnownIssueStarvedFlood, ThroughASitesLossGetsNoPlayerRefused) {
  EXPECT_EQ(refused_after_a_sites_loss(0), 0U);
  const size_t refused = refused_after_a_sites_loss(60);
  expect_known_issue("players were refused", [&] { EXPECT_EQ(refused, 0U) << "players were refused"; });
}

}  // namespace
}  // namespace ff
