// A quiet host cannot tell a client that loses its SYN-ACKs from a network that drops them all.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

TEST(KnownIssueQuietHost, AClientThatLosesTwoSynAcksIsNotRefused) {
  WiredFabric fabric;
  const Owned syn = tcp_packet(flow_from(1, Protocol::kTcp), {.seq = 7, .flags = tcp::kSyn});
  for (int tries = 0; tries < 2; ++tries) {
    fabric.to_servers.clear();
    fabric.from_player(1, syn);
    fabric.run_for(100ms);
    ASSERT_FALSE(fabric.to_servers.empty());
    fabric.answer_as_server(parse_packet(syn, Direction::kToServer), 1000);
    fabric.run_for(900ms);
  }
  ASSERT_FALSE(fabric.to_players.empty());
  ASSERT_TRUE(parse_packet(fabric.to_players.front(), Direction::kToClient).has(tcp::kSyn));
  const uint64_t refused = fabric.count(Counter::kRefusedUnanswered);
  expect_known_issue("is refused", [&] { EXPECT_EQ(refused, 0U) << "it is refused"; });
}

}  // namespace
}  // namespace ff
