// Datagrams go twice only after a loss, and never so many that they could fill a link.
#include "fabric/transport/copies.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

constexpr Time kStart = Time{} + 1h;

Copies after_datagrams(uint64_t step) {
  Copies watch;
  watch.note_gap(step - 1, kStart);
  if (step > 1) watch.note_loss(kStart);
  return watch;
}

// Of 10,000 datagrams a second, in ten seconds.
double copies_per_s(Copies watch, size_t bytes, size_t nodes) {
  int copies = 0;
  for (Time now = kStart; now < kStart + 10s; now += 100us)
    copies += watch.take_copy(now, bytes, nodes) ? 1 : 0;
  return copies / 10.0;
}

TEST(Copies, CopiesNothingWithNoGapOrWithLongOnes) {
  EXPECT_EQ(copies_per_s(after_datagrams(1), 200, 18), 0);
  EXPECT_EQ(copies_per_s(after_datagrams(50), 200, 18), 0);
}

TEST(Copies, OneNodesCopiesAreBoundedInNumberAndInBytes) {
  EXPECT_NEAR(copies_per_s(after_datagrams(2), 200, 18), 2000, 40);
  EXPECT_NEAR(copies_per_s(after_datagrams(2), 8900, 18) * 8900, 1e6, 2e4);
}

TEST(Copies, ALargeFabricsNodesShareOneAllowance) {
  EXPECT_NEAR(copies_per_s(after_datagrams(2), 1400, 1440) * 1400 * 1440, 50e6, 1e6);
}

}  // namespace
}  // namespace ff
