// The players behind a NAT choose their IP ids apart, so two datagrams may have one id within a moment.
#include <gmock/gmock.h>

#include "packet/fragment.h"
#include "tests/fabric/wired_fabric.h"
#include "tests/known_issue.h"

namespace ff {
namespace {

// Where a datagram's two pieces come, and how far apart.
struct Way {
  uint32_t head_at;
  uint32_t tail_at;
  Duration gap;
  bool is_reversed;
};

void send_in_pieces(WiredFabric& fabric, uint8_t player, uint32_t id, const Way& way) {
  Owned room(kMaxHeaderBytes + 2000);
  std::vector<std::pair<uint32_t, Owned>> pieces;
  const Bytes whole =
      build_udp(room, flow_from(player, Protocol::kUdp), Direction::kToServer, Owned(2000, player));
  for_each_fragment(whole, id, [&](Bytes piece) {
    pieces.emplace_back(pieces.empty() ? way.head_at : way.tail_at, Owned(piece.begin(), piece.end()));
  });
  ASSERT_EQ(pieces.size(), 2);
  if (way.is_reversed) std::ranges::reverse(pieces);
  fabric.from_player(pieces[0].first, pieces[0].second);
  fabric.run_for(way.gap);
  fabric.from_player(pieces[1].first, pieces[1].second);
  fabric.run_for(200ms);
}

TEST(Fragments, OfADeliveredDatagramNeverJoinTheNextWithItsId) {
  WiredFabric fabric(50'000, std::nullopt, {.columns = 2});
  std::vector<Way> ways;
  for (const auto& [head_at, tail_at] : {std::pair{1U, 1U}, {1U, 4U}, {4U, 1U}, {2U, 1U}}) {
    for (const Duration gap : {0ms, 2ms, 45ms}) {
      for (const bool is_reversed : {false, true}) ways.push_back({head_at, tail_at, gap, is_reversed});
    }
  }
  uint32_t id = 0;
  for (const Way& first : ways) {
    for (const Way& second : ways) {
      send_in_pieces(fabric, 1, ++id, first);
      send_in_pieces(fabric, 2, id, second);
      std::vector<Owned> payloads;
      for (const WiredFabric::Sent& sent : std::exchange(fabric.to_servers, {})) {
        const Bytes payload = parse_packet(sent.bytes, Direction::kToServer).payload;
        payloads.emplace_back(payload.begin(), payload.end());
      }
      ASSERT_TRUE(payloads == (std::vector{Owned(2000, 1), Owned(2000, 2)})) << "id " << id;
    }
  }
}

TEST(Fragments, FromASlowUplinkKeepTheirPlaceInTheFlow) {
  const Flow flow = flow_from(1, Protocol::kUdp);
  WiredFabric fabric;
  fabric.from_player(1, udp_packet(flow));
  for (uint32_t id = 1; id <= 24; ++id) {
    fabric.run_for(200ms);
    fabric.to_servers.clear();
    for_each_fragment(udp_packet(flow, 6000), id, [&](Bytes piece) {
      fabric.run_for(24ms);
      fabric.from_player(1, piece);
    });
    fabric.from_player(1, udp_packet(flow));
    fabric.run_for(200ms);
    ASSERT_EQ(fabric.to_servers.size(), 2);
    EXPECT_GT(fabric.to_servers.front().bytes.size(), 6000) << "id " << id;
  }
}

TEST(KnownIssueLongestDatagram, OpensAFlow) {
  constexpr size_t kLongestUdpPayload = 65'507;
  WiredFabric fabric;
  for_each_fragment(udp_packet(flow_from(1, Protocol::kUdp, /*v4=*/false), 65'380), 1,
                    [&](Bytes piece) { fabric.from_player(1, piece); });
  fabric.run_for(200ms);
  ASSERT_EQ(fabric.to_servers.size(), 1);
  size_t longest = 0;
  for (const WiredFabric::Sent& sent : fabric.tapped) longest = std::max(longest, sent.bytes.size());
  expect_known_issue("no socket", [&] { EXPECT_LE(longest, kLongestUdpPayload) << "no socket sends that"; });
}

TEST(Fragments, KeepTheirPlaceInTheFlowInEitherOrderAndAfterALoss) {
  const Flow flow = flow_from(1, Protocol::kUdp);
  for (const bool is_reversed : {false, true}) {
    WiredFabric fabric;
    fabric.from_player(1, udp_packet(flow));
    fabric.run_for(200ms);
    for (uint32_t id = 1; id <= 24; ++id) {
      std::vector<Owned> pieces;
      for_each_fragment(udp_packet(flow, 2000), id,
                        [&](Bytes piece) { pieces.emplace_back(piece.begin(), piece.end()); });
      if (is_reversed) std::ranges::reverse(pieces);
      const bool loses_one = id % 2 == 0;
      if (loses_one) pieces.erase(pieces.begin() + id / 2 % 2);
      fabric.to_servers.clear();
      for (const Owned& piece : pieces) {
        fabric.run_for(2ms);
        fabric.from_player(1, piece);
      }
      fabric.from_player(1, udp_packet(flow));
      fabric.run_for(200ms);
      ASSERT_EQ(fabric.to_servers.size(), loses_one ? 1 : 2);
      EXPECT_TRUE(fabric.to_servers.back().bytes == udp_packet(flow)) << is_reversed << ", id " << id;
    }
  }
}

}  // namespace
}  // namespace ff
