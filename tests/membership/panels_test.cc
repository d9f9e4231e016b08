#include <gtest/gtest.h>

#include "membership/network_map.h"
#include "membership/panel_plan.h"

namespace ff {
namespace {

constexpr SiteId kSix = 6;

// Six seated sites of ten forwarders, with a host in each. Site n lies at 10 n² ms on a line.
class PanelsTest : public testing::Test {
 protected:
  void found(PanelTerms terms) {
    for (SiteId site = 0; site < kSix; ++site) {
      std::vector<ForwarderRecord> forwarders;
      forwarders.reserve(10);
      for (uint16_t number = 0; number < 10; ++number)
        forwarders.push_back({{NodeId{100U * site + number + 10}, site}, number, /*ledger=*/number + 1U});
      membership_.sites.push_back({.forwarders = std::make_shared<std::vector<ForwarderRecord>>(forwarders)});
    }
    calm_.terms = terms;
    weigh({100, 100, 100, 100, 100, 100});
    deal(first_panels(kSix, terms,
                      reseat({}, *membership_.sites[0].forwarders, kShards, Revision::kNone).seats,
                      calm_.networks));
    for (SiteId site = 0; site < kSix; ++site) {
      Reseat change{site, *membership_.sites[site].forwarders};
      for (int to = 0; to < kSix; ++to) change.round_trips_ms.push_back(10 * std::abs(to * to - site * site));
      write(change);
    }
  }
  void weigh(const std::array<uint32_t, kSix>& weights) {
    for (SiteId site = 0; site < kSix; ++site) {
      const HostRecord host{{NodeId{site + 1U}, site}, "h", {{.weight = weights[site]}}};
      membership_.sites[site].hosts = std::make_shared<std::vector<HostRecord>>(1, host);
    }
    build_steering(membership_, nullptr);
  }
  void write(const Reseat& change) {
    membership_.sites[change.site].seating =
        std::make_shared<Seating>(change.applied_to(seating(change.site), kShards, next_revision()));
    build_steering(membership_, nullptr);
  }
  void deal(const PanelTable& table) {
    const Membership before = membership_;
    const Revision revision = next_revision();
    for (SiteId site = 0; site < kSix; ++site) {
      if (auto next = deal_panels(before, site, table, revision))
        membership_.sites[site].seating = std::make_shared<Seating>(*next);
    }
    build_steering(membership_, nullptr);
  }
  void settle(const PanelFacts& facts) {
    for (int step = 0; step < 9; ++step) {
      const PanelTable next = next_panels(membership_, facts);
      for (size_t shard = 0; shard < kShards; ++shard)
        ASSERT_LE((next[shard].panel.voters & ~table()[shard].panel.voters).size(), 1U);
      deal(next);
    }
    ASSERT_EQ(next_panels(membership_, facts), table());
  }
  Revision next_revision() {
    return membership_.revision = Revision{static_cast<uint32_t>(membership_.revision) + 1};
  }
  const PanelTable& table() const { return membership_.panels->table; }
  const Seating& seating(SiteId site) const { return *membership_.sites[site].seating; }

  Membership membership_;
  const SiteSet all_ = SiteSet::first(kSix);
  PanelFacts calm_{.live = all_, .steady = all_, .settled = true, .whole = all_};
};

TEST_F(PanelsTest, AMapsShardsKeepTheirAnchorsAndTheRestMakeUpForTheWeights) {
  std::vector<MappedNetwork> networks;
  networks.reserve(kSix);
  for (SiteId site = 0; site < kSix; ++site) networks.push_back({Prefix::host(IpAddress::v4(site)), site});
  const NetworkMap map(NetworkMap::lay_out(networks, {}));
  const auto anchors_of = [&](SiteId site) {
    return std::ranges::count(table(), std::optional(site), &ShardPanel::anchor);
  };
  calm_.networks = &map;
  calm_.deals_again = true;
  found({.copies = 3});
  weigh({300, 200, 125, 125, 125, 125});
  EXPECT_TRUE(anchors_are_off(membership_, &map));
  settle(calm_);
  EXPECT_NEAR(anchors_of(0), 0.3 * kShards, 10);
  weigh({100, 100, 100, 100, 100, 0});
  settle(calm_);
  EXPECT_FALSE(anchors_are_off(membership_, &map));
  for (ShardId shard = 0; shard < kShards; ++shard)
    ASSERT_TRUE(!map.owner_of(shard) || table()[shard].anchor == map.owner_of(shard));

  membership_.site_record.members.remove(5);
  settle(calm_);
  for (const ShardId shard : map.contents().pools[5]) ASSERT_EQ(table()[shard].anchor, 4);
  membership_.site_record.members.add(5);
  settle(calm_);
  EXPECT_EQ(anchors_of(5), 512);
}

TEST_F(PanelsTest, EveryForwarderOfASiteHasAboutAsManyVotes) {
  found({.copies = 3});
  settle(calm_);
  for (SiteId site = 0; site < kSix; ++site) {
    std::map<NodeId, int> votes;
    for (const Seat& seat : seating(site).seats) votes[seat.holder] += seat.votes() ? 1 : 0;
    for (const auto& [holder, count] : votes) EXPECT_NEAR(count, votes.begin()->second, 4);
  }
}

TEST_F(PanelsTest, HostsKeepTheirSharesWhereverTheAnchorsAre) {
  constexpr uint64_t kPicks = 400 * uint64_t{kShards};
  found({.copies = 3});
  for (const std::array<uint32_t, kSix>& weights :
       {std::array<uint32_t, kSix>{100, 100, 100, 100, 100, 100}, {250, 130, 100, 70, 50, 0}}) {
    weigh(weights);
    for (const uint32_t down : {0U, 2U}) {
      std::array<double, kSix> picks{};
      double at_anchor = 0;
      for (uint64_t hash = 0; hash < kPicks; ++hash) {
        const std::optional<SiteId> anchor = table()[hash % kShards].anchor;
        const NodeId host =
            membership_.pick_host(0, hash, [&](NodeId one) { return one != NodeId{down}; }, {}, anchor);
        const uint32_t site = static_cast<uint32_t>(host) - 1;
        ++picks.at(site);
        at_anchor += site == anchor ? 1 : 0;
      }
      double could_be = 0;
      for (SiteId site = 0; site < kSix; ++site) {
        const double share =
            site + 1U == down ? 0 : weights[site] / (600.0 - (down != 0 ? weights[down - 1] : 0));
        EXPECT_NEAR(picks[site] / kPicks, share, share / 100);
        could_be += std::min(share, 1.0 / kSix);
      }
      EXPECT_NEAR(at_anchor / kPicks, could_be, down == 0 ? 0.002 : 0.06);
    }
  }
}

TEST_F(PanelsTest, AnchorsAreDealtAgainOnlyWhenOffByATenthAndFewMove) {
  found({.copies = 3});
  weigh({108, 100, 100, 100, 100, 92});
  EXPECT_FALSE(anchors_are_off(membership_));
  weigh({200, 100, 100, 100, 100, 0});
  EXPECT_TRUE(anchors_are_off(membership_));
  const PanelTable before = table();
  PanelFacts facts = calm_;
  facts.deals_again = true;
  deal(next_panels(membership_, facts));
  EXPECT_FALSE(anchors_are_off(membership_));
  size_t moved = 0;
  for (size_t shard = 0; shard < kShards; ++shard)
    moved += before[shard].anchor != table()[shard].anchor ? 1 : 0;
  EXPECT_NEAR(moved, kShards / 6.0, 20);
}

TEST_F(PanelsTest, TheCentralOneHasTheLeastWait) {
  found({.copies = 3, .central = true});
  settle(calm_);
  ASSERT_EQ(membership_.panels->distinct.size(), 1U);
  EXPECT_EQ(table().front(), (ShardPanel{Panel::of(SiteSet::first(4) & ~SiteSet::only(0)), std::nullopt}));
}

TEST_F(PanelsTest, NoVoteMovesForNearnessWhileAHomeIsBehindOrToASiteThatHasJustReturned) {
  found({.copies = 3});
  EXPECT_NE(next_panels(membership_, calm_), table());
  EXPECT_EQ(next_panels(membership_, {.live = all_, .steady = all_, .whole = all_, .terms = calm_.terms}),
            table());
  EXPECT_EQ(next_panels(membership_, {.live = all_, .settled = true, .whole = all_, .terms = calm_.terms}),
            table());
}

TEST_F(PanelsTest, ADarkSitesVoteMovesAtOnceOnlyIfThePanelHasItsWitnessesAndNoMore) {
  found({.copies = 5, .central = true});
  const auto moves = [&](size_t lost, bool for_long) {
    const SiteSet dark = SiteSet::first(lost);
    return next_panels(membership_, {.live = all_ & ~dark,
                                     .dark = dark,
                                     .long_dark = for_long ? dark : SiteSet(),
                                     .terms = calm_.terms}) != table();
  };
  EXPECT_FALSE(moves(1, false));
  EXPECT_TRUE(moves(2, false));
  EXPECT_FALSE(moves(3, false));
  for (const size_t lost : {1, 2, 3}) EXPECT_TRUE(moves(lost, true));
}

TEST_F(PanelsTest, AVoteThatComesBackHasANewTenureAndNoEarlierLedger) {
  found({.copies = 3, .central = true});
  std::vector<ForwarderRecord> restarted = *membership_.sites[0].forwarders;
  for (ForwarderRecord& forwarder : restarted)
    forwarder = {{NodeId{900U + forwarder.number}}, forwarder.number, /*ledger=*/77};
  membership_.sites[0].forwarders = std::make_shared<std::vector<ForwarderRecord>>(restarted);
  write({0, restarted});
  ASSERT_EQ(seating(0).earlier_lines[0].size(), 1U);
  const PanelTable first = table();
  const Seating untouched = seating(1);
  deal(PanelTable(kShards, {Panel::of(SiteSet::first(4) & ~SiteSet::only(0)), {}}));
  EXPECT_EQ(seating(0).seats[0].kind, SeatKind::kOutside);
  EXPECT_EQ(seating(0).lines[0], Line{});
  deal(first);
  EXPECT_EQ(seating(0).seats[0].since, membership_.revision);
  EXPECT_EQ(seating(0).lines[0], (Line{77, membership_.revision}));
  EXPECT_TRUE(seating(0).earlier_lines[0].empty());
  EXPECT_EQ(seating(1).revision, untouched.revision);
}

TEST_F(PanelsTest, NoWriteStrikesAFilledSeatOrAddsTwo) {
  found({.copies = 4, .central = true});
  for (const size_t size : {3, 6})
    EXPECT_THROW(deal(PanelTable(kShards, {Panel::of(SiteSet::first(size)), {}})), std::logic_error);
}

TEST_F(PanelsTest, AStrikeWaitsForAWholeQuorumAndKeepsTheVotersTenures) {
  found({.copies = 4, .central = true});
  deal(PanelTable(kShards, {{{4}, SiteSet::first(3)}, {}}));
  EXPECT_EQ(seating(3).seats[0].kind, SeatKind::kEmpty);
  const Seat before = seating(0).seats[0];
  calm_.terms.copies = 3;
  calm_.whole = all_ & ~SiteSet::first(2);
  EXPECT_EQ(next_panels(membership_, calm_), table());
  calm_.whole = SiteSet::first(2);
  deal(next_panels(membership_, calm_));
  EXPECT_EQ(table().front().panel, Panel::of(SiteSet::first(3)));
  EXPECT_EQ(seating(3).seats[0].since, membership_.revision);
  EXPECT_EQ(seating(0).seats[0], before);
  EXPECT_EQ(seating(0).struck_at, membership_.revision);
}

TEST_F(PanelsTest, NoneGrowsUntilAQuorumHasCaughtUp) {
  found({.copies = 3, .central = true});
  calm_.terms.copies = 6;
  calm_.whole = all_ & ~SiteSet::first(2);
  EXPECT_EQ(next_panels(membership_, calm_), table());
  calm_.whole = all_;
  EXPECT_EQ(next_panels(membership_, calm_).front().panel.size, 4);
}

TEST(PanelOfSeats, CountsAnEmptySeatButNotOneOutside) {
  using enum SeatKind;
  const Panel panel =
      panel_of(std::vector<Seat>{{.kind = kVoter}, {.kind = kEmpty}, {.kind = kOutside}, {.kind = kVoter}});
  EXPECT_EQ(panel.size, 3);
  EXPECT_EQ(panel.voters, SiteSet::only(0) | SiteSet::only(3));
}

}  // namespace
}  // namespace ff
