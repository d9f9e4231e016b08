// A running fabric changes its copies and its sites.
#include "fabric/base/timing.h"
#include "tests/sim/stage.h"
#include "tests/sim/unanswered.h"

namespace ff::lab::sim {
namespace {

// Its clients never close.
Plan changing(size_t sites, size_t spare = 0, size_t copies = kMostCopiesByDefault) {
  Plan plan = plan_with(std::vector<size_t>(sites, 1));
  plan.sites.front().hosts = 1;
  plan.spare_sites = spare;
  plan.settings.shards = 32;
  plan.settings.panels = {.copies = copies};
  plan.traffic.longest_life = 1000h;
  return plan;
}

struct ChangingStage : Stage {
  using Stage::Stage;

  const Membership& etcd() const { return world.etcd.latest(); }
  SiteSet roll() const { return etcd().site_record.roll.sites; }
  bool has(size_t sites, size_t copies) const {
    return roll().size() == sites && etcd().site_record.is_in_force() &&
           std::ranges::all_of(etcd().panels->distinct, [&](Panel panel) {
             return panel.size == copies && !panel.has_empty_seats() && roll().includes(panel.voters);
           });
  }
  bool comes(absl::FunctionRef<bool()> condition, Duration patience = 15s) {
    for (const Time end = world.now() + patience; !condition() && world.now() < end;) run_for(1ms);
    return condition();
  }
  // Players connect all the while, and none may be turned away.
  void expect_quiet_change_to(size_t sites, size_t copies) {
    std::vector<Client*> clients;
    const Time end = world.now() + 20s;
    for (Time changed_at = world.now(); world.now() < std::min(changed_at + 1500ms, end); run_for(25ms)) {
      if (!has(sites, copies)) changed_at = world.now();
      clients.push_back(players.connect_newcomers(1).front());
    }
    run_for(1s);
    EXPECT_TRUE(has(sites, copies)) << sites << " sites, " << copies << " copies";
    EXPECT_EQ(refused_of(clients), 0U) << sites << " sites, " << copies << " copies";
  }
  void drain_and_remove(SiteId site) {
    for (ForwarderProcess& one : fleet.forwarders) {
      if (one.node().site == site) one.drain();
    }
    for (Host& host : fleet.hosts) {
      if (host.node().site == site) host.set_backend(0, 100, /*draining=*/true);
    }
    world.etcd.remove_site(site);
  }
  void isolate(SiteSet side) {
    for (SiteId inside = 0; inside < world.plan.sites.size(); ++inside) {
      for (SiteId outside = 0; outside < world.plan.sites.size(); ++outside) {
        if (side.has(inside) && !side.has(outside)) cut(inside, outside);
      }
    }
  }
};

// The first site's files list no other.
TEST(AGrownFabric, KeepsItsPlayersThoughTheFirstSitesNodesRestartWithoutEtcd) {
  for (const bool agent_is_first : {false, true}) {
    ChangingStage stage(changing(3, /*spare=*/2));
    for (const SiteId site : {1, 2}) {
      stage.world.etcd.add_site(site);
      stage.expect_quiet_change_to(site + 1, site + 1);
    }
    stage.connect();
    stage.world.plan.saves_etcd = false;
    stage.world.etcd.stop();
    std::vector<Process*> nodes{&stage.forwarder(0, 0), stage.hosts_of(0).front()};
    if (agent_is_first) std::ranges::reverse(nodes);
    for (Process* node : nodes) stage.restart(*node);
    stage.run_for(5s);
    EXPECT_EQ(unanswered(stage), 0);
    EXPECT_EQ(stage.reset(), 0);
  }
}

TEST(Copies, GoFromSixToThreeToFiveAndBackAndRefuseNobody) {
  ChangingStage stage(changing(6));
  for (const PanelTerms terms : {PanelTerms{3}, {5}, {3, /*central=*/true}, {6}}) {
    stage.world.etcd.set_panel_terms(terms);
    stage.expect_quiet_change_to(6, terms.copies);
    EXPECT_EQ(stage.etcd().panels->anchor(0).has_value(), terms.copies < 6 && !terms.central);
  }
  for (SiteId site = 0; site < 6; ++site) stage.router.shift(site, (site + 1) % 6);
  stage.expect_all_go_on();
}

TEST(Copies, NoSeatIsStruckUntilAQuorumHasCopiedTheWitnesses) {
  ChangingStage stage(changing(4));
  stage.connect();
  stage.world.etcd.set_panel_terms({3, /*central=*/true});
  ASSERT_TRUE(stage.comes([&] { return stage.etcd().panels->distinct.front().has_empty_seats(); }));
  for (SiteId site = 0; site < 4; ++site) stage.lag(site, Channel::kTable, 1h);
  stage.run_for(3s);
  EXPECT_EQ(stage.etcd().panels->distinct.front().size, 4);
  for (SiteId site = 0; site < 4; ++site) stage.lag(site, Channel::kTable, 0s);
  EXPECT_TRUE(stage.comes([&] { return stage.has(4, 3); }));
}

// The deposits may lack the votes by which their homes grew whole, and those homes crash before they renew
// them.
TEST(Copies, NoDepositOutlivesAStrike) {
  Plan plan = changing(4);
  plan.ledgers = false;
  plan.sites.back().hosts = 2;
  ChangingStage stage(plan);
  stage.connect();
  stage.fleet.hosts.back().power_off();
  stage.run_for(2s);
  stage.world.etcd.set_panel_terms({3, /*central=*/true});
  ASSERT_TRUE(stage.comes([&] { return stage.has(4, 3); }));
  stage.kill_every_forwarder(100ms);
  stage.run_for(5s);
  EXPECT_EQ(stage.fleet.forwarders.front().forwarder()->status().awaited_hosts.size(), 1U);
}

TEST(Copies, AChangeOutlivesTheCrashOfEveryForwarderAtEachStep) {
  for (uint32_t writes = 1; writes <= 4; ++writes) {
    ChangingStage stage(changing(5));
    stage.connect();
    stage.world.etcd.set_panel_terms({3});
    for (uint32_t seen = 0; seen < writes; ++seen) {
      const Panel before = stage.etcd().panels->table.front().panel;
      ASSERT_TRUE(stage.comes([&] { return stage.etcd().panels->table.front().panel != before; }));
    }
    stage.kill_every_forwarder(100ms);
    stage.run_for(3s);
    stage.expect_quiet_change_to(5, 3);
    stage.expect_all_go_on();
  }
}

// The panel grows, empties the old seat, and strikes it. Each voter is lost after each of those writes.
TEST(Copies, ASitesLossWhileAVoteMovesRefusesNobodyInTheCalm) {
  for (int turn = 0; turn < 12; ++turn) {
    Plan plan = changing(6, 0, 3);
    plan.settings.panels.central = true;
    ChangingStage stage(plan);
    stage.connect();
    stage.drain_and_remove(0);
    for (int seen = 0; seen <= turn / 4; ++seen) {
      const Panel before = stage.etcd().panels->table.front().panel;
      ASSERT_TRUE(stage.comes([&] { return stage.etcd().panels->table.front().panel != before; }));
    }
    stage.darken(static_cast<SiteId>(turn % 4));
    stage.run_for(3s);
    EXPECT_EQ(stage.newcomers_refused(), 0U) << turn;
  }
}

class SitesWithCopies : public testing::TestWithParam<size_t> {};

TEST_P(SitesWithCopies, GrowFromOneToSixAndLoseThreeInTurn) {
  ChangingStage stage(changing(6, 5, GetParam()));
  for (SiteId site = 1; site < 6; ++site) {
    stage.world.etcd.add_site(site);
    stage.expect_quiet_change_to(site + 1, std::min<size_t>(site + 1, GetParam()));
  }
  stage.expect_all_go_on();
  for (SiteId site = 0; site < 3; ++site) {
    stage.darken(site);
    stage.run_for(3s);
    stage.world.etcd.remove_site(site);
    stage.expect_quiet_change_to(5 - site, std::min<size_t>(5 - site, GetParam()));
  }
  stage.darken(3);
  stage.run_for(3s);
  EXPECT_EQ(stage.newcomers_refused(), 0U);
  for (const Connection& one : stage.world.history.connections())
    EXPECT_TRUE(one.server->site < 4 ? one.ended.has_value() : one.end == End::kClosed) << one.name();
}

// The hosts of a removed site go on for as long as they have players.
TEST_P(SitesWithCopies, ShrinkFromFiveToOneWhileTheyRun) {
  Plan plan = changing(5, 0, GetParam());
  plan.traffic.longest_write_gap = 8s;
  ChangingStage stage(plan);
  stage.connect();
  for (SiteId site = 0; site < 4; ++site) {
    stage.drain_and_remove(site);
    stage.expect_quiet_change_to(4 - site, std::min<size_t>(4 - site, GetParam()));
  }
  stage.run_for(kFenceAfter + 5s);
  stage.expect_all_go_on();
}
INSTANTIATE_TEST_SUITE_P(Sites, SitesWithCopies, testing::Values(3, kMostCopiesByDefault));

// The voter that stays is no quorum of the two seats, and so could never rebuild.
TEST(Sites, TwoBecomeOneThoughAForwarderCrashesBeforeTheStrike) {
  for (const SiteId crashing : {0, 1}) {
    ChangingStage stage(changing(2));
    stage.connect();
    stage.drain_and_remove(1);
    ASSERT_TRUE(stage.comes([&] { return stage.etcd().panels->distinct.front().has_empty_seats(); }));
    stage.restart(stage.forwarder(crashing, 0));
    stage.expect_quiet_change_to(1, 1);
    stage.expect_all_go_on();
  }
}

// The last site is removed, and the sites then split in halves. The stewards go on for a moment, which is
// enough to make the first half a quorum. Returns how many connections have opened there.
size_t visit_far_half_after_a_removal(size_t sites, SiteSet lacking_etcd) {
  const SiteSet near = SiteSet::first(sites / 2);
  const auto last = static_cast<SiteId>(sites - 1);
  size_t opened = 0;
  for (Duration split_after{}; split_after <= 300ms; split_after += 20ms) {
    Plan plan = changing(sites);
    plan.traffic.udp = 0;
    for (SitePlan& site : plan.sites) std::ranges::fill(site.delay_to, 1ms);
    ChangingStage stage(plan);
    const auto stay_at = [&](SiteId site, Duration duration) {
      for (SiteId from = 0; from < sites; ++from) stage.router.shift(from, site);
      stage.run_for(duration);
    };
    const auto stall_watches = [&](SiteSet stalled) {
      for (SiteId site = 0; site < sites; ++site) {
        if (stalled.has(site)) std::ranges::for_each(stage.fleet.processes_of(site), &Process::stall_watch);
      }
    };
    stage.world.plan.convergence = 1h;
    stage.world.etcd.serves = [](SiteId) { return true; };
    for (Host& host : stage.fleet.hosts) host.set_backend(0, 100, /*draining=*/!near.has(host.node().site));
    stay_at(0, 1s);
    stall_watches(lacking_etcd);
    stage.world.etcd.remove_site(last);
    stage.run_for(split_after);
    stall_watches(~near);
    stage.isolate(near);
    stage.run_for(300ms);
    std::vector<Client*> clients = stage.players.connect_newcomers(16, 50ms);
    stage.run_for(100ms);
    std::erase_if(clients, [](const Client* client) { return !client->connection().established; });
    opened += clients.size();
    stay_at(last, 300ms);
    stay_at(0, 200ms);
    for (const Client* client : clients)
      EXPECT_FALSE(client->connection().reset_by_fabric) << split_after / 1ms << " ms";
  }
  return opened;
}

TEST(Sites, OneThatIsCutOffAsItLeavesResetsNoNewConnection) {
  EXPECT_GT(visit_far_half_after_a_removal(2, {}), 0U);
  EXPECT_GT(visit_far_half_after_a_removal(4, {}), 0U);
}

TEST(Sites, NorDoesOneThatHasNotReadOfItsRemoval) {
  EXPECT_GT(visit_far_half_after_a_removal(4, SiteSet::only(3)), 0U);
  // No quorum may form beside a half that expects none.
  EXPECT_EQ(visit_far_half_after_a_removal(2, SiteSet::only(1)), 0U);
  EXPECT_EQ(visit_far_half_after_a_removal(4, ~SiteSet::first(2)), 0U);
}

TEST(Sites, OneOutlivesTheCrashOfItsForwarder) {
  for (const bool has_ledger : {true, false}) {
    Plan plan = changing(1);
    plan.ledgers = has_ledger;
    plan.sites.front().hosts = 2;
    ChangingStage stage(plan);
    stage.connect();
    stage.restart(stage.forwarder(0, 0));
    EXPECT_EQ(stage.newcomers_refused(), 0U);
    stage.expect_all_go_on();
    stage.fleet.hosts.front().power_off();
    stage.run_for(2s);
    for (const Connection& one : stage.world.history.connections())
      EXPECT_TRUE(one.server->host == 0 ? one.ended.has_value() : one.end == End::kClosed) << one.name();
  }
}

TEST(Sites, TwoOutliveALossOnlyWithATiebreaker) {
  for (const bool has_tiebreaker : {true, false}) {
    Plan plan = changing(3, 1);
    plan.sites.back().hosts = 0;
    ChangingStage stage(plan);
    stage.fleet.forwarders.back().drain();
    if (has_tiebreaker) stage.world.etcd.add_site(2);
    stage.run_for(5s);
    stage.darken(0);
    stage.run_for(3s);
    EXPECT_EQ(stage.newcomers_turned_away(), has_tiebreaker ? 0U : 48U);
  }
}

TEST(Sites, SixteenWithFiveCopiesOutliveALoss) {
  ChangingStage stage(changing(16, 0, 5));
  for (int turn = 0; turn < 2; ++turn) stage.connect();
  stage.darken(15);
  stage.run_for(2s);
  EXPECT_GT(stage.reset(), 0);
  for (const Connection& one : stage.world.history.connections())
    EXPECT_TRUE(one.server->site == 15 ? one.ended.has_value() : one.end == End::kClosed) << one.name();
  EXPECT_EQ(stage.newcomers_refused(), 0U);
}

TEST(Sites, ThirtyTwoOutliveTwoLossesInTurn) {
  Plan plan = changing(kMaxSites);
  plan.settings.copies_are_unsaid = true;
  ChangingStage stage(plan);
  EXPECT_TRUE(stage.has(kMaxSites, 5));
  SiteSet dark;
  for (const SiteId site : {31, 16}) {
    for (int turn = 0; turn < 4; ++turn) stage.connect();
    const auto before = stage.reset();
    stage.darken(site);
    dark.add(site);
    stage.run_for(2s);
    EXPECT_GT(stage.reset(), before);
    for (const Connection& one : stage.world.history.connections())
      EXPECT_TRUE(dark.has(one.server->site) ? one.ended.has_value() : one.end == End::kClosed) << one.name();
  }
  EXPECT_EQ(stage.newcomers_refused(), 0U);
}

TEST(Sites, OnlyAFabricThatIsFoundedWithEightKeepsFiveCopiesByDefault) {
  struct Case {
    size_t founders;
    size_t later;
    bool is_unsaid;
    size_t copies;
  };
  for (const auto [founders, later, is_unsaid, copies] :
       {Case{7, 0, true, 7}, {8, 0, true, 5}, {8, 0, false, 7}, {7, 1, true, 7}}) {
    Plan plan = changing(founders + later, later);
    plan.settings.copies_are_unsaid = is_unsaid;
    ChangingStage stage(plan);
    if (later > 0) stage.world.etcd.add_site(founders);
    stage.expect_quiet_change_to(founders + later, copies);
  }
}

TEST(Sites, OneThatLacksEtcdLearnsOfANewSiteAndCarriesItsPlayers) {
  ChangingStage stage(changing(4, 1));
  stage.world.etcd.add_lag(2, 1h);
  stage.world.etcd.add_site(3);
  stage.run_for(5s);
  EXPECT_EQ(stage.fleet.forwarders[2].forwarder()->status().quorum, 3U);
  stage.connect();
  for (SiteId site = 0; site < 4; ++site) stage.router.shift(site, 2);
  stage.expect_all_go_on();
}

TEST(Sites, OneThatIsAddedAndNeverStartsCountsAgainstNoMajority) {
  ChangingStage stage(changing(4, 1));
  stage.darken(3);
  stage.world.etcd.add_site(3);
  stage.expect_quiet_change_to(3, 3);
  stage.darken(0);
  stage.run_for(3s);
  EXPECT_EQ(stage.newcomers_refused(), 0U);
}

TEST(Sites, OneThatIsAddedJustAfterALossPutsOffNoReset) {
  for (Duration after{}; after < 1500ms; after += 100ms) {
    ChangingStage stage(changing(4, 1));
    stage.players.connect_newcomers(48, /*write_gap=*/std::nullopt);
    stage.run_for(2s);
    stage.darken(0);
    stage.run_for(after);
    stage.world.etcd.add_site(3);
    stage.run_for(2s - after);
    for (const Connection& one : stage.world.history.connections())
      ASSERT_TRUE(one.server->site != 0 || one.ended) << one.name() << ", " << after / 1ms << " ms";
    stage.expect_quiet_change_to(4, 3);  // The new site takes the dark one's votes.
    EXPECT_EQ(stage.etcd().panels->in_all, SiteSet::first(4) & ~SiteSet::only(0));
  }
}

TEST(Sites, OneThatStaysDarkLeavesTheRollAndRejoinsWhenItIsBack) {
  ChangingStage stage(changing(4));
  stage.darken(1);
  stage.run_for(595s);
  EXPECT_TRUE(stage.has(4, 4));
  stage.expect_quiet_change_to(3, 3);
  for (Process* process : stage.fleet.processes_of(1)) process->power_on();
  stage.expect_quiet_change_to(4, 4);
}

TEST(Sites, TheRollChangesAgainOnlyOnceAMajorityOfTheLastHasReadIt) {
  ChangingStage stage(changing(5, 2));
  for (const SiteId site : {1, 2}) stage.forwarder(site, 0).stall_watch();
  for (const SiteId site : {3, 4}) stage.world.etcd.add_site(site);
  stage.run_for(10s);
  EXPECT_EQ(stage.roll().size(), 4U);
  EXPECT_FALSE(stage.etcd().site_record.is_in_force());
  for (const SiteId site : {1, 2}) stage.forwarder(site, 0).resume_watch();
  stage.expect_quiet_change_to(5, 5);
}

TEST(Sites, AChangeOfTheRollBeginsTheWaitForARetirementAgain) {
  ChangingStage stage(changing(4, 1));
  stage.fleet.hosts[1].power_off();
  stage.run_for(kRetireAfter - 10s);
  stage.world.etcd.add_site(3);
  stage.run_for(kRetireAfter);
  EXPECT_TRUE(stage.etcd().retired.empty());
  stage.run_for(10s);
  EXPECT_EQ(stage.etcd().retired.size(), 1U);
}

// The others have their verdict after a second, and must wait for as long as they would for a site on the
// roll.
TEST(Sites, OneOffTheRollKeepsItsUdpFlowsThroughAShortCut) {
  Plan plan = changing(4);
  plan.traffic.udp = 1;
  plan.convergence = 900ms;
  ChangingStage stage(plan);
  stage.players.connect_newcomers(48, /*write_gap=*/std::nullopt);
  stage.run_for(1s);
  stage.drain_and_remove(3);
  ASSERT_TRUE(stage.comes([&] { return stage.has(3, 3); }));
  stage.run_for(3s);
  stage.isolate(SiteSet::only(3));
  stage.run_for(1250ms);
  for (SiteId site = 0; site < 3; ++site)
    stage.world.network.link(site, 3).cuts = stage.world.network.link(3, site).cuts = 0;
  stage.run_for(3s);
  stage.expect_all_go_on();
}

// Together they would be the witnesses of a roll of three.
TEST(Sites, ThoseOffTheRollKeepNoHostInTouch) {
  ChangingStage stage(changing(5));
  for (const SiteId site : {3, 4}) stage.drain_and_remove(site);
  stage.expect_quiet_change_to(3, 3);
  stage.isolate(SiteSet::first(3));
  stage.run_for(kFenceAfter + 2s);
  for (const Host& host : stage.fleet.hosts) EXPECT_EQ(host.running(), host.node().site < 3) << host.name();
}

}  // namespace
}  // namespace ff::lab::sim
