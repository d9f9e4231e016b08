#include "io/spot_checks.h"

#include <gtest/gtest.h>

#include "tests/known_issue.h"

namespace ff {
namespace {

TEST(KnownIssueSpotChecks, FindOneDeletedRouteAmongThousandsAtOnce) {
  std::vector<IpAddress> addresses;
  for (uint32_t number = 0; number < 4096; ++number) addresses.push_back(IpAddress::v4(number));
  SpotChecks checks;
  size_t runs = 0;
  for (bool is_missing = true; is_missing; ++runs) {
    ASSERT_LT(runs, 512U);
    checks.run(addresses, [&](const IpAddress& address) {
      return address == addresses.front() && std::exchange(is_missing, false);
    });
  }
  expect_known_issue("checks were needed", [&] { EXPECT_EQ(runs, 1U) << "checks were needed"; });
}

}  // namespace
}  // namespace ff
