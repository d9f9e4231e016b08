#include "fabric/recovery/copy_pace.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

// The entries that are asked for in a second, with a pass every 20 ms.
size_t asked_in_a_second(bool pages_come, Duration inbox_wait) {
  Knowledge node(Settings{}, {.id = NodeId{1}}, 0, Time{1h});
  CopyPace pace(node);
  size_t asked = 0;
  for (int pass = 0; pass < 50; ++pass) {
    node.clocks.advance(node.now() + 20ms);
    node.load.note_inbox(inbox_wait);
    pace.set_awaited(pages_come ? 0 : asked);
    while (pace.take_turn(1000)) asked += 1000;
  }
  return asked;
}

TEST(CopyPace, AsksForUnderAMillionEntriesASecond) {
  EXPECT_GT(asked_in_a_second(/*pages_come=*/true, {}), 500'000U);
  EXPECT_LT(asked_in_a_second(/*pages_come=*/true, {}), 1'000'000U);
}

TEST(CopyPace, WaitsForSilentSources) { EXPECT_LE(asked_in_a_second(/*pages_come=*/false, {}), 200'000U); }

TEST(CopyPace, YieldsToTheInboxButGoesOn) {
  EXPECT_GT(asked_in_a_second(/*pages_come=*/true, 50ms), 10'000U);
  EXPECT_LT(asked_in_a_second(/*pages_come=*/true, 50ms), 100'000U);
}

}  // namespace
}  // namespace ff
