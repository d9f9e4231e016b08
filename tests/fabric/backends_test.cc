#include "fabric/gate/backends.h"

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

}  // namespace
}  // namespace ff
