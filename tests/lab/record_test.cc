#include "lab/check/record.h"

#include <gtest/gtest.h>

namespace ff::lab {
namespace {

// The checker allows a refusal in a calm on such a port, and must on no other.
TEST(Record, AClaimIsDeadOnlyFromItsOwnServersDeath) {
  constexpr Time kZero{1h};
  Record record({.sites = 3, .site_rtt_ms = std::vector(3, std::vector(3, 40.0))});
  for (const int site : {0, 1}) record.add_host(site, 0, 1);
  record.begin({.action = Action::kBackendClaim, .site = 0, .backend = 0, .port = 7000}, kZero);
  record.begin({.action = Action::kSiteDown, .site = 1}, kZero + 1s);
  record.begin({.action = Action::kSiteDown, .site = 0}, kZero + 3s);
  EXPECT_FALSE(record.has_dead_claim(7000, kZero + 2s));
  EXPECT_TRUE(record.has_dead_claim(7000, kZero + 4s));
  EXPECT_FALSE(record.has_dead_claim(7001, kZero + 4s));
}

TEST(Record, ALossHasAWayRoundAfterASecondAndOnlyWhileAThirdSiteIsBetter) {
  constexpr Time kZero{1h};
  Record record({.sites = 3, .site_rtt_ms = std::vector(3, std::vector(3, 40.0))});
  const auto degrade = [&](int from, int to, double loss, Time at) {
    Event event{.action = Action::kLinkDegrade, .site = from, .peer = to};
    event.loss = loss;
    event.one_way = true;
    return record.begin(event, at);
  };
  degrade(0, 1, 0.06, kZero);
  degrade(1, 0, 0.05, kZero);
  record.end(degrade(2, 1, 0.06, kZero + 3s), kZero + 4s);
  record.begin({.action = Action::kSiteDown, .site = 2}, kZero + 6s);
  for (const auto& [after, expected] : {std::pair(900ms, false),
                                        {1100ms, true},
                                        {3500ms, false},
                                        {4900ms, false},
                                        {5100ms, true},
                                        {6100ms, false}})
    EXPECT_EQ(record.had_way_round_loss(0, 1, kZero + after), expected) << after.count();
  EXPECT_FALSE(record.had_way_round_loss(1, 0, kZero + 2s));
}

}  // namespace
}  // namespace ff::lab
