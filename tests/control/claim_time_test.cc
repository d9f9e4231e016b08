#include <gtest/gtest.h>

#include "control/claim_file.h"

namespace ff {
namespace {

using Clock = HeldClaim::Clock;

TEST(ClaimsTime, StandsStillWithItsAgent) {
  const Clock::time_point began = Clock::now() - 10s;
  HeldClaim claim{.ttl_s = 30, .ends = began + 5s};
  claim.make_up_for(began, 10s);
  EXPECT_EQ(claim.ends, began + 15s);
}

TEST(ClaimsTime, GainsNothingFromAStallBeforeItsRenewal) {
  const Clock::time_point began = Clock::now() - 10s;
  HeldClaim claim{.ttl_s = 30};
  claim.renew();
  claim.make_up_for(began, 10s);
  EXPECT_LE(claim.ends, Clock::now() + 30s);
}

}  // namespace
}  // namespace ff
