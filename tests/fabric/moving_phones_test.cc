// A phone that takes a new port while its host is briefly away waits, as its host's other players do.
#include <gmock/gmock.h>

#include "fabric/base/server_ids.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

// They move one after the other, every 25 ms of the pause, and each then sends every `gap`.
void expect_phones_to_outlast(const std::set<uint32_t>& paused, Duration pause, Duration gap) {
  constexpr IdPlace kPlace{.offset = 0, .length = 8};
  constexpr uint32_t kHost = 5;
  WiredFabric fabric;
  std::vector<Service> services = fabric.settings.services;
  services.front().id_place = kPlace;
  for (const uint32_t id : {1, 2, 3}) {
    fabric.forwarder(id).services().set(services, {});
    fabric.agent(id + 3)->services().set(services, {});
  }
  Owned payload(kPlace.length);
  store_be(payload.data(), server_id(fabric.settings, kPlace, NodeId{kHost}, 0).value());
  Owned room(kMaxHeaderBytes + payload.size());
  const auto phones = static_cast<uint16_t>(pause / 25ms);
  for (Duration since{}; since < pause + 3s; since += 25ms) {
    fabric.paused = since < pause ? paused : std::set<uint32_t>{};
    for (uint16_t phone = 0; phone < phones && phone * 25ms <= since; ++phone) {
      if ((since - phone * 25ms) % gap != Duration{}) continue;
      fabric.from_player(
          1, build_udp(room, flow_from(phone + 1, Protocol::kUdp), Direction::kToServer, payload));
    }
    fabric.run_for(25ms);
  }
  EXPECT_EQ(fabric.to_players.size(), 0);
  EXPECT_EQ(fabric.holds(kHost), phones);
}

TEST(MovingPhones, GetNoErrorFromAHostOrSiteThatPauses) {
  for (const std::set<uint32_t>& paused : {std::set{5U}, {2U, 5U}}) {
    for (const Duration pause : {300ms, 700ms, 1000ms}) {
      for (const Duration gap : {50ms, 1000ms}) {
        SCOPED_TRACE(testing::Message()
                     << paused.size() << " nodes, " << pause / 1ms << " ms, gaps of " << gap / 1ms);
        expect_phones_to_outlast(paused, pause, gap);
      }
    }
  }
}

}  // namespace
}  // namespace ff
