// A home that missed a release must not send the tuple's next connection by the old route.
#include <gtest/gtest.h>

#include "fabric/common/clocks.h"
#include "fabric/home/votes.h"

namespace ff {
namespace {

class StaleRouteTest : public testing::Test {
 protected:
  static constexpr Route kRoute{NodeId{4}, HoldId{7}};
  static constexpr Ballot kFirst{100'000};
  static constexpr uint32_t kIsn = 1000;

  StaleRouteTest() {
    votes_.vote(key_, kRoute.host, kFirst, kIsn);
    votes_.set_route(key_, kRoute);
  }

  Hasher hasher_{1, 4};
  Votes votes_{hasher_, 10};
  Key key_ =
      hasher_.key({{IpAddress::v4(0xcb007102), 4000}, {IpAddress::v4(0xc6336401), 80}, Protocol::kTcp});
};

TEST_F(StaleRouteTest, ANewConnectionTakesTheVoteButNotARouteThatMayHaveEnded) {
  EXPECT_TRUE(votes_.vote(key_, kRoute.host, kFirst + kLinger + kMargin, kIsn + 1).granted);
  EXPECT_EQ(votes_.best(key_), Route{kRoute.host});
}

TEST_F(StaleRouteTest, TheRouteStaysWhileItsHoldMust) {
  votes_.vote(key_, kRoute.host, kFirst + 1s, kIsn + 1);
  EXPECT_EQ(votes_.best(key_), kRoute);
}

TEST_F(StaleRouteTest, ALateCopyOfTheSynLeavesTheRoute) {
  votes_.vote(key_, kRoute.host, kFirst + kSpan, kIsn);
  EXPECT_EQ(votes_.best(key_), kRoute);
}

}  // namespace
}  // namespace ff
