#include "lab/rules/round_trips.h"

#include <gtest/gtest.h>

#include "lab/scenario/milliseconds.h"

namespace ff::lab {
namespace {

// The timeouts are Linux's, as `ss -ti` gave them. It rounds them up to its ticks of 4 ms.
TEST(RoundTrips, ASlowHandshakeIsForgottenAsSlowlyAsInLinux) {
  const std::array<std::pair<int, int>, 5> rounds_and_ms{
      {{1, 1136}, {2, 1108}, {4, 1060}, {8, 916}, {16, 508}}};
  for (const auto& [rounds, ms] : rounds_and_ms) {
    RoundTrips trips;
    trips.add(385ms);
    for (int round = 0; round < rounds; ++round) trips.add(80ms);
    EXPECT_NEAR(to_ms(trips.timeout({.path = 80ms})), ms - 4, 4) << rounds;
  }
}

TEST(RoundTrips, NoResendIsSoonerThanOnEitherSchedule) {
  for (Duration path = 0ms; path <= 200ms; path += 20ms) {
    for (Duration handshake = path; handshake <= 400ms; handshake += 5ms) {
      RoundTrips trips;
      trips.add(handshake);
      const Duration timeout = handshake + std::max<Duration>(2 * handshake, 200ms);
      Duration probing{};
      Duration recovering{};
      for (int resends = 0; resends < 5; ++resends) {
        probing += trips.wait({path, resends, true});
        recovering += trips.wait({path, resends, false});
        const int doubled = (2 << resends) - 1;
        ASSERT_GE(probing, std::max(timeout * (1 << resends), (path + 200ms) * doubled));
        ASSERT_GE(recovering, timeout * doubled);
      }
    }
  }
}

}  // namespace
}  // namespace ff::lab
