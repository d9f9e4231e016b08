// A router may hash a whole site's players anew whenever one forwarder's route changes.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

TEST(KnownIssueStalls, AForwarderThatRunsAgainKeepsItsRoute) {
  WiredFabric fabric;
  ASSERT_EQ(fabric.forwarder(1).announcement(), Announcement::kPreferred);
  fabric.frozen = {1};
  fabric.run_for(400ms);
  fabric.frozen.clear();
  int lowered_ms = 0;
  for (int ms = 0; ms < 1000; ++ms) {
    fabric.run_for(1ms);
    lowered_ms += fabric.forwarder(1).announcement() != Announcement::kPreferred ? 1 : 0;
  }
  EXPECT_EQ(fabric.forwarder(1).announcement(), Announcement::kPreferred);
  expect_known_issue("lowered_ms", [&] { EXPECT_EQ(lowered_ms, 0); });
}

}  // namespace
}  // namespace ff
