// A dead site's silent clients, whose own links lose everything for a moment just as their resets come.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

TEST(LostResets, ASilentClientOfADeadSiteIsToldThoughABurstOfLossTakesItsFirst) {
  for (const Duration burst : {5ms, 400ms}) {
    Steered stage(punctual_plan({1, 1, 1, 1, 1, 1}, /*udp=*/0));
    stage.place_in(0);
    stage.stay_at(2, {});
    stage.players.connect_newcomers(48, std::nullopt);
    stage.run_for(30s);
    const auto open = [&] {
      return std::ranges::count_if(stage.world.history.connections(),
                                   [](const auto& one) { return !one.ended; });
    };
    ASSERT_GT(open(), 30);

    absl::flat_hash_map<Flow, Time> first_reset_at;
    auto send = std::move(stage.world.send_to_player);
    stage.world.send_to_player = [&](SiteId from, Bytes bytes) {
      const Packet packet = parse_packet(bytes, Direction::kToClient);
      const Time now = stage.world.now();
      if (!packet.has(tcp::kRst) || now - first_reset_at.try_emplace(packet.flow, now).first->second >= burst)
        send(from, bytes);
    };
    stage.darken(0);
    stage.run_for(2s);
    EXPECT_EQ(open(), 0) << "after a burst of " << burst / 1ms << " ms";
  }
}

}  // namespace
}  // namespace ff::lab::sim
