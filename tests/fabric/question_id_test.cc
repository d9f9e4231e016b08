#include "fabric/common/question_id.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

constexpr uint64_t kLookup = 0xffff'ffff'ffff;

TEST(QuestionId, APlainOneHasNoNote) {
  EXPECT_FALSE(QuestionId(kLookup).bar_left(Ballot{100'000}));
  EXPECT_FALSE(QuestionId(kLookup).seq());
}

// The range covers a wrap of the note.
TEST(QuestionId, ABarIsNeverShorterThanAskedAndThenLapses) {
  for (uint64_t ms = 261'000; ms < 263'000; ++ms) {
    const Ballot now{ms};
    const QuestionId id = QuestionId(kLookup).with_bar(now + 101ms);
    ASSERT_EQ(id.lookup(), kLookup);
    ASSERT_GE(id.bar_left(now), 101ms);
    ASSERT_LE(id.for_search().bar_left(now), 110ms);
    ASSERT_FALSE(id.bar_left(now + 110ms));
  }
}

TEST(QuestionId, AClockThatIsFarBehindDoesNotBarForLong) {
  EXPECT_EQ(QuestionId(1).with_bar(Ballot{160'000}).bar_left(Ballot{100'000}), kLongestBar);
}

TEST(QuestionId, ASequenceNumberIsRoundedUp) {
  EXPECT_EQ(QuestionId(1).with_seq(0).seq(), 0x1ffffU);
  EXPECT_EQ(QuestionId(1).with_seq(0xfffe0000).seq(), 0xffffffffU);
}

}  // namespace
}  // namespace ff
