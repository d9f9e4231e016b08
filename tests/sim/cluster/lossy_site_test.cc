// A site whose links are all lossy sends its players away, and should take them back once the links mend.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

TEST(LossySite, IsPreferredAgainSoonAfterItsLinksHaveMended) {
  Steered stage(punctual_plan({1, 1, 1, 1}, /*udp=*/0, 100ms, Kind::kMixed));
  const auto set_loss = [&](int percent) {
    Network& network = stage.world.network;
    for (const SiteId other : {1, 2, 3})
      network.link(0, other).loss_percent = network.link(other, 0).loss_percent = percent;
  };
  const auto is_preferred = [&] {
    return stage.fleet.forwarders.front().announcement() == Announcement::kPreferred;
  };
  stage.connect();
  set_loss(15);
  stage.run_for(2s);
  ASSERT_FALSE(is_preferred());
  set_loss(0);
  stage.run_for(8s);
  EXPECT_TRUE(is_preferred());
  stage.run_for(10s);
  EXPECT_TRUE(is_preferred());
}

}  // namespace
}  // namespace ff::lab::sim
