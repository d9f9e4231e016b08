#include "fabric/cluster/verdicts.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

constexpr NodeId kHost{50};
constexpr SiteId kHostSite = 5;

// Six sites with two monitors each, judged from site 0.
class VerdictsTest : public testing::Test {
 protected:
  VerdictsTest() {
    for (auto& site : reports_) {
      site.assign(2, {.covers = Revision{100}, .reaches = SiteSet::first(6), .sites = {6, Contact::kDirect}});
    }
  }

  void lose_contact(SiteId listener, SiteId site, Contact contact) {
    for (msg::Report& report : reports_[listener]) {
      report.sites[site] = contact;
      report.reaches.remove(site);
    }
  }

  // The links that have not been set are known to be sound.
  void set_loss(SiteId from, SiteId to, uint8_t loss) {
    for (size_t site = 0; site < reports_.size(); ++site) {
      for (msg::Report& report : reports_[site]) {
        report.links.to_sites.resize(6);
        report.links.to_sites[site] = msg::kLossUnknown;
      }
    }
    for (msg::Report& report : reports_[from]) report.links.to_sites[to] = loss;
  }

  msg::View view() const {
    ReportsBySite reports;
    for (size_t site = 0; site < reports_.size(); ++site) {
      for (const msg::Report& report : reports_[site]) reports[site].push_back(&report);
    }
    msg::View judged = judge_sites({.sites = 6}, 0, reports, reports, links_);
    judged.exceptions = judge_nodes(judged, 0, reports, [](NodeId) { return std::optional(kHostSite); });
    return judged;
  }

  std::array<std::vector<msg::Report>, 6> reports_;
  Links links_{.round_trips_us = {0, 90, 80, 30, 70, 60}};
};

TEST_F(VerdictsTest, ASiteIsDeadOnlyIfAMajoritySaysSo) {
  reports_[kHostSite].clear();
  for (SiteId listener = 0; listener < 3; ++listener) lose_contact(listener, kHostSite, Contact::kDead);
  EXPECT_EQ(view().sites[kHostSite].contact, Contact::kSuspect);
  EXPECT_FALSE(view().sites[kHostSite].doubted);
  lose_contact(3, kHostSite, Contact::kDead);
  EXPECT_EQ(view().sites[kHostSite].contact, Contact::kDead);
}

TEST_F(VerdictsTest, WithNoMajorityOnlyASiteThatFellSilentByItselfIsDoubted) {
  for (SiteId lost = 3; lost < 6; ++lost) {
    reports_[lost].clear();
    for (SiteId listener = 0; listener < 3; ++listener) lose_contact(listener, lost, Contact::kDead);
  }
  EXPECT_FALSE(view().sites[kHostSite].doubted);
  links_.heard_at[kHostSite] += 300ms;
  EXPECT_TRUE(view().sites[kHostSite].doubted);
  EXPECT_EQ(view().sites[kHostSite].contact, Contact::kSuspect);
  lose_contact(2, kHostSite, Contact::kDirect);
  EXPECT_FALSE(view().sites[kHostSite].doubted);
}

TEST_F(VerdictsTest, ACutLinkIsBypassedByTheNearestSiteThatReachesBothEnds) {
  lose_contact(0, 1, Contact::kSuspect);
  EXPECT_EQ(view().sites[1].next_hop, 3);
  lose_contact(3, 1, Contact::kSuspect);
  EXPECT_EQ(view().sites[1].next_hop, 5);
}

TEST_F(VerdictsTest, TheViewSaysWhomEachSiteReaches) {
  lose_contact(2, 4, Contact::kSuspect);
  EXPECT_EQ(view().sites[2].reaches.bits(), 0b101111);
  EXPECT_EQ(view().sites[4].reaches.bits(), 0b111111);
}

// Otherwise `status` would not see that the relay is needed.
TEST_F(VerdictsTest, TheViewLeavesOutANarrowLinkThatIsGoneRound) {
  set_loss(2, 4, msg::kUseless);
  EXPECT_EQ(view().sites[2].reaches.bits(), 0b101111);
  for (const SiteId from : {0, 1, 3, 5}) set_loss(from, 4, msg::kUseless);
  EXPECT_EQ(view().sites[2].reaches.bits(), 0b111111);
}

TEST_F(VerdictsTest, ASiteThatIsHeardButHearsNothingIsAliveAndDeaf) {
  lose_contact(2, 0, Contact::kDead);
  EXPECT_EQ(view().sites[2].contact, Contact::kDirect);
  EXPECT_FALSE(view().sites[2].hears_us);
  EXPECT_TRUE(view().sites[1].hears_us);
}

TEST_F(VerdictsTest, OneMonitorThatHearsAHostClearsIt) {
  reports_[kHostSite][0].exceptions = {{kHost, Contact::kDead}};
  EXPECT_TRUE(view().exceptions.empty());
}

TEST_F(VerdictsTest, AMonitorThatHasJustStartedAbstains) {
  reports_[kHostSite][0].exceptions = {{kHost, Contact::kDead}};
  reports_[kHostSite][1].exceptions = {{kHost, Contact::kUnheard}};
  EXPECT_EQ(view().exceptions, (std::vector<msg::Exception>{{kHost, Contact::kDead}}));
}

TEST_F(VerdictsTest, AHostOutlivesItsSitesForwardersIfAnotherSiteHearsIt) {
  reports_[kHostSite].clear();
  for (SiteId listener = 0; listener < 5; ++listener) lose_contact(listener, kHostSite, Contact::kDead);
  reports_[2][0].exceptions = {{kHost, Contact::kDirect}};
  EXPECT_EQ(view().exceptions, (std::vector<msg::Exception>{{kHost, Contact::kSuspect}}))
      << "no way leads there";
  reports_[2][0].reaches.add(kHostSite);
  EXPECT_EQ(view().exceptions, (std::vector<msg::Exception>{{kHost, Contact::kDirect}}));
}

}  // namespace
}  // namespace ff
