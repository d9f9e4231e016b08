// The anycast router's choices.
#include "lab/traffic/routes.h"

#include <gtest/gtest.h>

#include <set>

namespace ff::lab {
namespace {

constexpr uint32_t kPrefixes = 20000;
constexpr Time kFault{1h};

class Router : public testing::Test {
 protected:
  void start(Bands bands = {}) {
    routes.emplace(topology, 1, bands);
    for (int site = 0; site < 3; ++site) {
      for (int number = 0; number < 4; ++number) routes->add_forwarder(site, number, {});
      announce(site, Announcement::kPreferred, {});
    }
    routes->settle();
  }

  void announce(int site, Announcement announced, Time now) {
    for (int number = 0; number < 4; ++number) routes->announce(site, number, announced, now);
  }

  RouteChoice choice(uint32_t prefix, Duration after) const {
    return routes->choose(prefix << 8, prefix, kFault + after).value();
  }

  template <typename Test>
  static double share(Test test) {
    uint32_t count = 0;
    for (uint32_t prefix = 0; prefix < kPrefixes; ++prefix) count += test(prefix) ? 1 : 0;
    return static_cast<double>(count) / kPrefixes;
  }
  double share_at(int site, Duration after) const {
    return share([&](uint32_t prefix) { return choice(prefix, after).site == site; });
  }
  double share_of_site_0_that_changed_forwarder() const {
    return share([&](uint32_t prefix) {
             return choice(prefix, -1s).forwarder != choice(prefix, 1s).forwarder;
           }) /
           share_at(0, -1s);
  }

  Topology topology{.sites = 3,
                    .site_rtt_ms = {{0, 90, 30}, {90, 0, 50}, {30, 50, 0}},
                    .site_share = {0.6, 0.3, 0.1},
                    .convergence_ms = Distribution::uniform(200, 600)};
  std::optional<Routes> routes;
};

TEST_F(Router, LeavesADarkSitePrefixByPrefixAndSpreadsItsPlayersByShare) {
  start();
  routes->begin({{.action = Action::kSiteDown, .site = 0}, kFault});
  announce(0, Announcement::kPreferred, kFault + 1ms);  // Sent before it died.
  EXPECT_NEAR(share_at(0, 199ms), 0.6, 0.02);
  EXPECT_NEAR(share_at(0, 400ms), 0.3, 0.02);
  EXPECT_EQ(share_at(0, 601ms), 0);
  EXPECT_NEAR(share_at(1, 601ms), 0.75, 0.02);

  routes->begin({{.action = Action::kSiteUp, .site = 0}, kFault + 1s});
  announce(0, Announcement::kPreferred, kFault + 2s);
  EXPECT_EQ(share_at(0, 2199ms), 0);
  EXPECT_EQ(share([&](uint32_t prefix) { return choice(prefix, -1s).site == choice(prefix, 2601ms).site; }),
            1);
}

TEST_F(Router, NearestSendsAllToOneSite) {
  topology.displaced = Topology::Displaced::kNearest;
  start();
  announce(0, Announcement::kWithdrawn, kFault);
  EXPECT_NEAR(share_at(2, 1s), 0.7, 0.02);
}

TEST_F(Router, UsesALastResortOnlyWhenNothingIsPreferred) {
  start();
  announce(0, Announcement::kLastResort, kFault);
  EXPECT_EQ(share_at(0, 1s), 0);
  for (const int site : {1, 2}) announce(site, Announcement::kLastResort, kFault + 2s);
  EXPECT_NEAR(share_at(0, 3s), 0.6, 0.02);
  for (const int site : {0, 1, 2}) announce(site, Announcement::kWithdrawn, kFault + 4s);
  EXPECT_FALSE(routes->choose(0, 0, kFault + 5s));
}

TEST_F(Router, TellsAStopOfEveryForwarderFromTheirWithdrawal) {
  start();
  const auto pause = [](int site) {
    return Happening{{.action = Action::kSitePause, .site = site}, kFault, kFault + 1s};
  };
  const auto share_seeing_it = [&](Duration after) {
    return share([&](uint32_t prefix) { return routes->sees_all_stopped(prefix << 8, kFault + after); });
  };
  for (const int site : {0, 1, 2}) routes->begin(pause(site));
  for (const int site : {0, 1, 2}) routes->end(pause(site));
  for (const int site : {0, 1, 2}) announce(site, Announcement::kWithdrawn, kFault + 1s);
  EXPECT_EQ(share_seeing_it(199ms), 0);
  EXPECT_EQ(share_seeing_it(1199ms), 1);
  EXPECT_EQ(share_seeing_it(1601ms), 0);
  EXPECT_FALSE(routes->choose(0, 0, kFault + 1601ms));
}

TEST_F(Router, RehashMovesMostFlowsAndResilientOnlyTheLostForwarders) {
  for (const auto& [ecmp, moved] :
       {std::pair{Topology::Ecmp::kRehash, 0.75}, {Topology::Ecmp::kResilient, 0.25}}) {
    topology.ecmp = ecmp;
    start();
    routes->begin({{.action = Action::kForwarderCrash, .site = 0, .forwarder = 1}, kFault});
    EXPECT_NEAR(share_of_site_0_that_changed_forwarder(), moved, 0.03);
  }
}

TEST_F(Router, ShiftsAShareAndBack) {
  start();
  const Happening shift{
      {.action = Action::kRouteShift, .site = 0, .peer = 2, .share = 0.5}, kFault, kFault + 1s};
  routes->begin(shift);
  EXPECT_NEAR(share_at(2, 0s), 0.4, 0.02);
  routes->end(shift);
  EXPECT_NEAR(share_at(2, 1s), 0.1, 0.02);
}

TEST_F(Router, ABandHasOneForwarderAtHomeAndAllOfThemElsewhere) {
  constexpr uint32_t kBands = 12;
  topology.site_share = {1.0 / 3, 1.0 / 3, 1.0 / 3};
  start({kBands});
  announce(0, Announcement::kWithdrawn, kFault);
  routes->announce(1, 3, Announcement::kWithdrawn, kFault + 10s);
  const auto forwarders_of = [&](uint32_t band, Duration after) {
    std::set<uint32_t> reached;
    for (uint32_t i = 0; i < 1000; ++i) {
      reached.insert(routes->choose((i * 256 * kBands) + band, i, kFault + after).value().forwarder);
    }
    return reached.size();
  };
  std::set<uint32_t> at_home;
  for (uint32_t band = 0; band < kBands; ++band) {
    at_home.insert(routes->choose(band, band, kFault - 1s).value().forwarder);
    EXPECT_EQ(forwarders_of(band, -1s), 1);
    EXPECT_EQ(forwarders_of(band, 1s), band < 4 ? 8 : 1);
  }
  EXPECT_EQ(at_home.size(), kBands);
  EXPECT_EQ(forwarders_of(4, 11s), 3) << "a rehash moves the site's own players too";
}

TEST_F(Router, AColumnHasPlayersOfEverySiteAndKeepsThemUntilTheyAreDisplaced) {
  constexpr uint32_t kColumns = 4;
  start({kColumns, MachineLayout::kColumns});
  announce(0, Announcement::kWithdrawn, kFault);
  for (uint32_t column = 0; column < kColumns; ++column) {
    std::array<double, 3> shares{};
    std::set<uint32_t> reached_by_displaced;
    for (uint32_t prefix = 0; prefix < kPrefixes; ++prefix) {
      const uint32_t address = (prefix << 8) + column;
      const RouteChoice before = routes->choose(address, prefix, kFault - 1s).value();
      const RouteChoice after = routes->choose(address, prefix, kFault + 1s).value();
      ASSERT_EQ(routes->forwarder(before.forwarder).number, column);
      shares.at(before.site) += 1.0 / kPrefixes;
      if (before.site == 0) {
        reached_by_displaced.insert(after.forwarder);
      } else {
        ASSERT_EQ(after.forwarder, before.forwarder);
      }
    }
    for (int site = 0; site < 3; ++site) EXPECT_NEAR(shares.at(site), topology.site_share[site], 0.02);
    EXPECT_EQ(reached_by_displaced.size(), 8);
  }
}

}  // namespace
}  // namespace ff::lab
