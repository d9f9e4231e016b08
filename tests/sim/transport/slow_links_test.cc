// A site whose links lose nothing, and take longer than a round may.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

template <typename Base>
struct SlowSite : Base {
  explicit SlowSite(size_t sites)
      : Base(punctual_plan(std::vector<size_t>(sites, 1), /*udp=*/0.5, 500ms, Kind::kMixed)) {}

  void set_delay(SiteId site, Duration delay) {
    for (SiteId other = 0; other < this->world.plan.sites.size(); ++other) {
      if (other != site)
        this->world.network.link(site, other).delay = this->world.network.link(other, site).delay = delay;
    }
  }
  Announcement announcement(SiteId site) const { return this->fleet.forwarders[site].announcement(); }
};

TEST(SlowLinks, ASiteSendsItsPlayersAwayForAsLongAsItsOwnAreSlow) {
  for (const size_t sites : {3, 4}) {
    for (const Duration delay : {400ms, 500ms, 700ms}) {
      SCOPED_TRACE(fmt::format("{} sites, {} ms", sites, delay / 1ms));
      SlowSite<Routed> stage(sites);
      stage.place_in(1);
      stage.set_delay(0, delay);
      stage.run_for(3s);
      EXPECT_EQ(stage.announcement(0), Announcement::kLastResort);
      EXPECT_EQ(stage.announcement(1), Announcement::kPreferred);
      EXPECT_EQ(stage.newcomers_turned_away(), 0U);
      stage.set_delay(0, {});
      stage.run_for(3s);
      EXPECT_EQ(stage.announcement(0), Announcement::kPreferred);
      EXPECT_EQ(stage.reset(), 0);
    }
  }
}

// They are routed to the other sites, and the hash would give some to the slow one's hosts.
TEST(SlowLinks, NewcomersElsewhereAreAnsweredInTime) {
  for (const Duration delay : {500ms, 700ms}) {
    SlowSite<Routed> stage(4);
    stage.set_delay(0, delay);
    stage.run_for(3s);
    EXPECT_EQ(stage.newcomers_refused(), 0U) << delay / 1ms;
  }
}

TEST(SlowLinks, NewcomersWhoAreLeftThereAreAnsweredInTheEnd) {
  for (const Duration delay : {500ms, 700ms}) {
    SCOPED_TRACE(delay / 1ms);
    SlowSite<Steered> stage(4);
    stage.stay_at(0, {});
    stage.set_delay(0, delay);
    stage.run_for(3s);
    const std::vector<Client*> clients = stage.players.connect_newcomers(48);
    stage.run_for(6s);
    Stage::refused_of(clients);
  }
}

}  // namespace
}  // namespace ff::lab::sim
