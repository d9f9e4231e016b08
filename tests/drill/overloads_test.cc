#include "lab/fleet/overloads.h"

#include <gtest/gtest.h>

namespace ff::lab {
namespace {

// Node 0 is idle, and refuses a player a second. Node 1 wants this much of a core from 10 s to 15 s.
uint64_t excused_beside(double share) {
  Overloads overloads;
  for (int second = 0; second <= 30; ++second) {
    overloads.note(0, Time{second * 1s}, 0.1 * second, second);
    overloads.note(1, Time{second * 1s + 1ms}, share * std::clamp(second - 10, 0, 5), 0);
  }
  return overloads.excused_refusals();
}

TEST(Overloads, NodesWithTimeToSpareHaveNoExcuse) { EXPECT_EQ(excused_beside(0.5), 0); }

TEST(Overloads, ExcuseOnlyTheRefusalsOfTheirOwnTime) { EXPECT_EQ(excused_beside(1), 8); }

}  // namespace
}  // namespace ff::lab
