// A client whose packets have been lost once is still answered within 2 s of its first SYN.
#include <gtest/gtest.h>

#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"
#include "wire/datagram.h"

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

// A rebuild counts the life of a dead host's last SYN from then.
TEST(Openings, AHostThatIsOutOfTouchAdmitsNothing) {
  for (const Duration silence : {9s, 11s}) {
    WiredFabric fabric;
    fabric.frozen = {1, 2, 3};
    fabric.run_for(silence);
    const Owned packet = syn();
    const msg::Admit admit{NodeId{1}, 1, Ballot{uint64_t{1} << 40}, fabric.membership()->revision, packet};
    fabric.deliver(4, seal(fabric.settings.keys.cluster.front(), 1, 4, admit));
    EXPECT_EQ(fabric.to_servers.size(), silence == 9s ? 1U : 0U);
  }
}

// Damages those datagrams between forwarders for which `is_lost` holds.
void run_losing(WiredFabric& fabric, Duration span, const std::function<bool(Bytes body)>& is_lost) {
  Sealer sealer(fabric.settings.keys.cluster);
  size_t seen = fabric.tapped.size();
  for (; span > 0ms; span -= 1ms) {
    fabric.run_for(1ms);
    for (; seen < fabric.tapped.size(); ++seen) {
      WiredFabric::Sent& sent = fabric.tapped[seen];
      if (sent.to <= fuzzing::kSites && is_lost(std::get<Opened>(sealer.open(sent.bytes)).body))
        sent.bytes.back() ^= 1;
    }
  }
}

// Returns how many such messages were lost.
template <typename Lost>
size_t run_losing(WiredFabric& fabric, Duration span) {
  size_t lost = 0;
  run_losing(fabric, span, [&](Bytes body) {
    const size_t before = lost;
    msg::read_all(body, [&]<typename Message>(const Message&) { lost += std::same_as<Message, Lost>; });
    return lost > before;
  });
  return lost;
}

TEST(Openings, AFirstDatagramArrivesOnceThoughItsHostIsAskedAgain) {
  WiredFabric fabric;
  fabric.from_player(1, udp_packet(flow_from(1, Protocol::kUdp)));
  ASSERT_GT(run_losing<msg::Admitted>(fabric, 300ms), 1);
  fabric.run_for(1s);
  EXPECT_EQ(fabric.to_servers.size(), 1);
}

// A client's first timeout is three times its handshake.
void expect_quick_handshakes_without_offers(WiredFabric& fabric) {
  constexpr uint16_t kClients = 30;
  const auto connect = [&](bool v4) {
    fabric.to_servers.clear();
    for (uint16_t port = 1; port <= kClients; ++port)
      fabric.from_player(1, tcp_packet(flow_from(port, Protocol::kTcp, v4), {.flags = tcp::kSyn}));
  };
  connect(/*v4=*/false);  // Only homes that have had a round lately collect.
  fabric.run_for(200ms);
  connect(/*v4=*/true);
  ASSERT_GT(run_losing<msg::Offer>(fabric, 40ms), 0);
  std::set<uint16_t> served;
  for (const WiredFabric::Sent& sent : fabric.to_servers)
    served.insert(parse_packet(sent.bytes, Direction::kToServer).flow.client.port);
  EXPECT_EQ(served.size(), kClients) << "some SYNs still wait";
}

TEST(Openings, ALostOfferCostsNoTimeOnLinksThatAreKnownToBeLossy) {
  WiredFabric fabric;
  size_t count = 0;
  run_losing(fabric, 5s, [&](Bytes /*body*/) { return ++count % 23 == 0; });
  expect_quick_handshakes_without_offers(fabric);
}

TEST(KnownIssueOpenings, ALinksFirstLossCostsAHandshakeNoTime) {
  WiredFabric fabric;
  expect_known_issue("some SYNs still wait", [&] { expect_quick_handshakes_without_offers(fabric); });
}

}  // namespace
}  // namespace ff
