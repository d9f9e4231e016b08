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

}  // namespace
}  // namespace ff::lab
