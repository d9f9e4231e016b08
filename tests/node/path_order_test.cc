// When a flow that has had a packet in user space may pass in the kernel again.
#include "node/path_order.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

class PathOrderTest : public testing::Test {
 protected:
  PathOrderTest() { pass(); }

  Time pass(bool drained = true) { return order_.on_pass(handling_, now_, drained, now_); }
  void leave(bool is_fragment = false) { left_at_.set(handling_, SlotTime::ns_of(now_), is_fragment); }
  bool waits() const { return left_at_.is_pending(handling_, SlotTime::ns_of(now_)); }

  Time now_{1h};
  Handling handling_{};
  LeftAt left_at_{};
  PathOrder order_{0us};
};

// Through two turns of the slot's clock.
TEST_F(PathOrderTest, AFlowWaitsForAPassThatMustHaveReadItsPacketAndNoLonger) {
  for (const Time end = now_ + 9s; now_ < end; now_ += 13us) {
    leave();
    ASSERT_TRUE(waits());
    now_ += PathOrder::kQueuedWithin;
    const Time again = pass();
    ASSERT_TRUE(waits());
    ASSERT_LT(again, now_ + 200us);
    now_ = again;
    ASSERT_EQ(pass(), Time::max());
    ASSERT_FALSE(waits());
  }
}

TEST_F(PathOrderTest, ItWaitsThroughAPauseOfTheProcess) {
  leave();
  now_ += 900ms;
  EXPECT_TRUE(waits());
  pass(/*drained=*/false);
  EXPECT_TRUE(waits());
}

TEST_F(PathOrderTest, ItWaitsForTheRestOfAFragmentedDatagramWhateverComesBetween) {
  leave(/*is_fragment=*/true);
  leave();
  now_ += 29ms;
  pass();
  EXPECT_TRUE(waits());
  now_ += 2ms;
  pass();
  EXPECT_FALSE(waits());
}

TEST_F(PathOrderTest, NoFlowWaitsBehindABacklogThatLasts) {
  for (const Time end = now_ + PathOrder::kLongestBacklog; now_ < end; now_ += 1ms) {
    leave();
    pass(/*drained=*/false);
    ASSERT_TRUE(waits());
  }
  pass(/*drained=*/false);
  EXPECT_FALSE(waits());
  leave();
  pass();
  EXPECT_TRUE(waits());
}

}  // namespace
}  // namespace ff
