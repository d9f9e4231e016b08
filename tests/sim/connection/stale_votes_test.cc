// A vote whose release was lost must not turn the tuple's later connections away.
#include <gtest/gtest.h>

#include "fabric/base/timing.h"
#include "tests/sim/stage.h"

namespace ff::lab::sim {
namespace {

// It begins with some connections to the hosts of site 0, through that site.
struct StaleStage : Stage {
  explicit StaleStage(SiteId sites = 4, Protocol protocol = Protocol::kTcp) : Stage(plan(sites, protocol)) {
    for (SiteId site = 0; site < sites; ++site) router.shift(site, 0);
    serve_only_in(0);
    connect();
    first_uses = world.history.connections().size();
  }

  static Plan plan(SiteId sites, Protocol protocol) {
    Plan plan = plan_with(std::vector<size_t>(sites, 1));
    for (SiteId site = 2; site < sites; ++site) plan.sites[site].delay_to[1] = 10ms;
    plan.traffic.udp = protocol == Protocol::kUdp ? 1 : 0;
    plan.traffic.longest_life = 1h;
    return plan;
  }
  void serve_only_in(SiteId site) {
    for (Host& host : fleet.hosts) host.set_backend(0, host.node().site == site ? 100 : 0, false);
    run_for(1s);
  }
  void end_all_unheard_in(const std::vector<SiteId>& sites) {
    const auto delay_releases = [&](Duration lag) {
      for (const SiteId site : sites)
        world.network.link(0, site).lag[static_cast<size_t>(Channel::kTable)] = lag;
    };
    players.close_all();
    if (world.plan.traffic.udp > 0) run_for(kUdpIdle - 20s);
    delay_releases(1h);
    run_for(world.plan.traffic.udp > 0 ? 23s : 30s);
    delay_releases(0s);
  }
  size_t homes_with_votes() {
    return static_cast<size_t>(std::ranges::count_if(fleet.forwarders, [](const ForwarderProcess& process) {
      return process.running() && process.forwarder()->status().votes > 0;
    }));
  }
  ptrdiff_t reuses_turned_away() {
    const std::deque<Connection>& all = world.history.connections();
    const auto before = std::ssize(all);
    for (size_t index = 0; index < first_uses; ++index) players.reconnect(all[index]);
    run_for(2s);
    return std::count_if(all.begin() + before, all.end(),
                         [](const Connection& one) { return !one.established; });
  }

  size_t first_uses = 0;
};

TEST(StaleVotes, HalfOfTheHomesDoNotDrawARoundIntoATie) {
  StaleStage stage;
  stage.end_all_unheard_in({2, 3});
  stage.serve_only_in(1);
  stage.world.network.link(1, 0).delay = 10ms;  // The denials come first.
  EXPECT_EQ(stage.reuses_turned_away(), 0);
}

TEST(StaleVotes, ARetiredHostsDoNotSpreadToNewHomes) {
  StaleStage stage;
  stage.end_all_unheard_in({1});
  for (Host& host : stage.fleet.hosts) {
    if (host.node().site != 0) continue;
    host.power_off();
    host.power_on();
  }
  stage.run_for(2s);
  stage.serve_only_in(3);
  ASSERT_EQ(stage.reuses_turned_away(), 0);
  stage.players.close_all();
  stage.run_for(8s);
  stage.restart(stage.forwarder(2, 0));  // It copies from sites 0 and 1.
  EXPECT_EQ(stage.reuses_turned_away(), 0);
}

TEST(StaleVotes, ADeadHostsDoNotSpreadToHomesThatRefresh) {
  StaleStage stage(6);
  stage.end_all_unheard_in({1});
  stage.serve_only_in(5);
  for (Host& host : stage.fleet.hosts) {
    if (host.node().site == 0) host.power_off();
  }
  stage.run_for(2s);
  ASSERT_EQ(stage.reuses_turned_away(), 0);
  stage.players.close_all();
  // They copy from site 1.
  stage.pause_and_lose_datagrams({&stage.forwarder(2, 0), &stage.forwarder(3, 0)}, 400ms);
  stage.run_for(3s);
  EXPECT_EQ(stage.reuses_turned_away(), 0);
}

TEST(StaleVotes, ADarkSitesDoNotSpreadToNewHomes) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    StaleStage stage(6, protocol);
    stage.end_all_unheard_in({1});
    stage.serve_only_in(5);
    stage.darken(0);
    stage.run_for(2s);
    for (const SiteId site : {2, 3, 4}) stage.restart(stage.forwarder(site, 0));
    EXPECT_EQ(stage.homes_with_votes(), 1U);
    EXPECT_EQ(stage.reuses_turned_away(), 0);
  }
}

TEST(StaleVotes, ARoundThatTheWitnessesGrantOverridesADeadHosts) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    StaleStage stage(6, protocol);
    stage.end_all_unheard_in({1, 2});
    stage.serve_only_in(5);
    stage.darken(0);
    stage.run_for(2s);
    ASSERT_EQ(stage.homes_with_votes(), 2U);
    EXPECT_EQ(stage.reuses_turned_away(), 0);
  }
}

TEST(StaleVotes, AHomeThatRejoinsAuditsWhatItsSourceLacks) {
  StaleStage stage;
  stage.end_all_unheard_in({2});
  ASSERT_EQ(stage.homes_with_votes(), 1U);
  stage.pause_and_lose_datagrams({&stage.forwarder(2, 0)}, 400ms);
  stage.run_for(3s);
  EXPECT_EQ(stage.homes_with_votes(), 0U);
}

// Or else a new home copies the vote from one whose turn has yet to come, and so on without end.
TEST(StaleVotes, OneHomesAuditClearsThemAll) {
  StaleStage stage;
  stage.end_all_unheard_in({2, 3});
  const auto tuples_in = [&](SiteId site) {
    std::vector<std::string> names;
    for (const Connection& connection : stage.world.history.connections()) {
      if (!stage.fleet.forwarders[site].forwarder()->votes(connection.flow).empty())
        names.push_back(connection.name());
    }
    return names;
  };
  while (tuples_in(2).size() > stage.first_uses / 2) stage.run_for(1s);
  EXPECT_FALSE(tuples_in(2).empty());
  // The audits go on, so a release may be on its way from either to the other.
  const std::array before{tuples_in(2), tuples_in(3)};
  stage.run_for(100ms);
  for (const SiteId site : {2, 3}) {
    for (const std::string& name : tuples_in(site))
      EXPECT_EQ(std::ranges::count(before.at(3 - site), name), 1);
  }
}

TEST(StaleVotes, ASmallTableIsAuditedWithinThreeMinutes) {
  StaleStage stage;
  stage.end_all_unheard_in({2});
  const Forwarder& stale = *stage.fleet.forwarders[2].forwarder();
  ASSERT_GT(stale.status().votes, 0);
  stage.run_for(stage.world.history.connections().back().first_sent + 3min - stage.world.now());
  EXPECT_EQ(stale.status().votes, 0);
}

}  // namespace
}  // namespace ff::lab::sim
