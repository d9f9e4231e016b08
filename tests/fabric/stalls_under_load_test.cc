// A busy machine that stalls, or is slow, costs new players time. None is refused, and no round runs twice.
#include <gtest/gtest.h>

#include "tests/fabric/busy_fabric.h"

namespace ff {
namespace {

class StallsUnderLoad : public testing::Test {
 protected:
  static constexpr size_t kConnectsEachMs = 63;
  static constexpr size_t kPacketsEachMs = 540;

  void SetUp() override {
    fabric_.set_reconnects(false);
    fabric_.set_queue(67'000);  // A second's packets.
    fabric_.run_for(800ms, kConnectsEachMs, 0);
    const int64_t work = fabric_.run_for(200ms, kConnectsEachMs, kPacketsEachMs).work;
    EXPECT_GE(work * 100 / (200 * BusyFabric::kWorkPerMs * shape_.forwarders()), 70) << "percent busy";
  }

  void run_for(Duration span) {
    const BusyFabric::Outcome outcome = fabric_.run_for(span, kConnectsEachMs, kPacketsEachMs);
    refused_ += outcome.refused;
    harmed_ += outcome.answered_late + outcome.packets_lost;
  }
  void stall(uint32_t column, Duration span) {
    for (uint32_t id = column * shape_.sites() + 1; id <= (column + 1) * shape_.sites(); ++id)
      fabric_.wired().paused.insert({id, shape_.forwarders() + id});
    run_for(span);
    fabric_.wired().paused = {};
  }

  void TearDown() override {
    run_for(1800ms);
    EXPECT_EQ(refused_, 0U);
    EXPECT_EQ(harmed_, 0U);
    const WiredFabric& wired = fabric_.wired();
    EXPECT_LT(wired.count(Counter::kRoundDirect), wired.count(Counter::kRoundStarted) / 40);
  }

  const Shape shape_{3, {{0, 69, 84}, {69, 0, 146}, {84, 146, 0}}};
  BusyFabric fabric_{shape_};
  size_t refused_ = 0;
  size_t harmed_ = 0;
};

TEST_F(StallsUnderLoad, OfOneMachineAfterAnother) {
  stall(0, 600ms);
  run_for(800ms);
  stall(1, 100ms);
  run_for(300ms);
  stall(2, 350ms);
}

TEST_F(StallsUnderLoad, OfAMachineThatKeepsLosingItsCores) {
  for (int slice = 0; slice < 5; ++slice) {
    stall(1, 150ms);
    run_for(250ms);
  }
}

}  // namespace
}  // namespace ff
