// A home that missed a release must not send the tuple's next connection by the old route.
#include <gtest/gtest.h>

#include "fabric/base/clocks.h"
#include "fabric/tables/votes.h"

namespace ff {
namespace {

class StaleRouteTest : public testing::Test {
 protected:
  static constexpr Route kRoute{NodeId{4}, HoldId{7}};
  static constexpr Ballot kFirst{100'000};
  static constexpr uint32_t kIsn = 1000;

  StaleRouteTest() {
    vote(kFirst, kIsn);
    votes_.set_route(key_, kRoute);
  }

  Votes::Outcome vote(Ballot ballot, uint32_t isn) {
    return votes_.vote(key_, {.host = kRoute.host, .ballot = ballot, .isn = isn},
                       [](NodeId) { return false; });
  }

  Hasher hasher_{1, 4};
  Clocks clocks_{Time{}};
  Votes votes_{hasher_, clocks_, 10};
  Key key_ =
      hasher_.key({{IpAddress::v4(0xcb007102), 4000}, {IpAddress::v4(0xc6336401), 80}, Protocol::kTcp});
};

TEST_F(StaleRouteTest, ANewConnectionTakesTheVoteButNotARouteThatMayHaveEnded) {
  EXPECT_TRUE(vote(kFirst + kLinger + kMargin, kIsn + 1).granted);
  EXPECT_EQ(votes_.best(key_), Route{kRoute.host});
}

TEST_F(StaleRouteTest, TheRouteStaysWhileItsHoldMust) {
  vote(kFirst + 1s, kIsn + 1);
  EXPECT_EQ(votes_.best(key_), kRoute);
}

TEST_F(StaleRouteTest, ALateCopyOfTheSynLeavesTheRoute) {
  vote(kFirst + kSpan, kIsn);
  EXPECT_EQ(votes_.best(key_), kRoute);
}

TEST_F(StaleRouteTest, ACopyOfTheNextConnectionsVoteEndsTheRouteToo) {
  votes_.merge(key_, {key_.flow, {kRoute.host}, kFirst + 30s, true, kIsn + 1});
  EXPECT_EQ(votes_.best(key_), Route{kRoute.host});
}

TEST_F(StaleRouteTest, ACopyFromAHomeThatMissedTheReleaseDoesNotBringItBack) {
  constexpr Route kNext{kRoute.host, HoldId{8}};
  vote(kFirst + 30s, kIsn + 1);
  votes_.set_route(key_, kNext);
  votes_.merge(key_, {key_.flow, kRoute, kFirst, true, kIsn});
  EXPECT_EQ(votes_.best(key_), kNext);
}

}  // namespace
}  // namespace ff
