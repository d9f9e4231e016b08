// A site that was cut off has missed votes, and must copy them before its players come back.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

TEST(ReturnAfterCut, ASitesForwardersWaitForAsLongAsTheCutNeedsAndReturnTogether) {
  constexpr ptrdiff_t kForwarders = 3;
  constexpr Duration kStep = 10ms;
  Routed stage(punctual_plan({kForwarders, 1, 1}, /*udp=*/0, 100ms, Kind::kMixed), 1);
  const auto lowered_routes = [&] {
    return std::ranges::count_if(stage.fleet.forwarders, [](const ForwarderProcess& one) {
      return one.announcement() != Announcement::kPreferred;
    });
  };
  stage.connect();
  for (const auto& [cut, wait] : {std::pair{900ms, 0ms}, {2500ms, 1500ms}, {8000ms, 3000ms}}) {
    SCOPED_TRACE(cut / 1ms);
    stage.set_split(1, true);
    stage.run_for(cut);
    ASSERT_EQ(lowered_routes(), kForwarders);
    stage.set_split(1, false);
    Duration waited{};
    for (; lowered_routes() == kForwarders && waited < 5s; waited += kStep) stage.run_for(kStep);
    EXPECT_GE(waited, wait - 200ms);
    EXPECT_LE(waited, wait + 600ms);
    stage.run_for(2 * kBeat);
    EXPECT_EQ(lowered_routes(), 0);
    stage.run_for(3s);
  }
}

}  // namespace
}  // namespace ff::lab::sim
