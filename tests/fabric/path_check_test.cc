// A path that has no pongs is used again only if it loses nothing outward.
#include "fabric/peers/path_check.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

// For how much of 20 s it counts as whole, if one question in `period` is answered.
Duration time_trusted(int period) {
  PathCheck path;
  Time now = Time{} + 1h;
  path.take_ping(now, /*prompt=*/true);
  Duration trusted{};
  int asked = 0;
  for (const Time end = now + 20s; now < end; now += PathCheck::kPongWaits) {
    if (path.take_turn_to_ask(now) && ++asked % period == 0) path.note_reached(now + 10ms);
    if (path.is_reached(now)) trusted += PathCheck::kPongWaits;
  }
  return trusted;
}

TEST(APathWithNoPongs, IsTrustedWhileEveryQuestionIsAnswered) { EXPECT_GT(time_trusted(1) / 1ms, 18'500); }

TEST(APathWithNoPongs, IsNotTrustedIfItLosesQuestions) {
  for (const int period : {2, 3, 10}) EXPECT_EQ(time_trusted(period) / 1ms, 0) << period;
}

}  // namespace
}  // namespace ff
