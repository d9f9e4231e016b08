#include "control/registry/way_in.h"

#include <gtest/gtest.h>

#include <array>

namespace ff {
namespace {

using enum WayIn::Choice;
using enum WayIn::Copy;
using enum WayIn::Event;

constexpr std::array kEventsOfAWayIn{kWillRegister, kRefused, kWantsToResume, kHistoryLost, kFollows};

// Each row has a state that can be reached, and then what each of those events makes of it.
TEST(WayIn, EachPairOfStateAndEvent) {
  constexpr WayIn kFree{kOpen, kInUse};
  constexpr WayIn kBarred{kOpen, kForgotten};
  constexpr WayIn kAsking{kAsks, kSetAside};
  constexpr WayIn kAskingBarred{kAsks, kForgotten};
  constexpr WayIn kBound{kRegisters, kForgotten};
  constexpr WayIn kSaving{kRegisters, kInUse};
  constexpr WayIn kResumed{kResumes, kInUse};
  constexpr WayIn kResumedLost{kResumes, kForgotten};
  const std::array<std::array<WayIn, 6>, 8> rows{{
      {kFree, kAsking, kFree, kResumed, kBarred, kSaving},
      {kBarred, kAskingBarred, kBarred, kBarred, kBarred, kSaving},
      {kAsking, kBound, kFree, kAsking, kAskingBarred, kSaving},
      {kAskingBarred, kBound, kBarred, kAskingBarred, kAskingBarred, kSaving},
      {kBound, kBound, kBound, kBound, kBound, kSaving},
      {kSaving, kSaving, kSaving, kSaving, kBound, kSaving},
      {kResumed, kResumed, kResumed, kResumed, kResumedLost, kResumed},
      {kResumedLost, kResumedLost, kResumedLost, kResumedLost, kResumedLost, kResumed},
  }};
  for (size_t row = 0; row < rows.size(); ++row) {
    for (size_t event = 0; event < kEventsOfAWayIn.size(); ++event)
      EXPECT_EQ(rows[row][0].after(kEventsOfAWayIn[event]), rows[row][event + 1]) << row << ", " << event;
  }
}

TEST(WayIn, ARefusalDoesNotUndoAnEarlierTryThatTimedOut) {
  EXPECT_TRUE(WayIn().after(kWillRegister).after(kRefused).may_resume());
  EXPECT_FALSE(WayIn().after(kWillRegister).after(kWillRegister).after(kRefused).may_resume());
}

}  // namespace
}  // namespace ff
