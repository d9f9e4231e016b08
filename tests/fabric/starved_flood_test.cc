// A SYN flood at a forwarder that shares its core.
#include <gtest/gtest.h>

#include "tests/fabric/busy_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

// One forwarder runs for 6 ms in every 50.
size_t players_refused(size_t forged_per_ms) {
  BusyFabric fabric;
  fabric.run_for(2s, 1, 0);
  fabric.set_flood(forged_per_ms);
  size_t refused = 0;
  for (int slice = 0; slice < 40; ++slice) {
    fabric.wired().frozen = {1};
    refused += fabric.run_for(44ms, 1, 0).refused;
    fabric.wired().frozen = {};
    refused += fabric.run_for(6ms, 1, 0).refused;
  }
  fabric.set_flood(0);
  return refused + fabric.run_for(1500ms, 0, 0).refused;
}

TEST(KnownIssueStarvedFlood, GetsNoPlayerRefused) {
  EXPECT_EQ(players_refused(0), 0U);
  const size_t refused = players_refused(30);
  expect_known_issue("players were refused", [&] { EXPECT_EQ(refused, 0U) << "players were refused"; });
}

}  // namespace
}  // namespace ff
