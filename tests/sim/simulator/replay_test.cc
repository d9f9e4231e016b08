// A seed must replay its run exactly.
#include <gtest/gtest.h>

#include <sstream>

#include "lab/sim/campaign.h"

namespace ff::lab::sim {
namespace {

// Abseil salts each table by its address, so a dependence on the order of a hash map would show here.
TEST(Replay, TheTrafficIsTheSameOnAnyNumberOfThreads) {
  const CampaignResult alone = run_campaign({.runs = 8, .jobs = 1, .kind = Kind::kMixed});
  const CampaignResult together = run_campaign({.runs = 8, .jobs = 2, .kind = Kind::kMixed});
  EXPECT_EQ(alone.digest, together.digest);
  EXPECT_EQ(alone.tally.counters.values, together.tally.counters.values);
  EXPECT_GT(alone.tally.established, 0);
}

TEST(Replay, TracingChangesNothing) {
  std::ostringstream trace;
  EXPECT_EQ(run(1, Kind::kSiteLoss, &trace).digest, run(1, Kind::kSiteLoss).digest);
  EXPECT_NE(trace.str().find("loses power"), std::string::npos);
}

TEST(Replay, NamingTheKindThatASeedDrawsGivesTheSameRun) {
  const Outcome drawn = run(2);
  EXPECT_EQ(run(2, drawn.kind).digest, drawn.digest);
}

TEST(Replay, AnotherSeedGivesOtherTraffic) {
  EXPECT_NE(run(1, Kind::kStall).digest, run(2, Kind::kStall).digest);
}

}  // namespace
}  // namespace ff::lab::sim
