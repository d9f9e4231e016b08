#include "fabric/placement/backends.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

TEST(Backends, WhatWasVotedForAsAHostClosedGoesToTheLastThatWasOpen) {
  const Time start{1h};
  for (const LocalBackend& unused : {LocalBackend{.accepting = false}, LocalBackend{.weight = 0}}) {
    Backends backends;
    backends.set({unused, {}, unused}, start);
    backends.set({unused, {.accepting = false}, unused}, start + 1s);
    EXPECT_EQ(backends.closed(), 1);
    EXPECT_EQ(backends.pick(0, 7, 0), 1);
  }
}

// What was voted for during the restart is still served while the first check runs.
TEST(Backends, OneThatFailsARestartedAgentsFirstCheckKeepsNoTuple) {
  const Time start{1h};
  Backends backends;
  backends.set({{.accepting = false, .failing = true}}, start);
  EXPECT_TRUE(backends.keeps_tuple(0, {0, 7}, start + 10ms));
  backends.set({{.accepting = false, .failing = true, .has_only_failed = true}}, start + 20ms);
  EXPECT_FALSE(backends.keeps_tuple(0, {0, 7}, start + 20ms));
  backends.set({{}}, start + 1s);
  EXPECT_TRUE(backends.keeps_tuple(0, {0, 7}, start + 1s));
}

TEST(Backends, ADrainsFiveMinutesRunThroughItsAgentsRestart) {
  const Time drained_at{1h};
  const auto keeps_tuple_if_agent_started_at = [&](Time start) {
    Backends backends;
    backends.set({{.accepting = false, .drained_at = drained_at}}, start);
    return backends.keeps_tuple(0, {0, 7}, drained_at + 6min);
  };
  EXPECT_FALSE(keeps_tuple_if_agent_started_at(drained_at));
  EXPECT_FALSE(keeps_tuple_if_agent_started_at(drained_at + 4min));
}

}  // namespace
}  // namespace ff
