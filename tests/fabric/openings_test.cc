// A client whose packets have been lost once is still answered within 2 s of its first SYN.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

Owned syn() { return tcp_packet(flow_from(1, Protocol::kTcp), {.seq = 1, .flags = tcp::kSyn}); }

TEST(Openings, ASynThatAVoteShowsToBeAResendHasOnlyTheTimeThatIsLeft) {
  WiredFabric fabric;
  fabric.from_player(2, syn());
  fabric.run_for(50ms);
  fabric.frozen = {2, 3};
  fabric.run_for(1400ms);
  fabric.from_player(1, syn());
  fabric.run_for(350ms);
  EXPECT_EQ(fabric.count("refused_connections"), 0U);
  fabric.run_for(100ms);
  EXPECT_EQ(fabric.count(Counter::kRefusedTimeout), 1U);
}

}  // namespace
}  // namespace ff
