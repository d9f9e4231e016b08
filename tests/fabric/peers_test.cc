// What a node makes of its monitor's views, together with what it has heard for itself.
#include "fabric/peers/peers.h"

#include <gtest/gtest.h>

namespace ff {
namespace {

constexpr NodeId kHost{50};
constexpr SiteId kHostSite = 2;

class PeersTest : public testing::Test {
 protected:
  PeersTest() {
    for (SiteId site = 0; site < 3; ++site) view_.sites.push_back({.next_hop = site});
    view_.round_trips_us.assign(3, 0);
    host_.heard_at = clocks_.awake();
  }

  void apply_views_for(Duration span) {
    for (; span > Duration{}; span -= kBeat) {
      clocks_.advance(clocks_.now() + kBeat);
      peers_.apply(view_);
    }
  }
  void report_host(Contact contact) { view_.exceptions = {{kHost, contact}}; }

  Settings settings_{.sites = 3};
  Clocks clocks_{Time{}};
  Peers peers_{settings_, {.id = NodeId{1}}, clocks_};
  Peer& host_ = *peers_.learn({.id = kHost, .site = kHostSite}, true);
  msg::View view_{};
};

TEST_F(PeersTest, AWordAfterTheHostsLastBeatDoesNotPutOffTheVerdict) {
  apply_views_for(kDeadAfter - 2 * kBeat);
  report_host(Contact::kDead);
  apply_views_for(kBeat);
  EXPECT_EQ(peers_.health(host_), Health::kDead);
}

TEST_F(PeersTest, AVerdictThatWasOverruledIsNewsWhenItTakesEffect) {
  report_host(Contact::kDead);
  apply_views_for(500ms);
  ASSERT_EQ(peers_.health(host_), Health::kSuspect);
  const uint64_t changes = peers_.changes();
  apply_views_for(kDeadAfter - 500ms);
  ASSERT_EQ(peers_.health(host_), Health::kDead);
  EXPECT_GT(peers_.changes(), changes);
}

TEST_F(PeersTest, AtAnIsolatedSiteALongDoubtIsNoVerdict) {
  view_.sites[1].contact = view_.sites[kHostSite].contact = Contact::kSuspect;
  view_.sites[kHostSite].doubted = true;
  apply_views_for(5s);
  EXPECT_TRUE(peers_.doubted(host_));
  EXPECT_EQ(peers_.health(host_), Health::kSuspect);
}

TEST_F(PeersTest, ANodesOwnIsolationDoesNotCountAgainstAHost) {
  report_host(Contact::kSuspect);
  apply_views_for(300ms);
  view_.exceptions.clear();
  view_.sites[1].contact = view_.sites[kHostSite].contact = Contact::kSuspect;
  apply_views_for(5s);
  view_.sites[1].contact = view_.sites[kHostSite].contact = Contact::kDirect;
  report_host(Contact::kSuspect);
  apply_views_for(500ms);
  EXPECT_EQ(peers_.health(host_), Health::kSuspect);
}

}  // namespace
}  // namespace ff
