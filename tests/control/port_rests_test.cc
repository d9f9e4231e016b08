#include "control/port_rests.h"

#include <gmock/gmock.h>

#include "fabric/base/timing.h"

namespace ff {
namespace {

using testing::ElementsAre;

struct RestingPorts : testing::Test {
  static constexpr ServiceId kOfUdp = 0;
  static constexpr ServiceId kOfTcp = 1;

  void rest(ServiceId service, uint16_t port, Duration so_far) {
    claims[{service, port}] = {.confirmed = true, .is_leased = true, .rests_since = now - so_far};
  }
  std::vector<uint16_t> ports() const {
    std::vector<uint16_t> all;
    for (const auto& [port, held] : claims) all.push_back(port.port);
    return all;
  }

  const HeldClaim::Clock::time_point now = HeldClaim::kEnded + 1h;
  const std::vector<Service> services{{.protocols = {Protocol::kUdp}}, {.protocols = {Protocol::kTcp}}};
  HeldClaims claims;
};

TEST_F(RestingPorts, OfUdpAreSpareOnlyOnceTheirFlowsHaveEnded) {
  rest(kOfUdp, 1, 125s);
  rest(kOfUdp, 2, kUdpIdle + 2s);
  rest(kOfUdp, 3, kUdpIdle + 30s);
  rest(kOfTcp, 4, 115s);
  rest(kOfTcp, 5, 125s);
  end_rests(claims, services, now);
  EXPECT_THAT(ports(), ElementsAre(1, 2, 4));
}

TEST_F(RestingPorts, MakeWayInAShortageAfterTwoMinutesAndTheOldestFirst) {
  rest(kOfUdp, 1, 115s);
  rest(kOfUdp, 2, 125s);
  rest(kOfUdp, 3, 200s);
  rest(kOfTcp, 4, 250s);
  cut_rests_short(claims, kOfUdp, 1, now);
  EXPECT_THAT(ports(), ElementsAre(1, 2, 4));
  cut_rests_short(claims, kOfUdp, 5, now);
  EXPECT_THAT(ports(), ElementsAre(1, 4));
}

}  // namespace
}  // namespace ff
