#include "io/pacer.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

constexpr Time kStart{1h};

TEST(Pacer, NeverRestsALoopThatWakesSeldom) {
  Pacer pacer = Pacer::under_load();
  for (Time began = kStart; began < kStart + 1s; began += 600us) EXPECT_LE(pacer.next_pass(began), began);
}

TEST(Pacer, HoldsABusyLoopToOnePassAGapAfterTheBurst) {
  Pacer pacer(1ms, 2);
  std::vector<Duration> passes;
  for (Time began = kStart; passes.size() < 6; began = std::max(began, pacer.next_pass(began)))
    passes.push_back(began - kStart);
  EXPECT_EQ(passes, (std::vector<Duration>{0ms, 0ms, 0ms, 1ms, 2ms, 3ms}));
}

TEST(Pacer, RunsUpNoDebtForPassesThatDidNotRest) {
  Pacer pacer(1ms, 0);
  for (int i = 0; i < 100; ++i) EXPECT_EQ(pacer.next_pass(kStart), kStart + 1ms);
}

Duration gap_at(size_t inputs_per_ms) {
  Pacer pacer(Pacer::kLongGap, 0);
  Duration gap = Pacer::kLongGap;
  for (Time began = kStart; began < kStart + 100ms; began += gap) {
    pacer.fit_gap(inputs_per_ms * static_cast<size_t>(gap.count()) / 1000);
    gap = pacer.next_pass(began) - began;
  }
  return gap;
}

TEST(Pacer, RestsLongerTheLessThereIsToRead) {
  EXPECT_EQ(gap_at(3), Pacer::kLongGap);
  EXPECT_NEAR(gap_at(256).count(), 1000, 10);
  EXPECT_EQ(gap_at(2000), Pacer::kShortGap);
}

TEST(Pacer, NeedsMoreToReadForMoreDestinations) {
  const auto gap_with = [](int64_t destinations) {
    Pacer pacer(1ms, 0);
    for (int pass = 0; pass < 20; ++pass) pacer.fit_gap(600, destinations);
    return pacer.next_pass(Time{}) - Time{};
  };
  EXPECT_EQ(gap_with(1), Pacer::kShortGap);
  EXPECT_EQ(gap_with(12), Pacer::kLongGap);
}

TEST(Crowd, ComesWithManyPacketsAndGoesOnlyWithFarFewer) {
  Crowd crowd;
  Time now = kStart;
  const auto after_a_second_of = [&](size_t per_ms) {
    for (const Time end = now + 1s; now < end; now += 1ms) crowd.note(per_ms, now);
    return crowd.is_there();
  };
  EXPECT_FALSE(after_a_second_of(40));
  EXPECT_TRUE(after_a_second_of(60));
  EXPECT_TRUE(after_a_second_of(40));
  EXPECT_FALSE(after_a_second_of(20));
}

TEST(Pacer, RestsLongerOnlyWhileItWaitsForItsCoreAndHasLittleToRead) {
  Pacer pacer(Pacer::kLongGap, 0);
  const auto gap_after = [&](Duration waited, size_t inputs) {
    for (int pass = 0; pass < 100; ++pass) {
      pacer.note_wait_for_core(waited);
      pacer.fit_gap(inputs);
    }
    return pacer.next_pass(Time{}) - Time{};
  };
  EXPECT_EQ(gap_after(100us, 3), Pacer::kLongGap);
  EXPECT_EQ(gap_after(3ms, 3), Pacer::kCrowdedGap);
  EXPECT_EQ(gap_after(3ms, 1000), Pacer::kShortGap);
  EXPECT_EQ(gap_after(100us, 3), Pacer::kLongGap);
}

}  // namespace
}  // namespace ff
