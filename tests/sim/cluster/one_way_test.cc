// Nodes and sites that speak but cannot hear, or hear but are not heard.
#include <gtest/gtest.h>

#include <ranges>

#include "fabric/base/timing.h"
#include "tests/known_issue.h"
#include "tests/sim/mending.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

struct OneWayStage : Routed {
  OneWayStage(const std::vector<size_t>& forwarders, uint64_t seed) : Routed(plan(forwarders), seed) {}

  static Plan plan(const std::vector<size_t>& forwarders) {
    Plan plan = punctual_plan(forwarders, 0.3, 100ms, Kind::kMixed);
    plan.settings.shards = 16;
    return plan;
  }
  // The checks know nothing of single paths, so they are told that no way leads to this host.
  void count_as_out(const Process& lost) {
    std::vector<Outages::HostState> hosts;
    for (const Host& host : fleet.hosts) hosts.push_back({host.node().site, &host != &lost});
    world.timeline.every(Outages::kSamplePeriod, [this, hosts] {
      world.outages.sample(std::vector<bool>(world.plan.sites.size(), true), hosts);
    });
  }

  void set_deaf(SiteId site, bool deaf) {
    for (SiteId other = 0; other < world.plan.sites.size(); ++other)
      world.network.link(other, site).cuts = deaf && other != site ? 1 : 0;
  }
  void set_unheard(SiteId site, bool unheard) {
    for (SiteId other = 0; other < world.plan.sites.size(); ++other)
      world.network.link(site, other).cuts = unheard && other != site ? 1 : 0;
  }
  std::vector<Process*> everyone() {
    std::vector<Process*> all;
    for (SiteId site = 0; site < world.plan.sites.size(); ++site)
      std::ranges::copy(fleet.processes_of(site), std::back_inserter(all));
    return all;
  }
  void deafen(const Process& process, Duration span) {
    for (const Process* other : everyone()) world.network.break_path(other->node(), process.node(), span);
  }
  void silence(const Process& process, Duration span) {
    for (const Process* other : everyone()) world.network.break_path(process.node(), other->node(), span);
  }
  // Those that are not reset, and whose server has waited for over a second.
  bool hangs(const Connection& connection) const {
    const Stream& sent = connection.streams[static_cast<size_t>(Direction::kToServer)];
    return !connection.ended && sent.delivered < sent.written.size() &&
           world.now() - sent.written[sent.delivered] > 1s;
  }
  ptrdiff_t hanging() const {
    return std::ranges::count_if(world.history.connections(),
                                 [&](const Connection& one) { return hangs(one); });
  }
  // Where no verdict comes, TCP clients are reset. UDP flows wait, and go on when the cuts end.
  void expect_only_udp_to_wait() {
    for (const Connection& one : world.history.connections())
      EXPECT_FALSE(one.flow.is_tcp() && hangs(one)) << one.name();
    EXPECT_GT(udp_flows_that_go_on(*this), 0);
  }
  bool is_seated(const Process& process) const {
    return std::ranges::count(world.etcd.latest().sites[process.node().site].seating->forwarders,
                              process.node().id,
                              [](const ForwarderRecord& record) { return record.node.id; }) > 0;
  }
};

class OneWay : public Seeded {};
INSTANTIATE_TEST_SUITE_P(Seeds, OneWay, testing::Range<uint64_t>(1, 4));

TEST_P(OneWay, ADeafOrUnheardSitesClientsAreResetInTime) {
  for (const auto cut : {&OneWayStage::set_deaf, &OneWayStage::set_unheard}) {
    OneWayStage stage({2, 1, 1, 1}, GetParam());
    stage.connect();
    (stage.*cut)(0, true);
    stage.run_for(2s);
    for (const Connection& connection : stage.world.history.connections())
      EXPECT_TRUE(connection.server->site != 0 || connection.ended) << connection.name();
    EXPECT_EQ(stage.hanging(), 0);
    EXPECT_EQ(stage.newcomers_turned_away(), 0);
    (stage.*cut)(0, false);
    stage.run_for(3s + 1s);  // After so long a cut, it first copies its votes for 3 s.
    EXPECT_EQ(stage.fleet.forwarders.front().announcement(), Announcement::kPreferred);
  }
}

TEST_P(OneWay, AShortCutResetsNobody) {
  for (const auto cut : {&OneWayStage::set_deaf, &OneWayStage::set_unheard}) {
    OneWayStage stage({2, 1, 1, 1}, GetParam());
    stage.connect();
    (stage.*cut)(0, true);
    stage.run_for(900ms);
    (stage.*cut)(0, false);
    stage.run_for(3s);
    EXPECT_EQ(stage.reset(), 0);
  }
}

TEST_P(OneWay, NoTcpClientHangsBetweenTheLastTwoSites) {
  OneWayStage stage({1, 1, 1}, GetParam());
  stage.connect();
  stage.darken(2);
  stage.run_for(3500ms);
  stage.world.network.link(0, 1).cuts = 1;
  stage.run_for(3s);
  stage.expect_only_udp_to_wait();
}

// Each message has a way round, but not the way by which its answer comes.
TEST_P(OneWay, TwoLinksThatAreCutOneWayAreGoneRound) {
  OneWayStage stage({2, 1, 2}, GetParam());
  stage.connect();
  stage.world.network.link(0, 1).cuts = stage.world.network.link(1, 2).cuts = 1;
  stage.run_for(4s);
  EXPECT_EQ(stage.reset(), 0);
  EXPECT_EQ(stage.hanging(), 0);
  EXPECT_EQ(stage.newcomers_turned_away(), 0);
}

// Every path to and from the site's hosts is whole.
TEST_P(OneWay, HostsOutliveTheLinksOfTheirSitesForwarders) {
  for (const auto& [out, in] : {std::pair(true, false), {false, true}, {true, true}}) {
    OneWayStage stage({2, 1, 1, 1}, GetParam());
    stage.players.connect_newcomers(96, std::nullopt);
    stage.run_for(1s);
    for (const Process* near : stage.fleet.forwarders_of(0)) {
      for (const Process& far : stage.fleet.forwarders) {
        if (far.node().site == 0) continue;
        if (out) stage.world.network.break_path(near->node(), far.node(), 1h);
        if (in) stage.world.network.break_path(far.node(), near->node(), 1h);
      }
    }
    stage.run_for(4s);
    EXPECT_EQ(stage.reset(), 0) << out << in;
    EXPECT_EQ(stage.newcomers_turned_away(), 0) << out << in;
  }
}

TEST_P(OneWay, ADeafHostsClientsAreResetInTime) {
  OneWayStage stage({4, 4, 8}, GetParam());
  stage.place_in(1);
  stage.connect();
  for (Host& host : stage.fleet.hosts) host.set_backend(0, 100, /*draining=*/false);
  stage.deafen(*stage.hosts_of(1).front(), 1h);
  stage.count_as_out(*stage.hosts_of(1).front());
  stage.run_for(2s);
  for (const Connection& connection : stage.world.history.connections())
    EXPECT_TRUE(connection.ended) << connection.name();
  EXPECT_EQ(stage.newcomers_turned_away(), 0);
}

// Enough comes through for it never to be deaf for long, so it has no verdict and no path stays broken.
TEST(KnownIssueWays, NobodyHangsAtAHostThatLosesMostOfWhatItIsSent) {
  OneWayStage stage({2, 2, 2}, 1);
  stage.world.plan.traffic.udp = 0;
  stage.world.plan.traffic.retransmit.reset();
  stage.place_in(1);
  stage.connect();
  const Process& host = *stage.hosts_of(1).front();
  stage.count_as_out(host);
  stage.world.timeline.every(1ms, [&] {
    if (stage.world.random().chance(0.75)) stage.deafen(host, 1ms);
  });
  stage.run_for(6s);
  ASSERT_EQ(stage.reset(), 0);
  expect_known_issue("hanging", [&] { EXPECT_EQ(stage.hanging(), 0); });
}

TEST_P(OneWay, AHostThatLosesMostOfWhatItIsSentSaysSoAndGetsNoNewPlayers) {
  for (const size_t monitors : {1, 2, 3}) {
    OneWayStage stage({2, monitors, 2}, GetParam());
    const auto& host = dynamic_cast<const Host&>(*stage.hosts_of(1).front());
    double loss = 0.2;
    stage.world.timeline.every(1ms, [&] {
      if (stage.world.random().chance(loss)) stage.deafen(host, 1ms);
    });
    stage.run_for(6s);
    EXPECT_EQ(host.agent()->status().fault, "");
    loss = 0.75;
    stage.run_for(6s);
    EXPECT_NE(host.agent()->status().fault, "");
    EXPECT_EQ(stage.newcomers_turned_away(), 0);
    loss = 0;
    stage.run_for(8s);
    EXPECT_EQ(host.agent()->status().fault, "");
  }
}

// By that one's datagrams alone it cannot be told from the next test's.
TEST(Ways, ALossyHostSaysSoThoughItsSiteHasOneForwarder) {
  OneWayStage stage({2, 1, 2}, 1);
  const auto& host = dynamic_cast<const Host&>(*stage.hosts_of(1).front());
  stage.world.timeline.every(1ms, [&] {
    if (stage.world.random().chance(0.75)) stage.deafen(host, 1ms);
  });
  stage.run_for(6s);
  EXPECT_NE(host.agent()->status().fault, "");
}

TEST_P(OneWay, OneLossyPathClosesNoHost) {
  for (const size_t monitors : {1, 2}) {
    OneWayStage stage({2, monitors, 2}, GetParam());
    const auto& host = dynamic_cast<const Host&>(*stage.hosts_of(1).front());
    stage.world.timeline.every(1ms, [&] {
      if (stage.world.random().chance(0.75))
        stage.world.network.break_path(stage.forwarder(1, 0).node(), host.node(), 1ms);
    });
    stage.run_for(6s);
    EXPECT_EQ(host.agent()->status().fault, "") << monitors;
  }
}

TEST_P(OneWay, NorDoLossyPathsFromEveryOtherSite) {
  OneWayStage stage({2, 1, 2}, GetParam());
  const auto& host = dynamic_cast<const Host&>(*stage.hosts_of(1).front());
  stage.world.timeline.every(1ms, [&] {
    if (!stage.world.random().chance(0.75)) return;
    for (const Process* far : stage.everyone()) {
      if (far->node().site != 1) stage.world.network.break_path(far->node(), host.node(), 1ms);
    }
  });
  stage.run_for(6s);
  EXPECT_EQ(host.agent()->status().fault, "");
}

TEST_P(OneWay, AWayRoundACutLinkOutlastsAnotherSitesDeath) {
  for (const bool both_ways : {false, true}) {
    OneWayStage stage({1, 2, 1, 2}, GetParam());
    stage.place_in(3);
    stage.stay_at(0, {});
    stage.connect();
    stage.world.network.link(3, 0).cuts = 1;
    stage.world.network.link(0, 3).cuts = both_ways ? 1 : 0;
    stage.run_for(1s);
    stage.darken(2);
    stage.run_for(1s);
    for (int step = 0; step < 20; ++step) {
      stage.run_for(100ms);
      ASSERT_EQ(stage.fleet.forwarders.front().forwarder()->status().sites[3].health, Health::kAlive)
          << both_ways;
    }
    EXPECT_EQ(stage.hanging(), 0);
    EXPECT_EQ(stage.reset(), 0);
  }
}

// The simulated players' packets are short, so this is just more than a report takes.
constexpr size_t kNarrow = 132;

TEST_P(OneWay, ALinkThatLosesOnlyLargeDatagramsIsGoneRoundUntilItIsRepaired) {
  for (const size_t forwarders : {1, 3}) {
    OneWayStage stage({forwarders, forwarders, 1, 1}, GetParam());
    stage.place_in(1);
    stage.stay_at(0, {});
    stage.connect();
    const auto next_hop = [&] {
      return stage.fleet.forwarders.front().forwarder()->status().sites[1].next_hop;
    };
    stage.world.network.link(0, 1).largest = kNarrow;
    for (int step = 0; step < 30; ++step) {
      stage.run_for(100ms);
      ASSERT_EQ(stage.hanging(), 0) << forwarders;
    }
    EXPECT_NE(next_hop(), 1);
    stage.world.network.link(0, 1).largest = SIZE_MAX;
    stage.run_for(500ms);
    EXPECT_EQ(next_hop(), 1);
    EXPECT_EQ(stage.reset(), 0);
  }
}

// The monitors' own paths carry every size, and a small ping's pong makes up for a large one's.
TEST_P(OneWay, NobodyHangsOnOneNarrowPath) {
  OneWayStage stage({1, 1, 1}, GetParam());
  stage.place_in(1);
  stage.stay_at(0, {});
  stage.connect();
  ASSERT_EQ(stage.hanging(), 0);
  const NodeInfo host = stage.hosts_of(1).front()->node();
  stage.world.network.break_path(stage.forwarder(0, 0).node(), host, 5s, kNarrow);
  stage.run_for(4s);
  EXPECT_EQ(stage.reset(), 0);
  EXPECT_EQ(stage.hanging(), 0);
  const Forwarder& ingress = *stage.fleet.forwarders.front().forwarder();
  EXPECT_EQ(ingress.status().broken_paths, std::vector{host.id});
  stage.run_for(2s);
  EXPECT_TRUE(ingress.status().broken_paths.empty());
}

// As when `max_datagram` is too high for the whole network, and the game's packets are small.
TEST_P(OneWay, ACutLinkIsGoneRoundThoughEveryLinkLosesLargeDatagrams) {
  OneWayStage stage({1, 1, 1}, GetParam());
  for (SiteId from = 0; from < 3; ++from) {
    for (SiteId to = 0; to < 3; ++to) stage.world.network.link(from, to).largest = 1400;
  }
  stage.connect();
  stage.cut(0, 1);
  stage.run_for(3s);
  EXPECT_EQ(stage.hanging(), 0);
  EXPECT_EQ(stage.reset(), 0);
}

TEST_P(OneWay, ADeafMonitorLosesItsSeatsAndMisleadsNobody) {
  OneWayStage stage({4, 1, 1}, GetParam());
  stage.connect();
  stage.deafen(stage.forwarder(0, 0), 1h);
  stage.run_for(5s);
  EXPECT_FALSE(stage.is_seated(stage.forwarder(0, 0)));
  EXPECT_EQ(stage.reset(), 0);
  stage.darken(2);
  stage.run_for(2s);
  EXPECT_EQ(stage.newcomers_turned_away(), 0);
}

TEST_P(OneWay, ANewForwarderBehindAFirewallGetsNoSeatsAndNoPlayers) {
  for (const auto firewall : {&OneWayStage::deafen, &OneWayStage::silence}) {
    OneWayStage stage({1, 1, 1}, GetParam());
    stage.fleet.add_forwarder(0);
    const ForwarderProcess& newcomer = stage.fleet.forwarders.back();
    (stage.*firewall)(newcomer, 1h);
    const auto takes_part = [&] {
      return stage.is_seated(newcomer) || newcomer.announcement() == Announcement::kPreferred;
    };
    EXPECT_FALSE(stage.world.timeline.run_until(takes_part, 5s));
  }
}

// They hear each other, and have a majority of the sites.
TEST_P(OneWay, NewNodesThatTheOldOnesShutOutRetireNobody) {
  OneWayStage stage({1, 1, 1}, GetParam());
  const std::vector<Process*> old = stage.everyone();
  for (SiteId site = 0; site < 3; ++site) stage.fleet.add_forwarder(site);
  stage.fleet.add_host(1);
  stage.count_as_out(stage.fleet.hosts.back());
  for (const Process* fresh : stage.everyone()) {
    if (std::ranges::count(old, fresh) > 0) continue;
    for (const Process* other : old) {
      stage.world.network.break_path(fresh->node(), other->node(), 1h);
      stage.world.network.break_path(other->node(), fresh->node(), 1h);
    }
  }
  stage.run_for(kRetireAfter + 20s);
  for (SiteId site = 0; site < 3; ++site) EXPECT_TRUE(stage.is_seated(stage.forwarder(site, 0)));
  EXPECT_EQ(stage.world.etcd.latest().sites[0].hosts->size(), 2U);
  EXPECT_EQ(stage.fleet.forwarders.back().announcement(), Announcement::kLastResort);
}

// It still reaches the other sites.
TEST_P(OneWay, AForwarderThatLosesItsOwnSiteBuriesNobodyAndMovesNoSeat) {
  for (const auto& [forwarders, number] : {std::pair<size_t, size_t>(2, 0), {3, 0}, {3, 2}, {6, 5}}) {
    for (const auto lost : {&Fleet::processes_of, &Fleet::forwarders_of}) {
      SCOPED_TRACE(fmt::format("forwarder {} of {}", number, forwarders));
      OneWayStage stage({forwarders, 1, 1}, GetParam());
      stage.connect();
      const Revision revision = stage.world.etcd.latest().revision;
      for (const Process* other : (stage.fleet.*lost)(0)) {
        stage.world.network.break_path(stage.forwarder(0, number).node(), other->node(), 1h);
        stage.world.network.break_path(other->node(), stage.forwarder(0, number).node(), 1h);
      }
      stage.run_for(5s);
      EXPECT_EQ(stage.reset(), 0);
      EXPECT_EQ(stage.hanging(), 0);
      EXPECT_EQ(stage.world.etcd.latest().revision, revision);
      EXPECT_EQ(stage.newcomers_turned_away(), 0);
    }
  }
}

TEST_P(OneWay, HostsThatHaveAllDiedAreRetired) {
  OneWayStage stage({1, 1, 1}, GetParam());
  for (Host& host : stage.fleet.hosts) host.power_off();
  stage.run_for(kRetireAfter + 5s);
  EXPECT_EQ(stage.world.etcd.latest().retired.size(), stage.fleet.hosts.size());
}

// A restarted forwarder has a new id, and hears as few hosts as one that is shut out.
struct MostHostsDead : OneWayStage {
  MostHostsDead(size_t survivors, uint64_t seed) : OneWayStage({2, 2, 2}, seed) {
    for (Host& host : fleet.hosts | std::views::drop(survivors)) host.power_off();
    run_for(3s);
  }
  void restart_one_by_one(Duration down) {
    for (Process& process : fleet.forwarders) {
      process.crash();
      run_for(down);
      process.restart();
      run_for(3s);
    }
  }
  void expect_at_work(SiteId site) {
    for (const Process* process : fleet.forwarders_of(site)) {
      EXPECT_TRUE(is_seated(*process)) << site;
      EXPECT_EQ(dynamic_cast<const ForwarderProcess&>(*process).announcement(), Announcement::kPreferred);
    }
  }
};

TEST_P(OneWay, ForwardersThatRestartWhileMostHostsAreDeadGetTheirSeatsBack) {
  for (const Duration down : {0ms, 200ms, 3000ms}) {
    MostHostsDead stage(1, GetParam());
    stage.restart_one_by_one(down);
    for (SiteId site = 0; site < 3; ++site) stage.expect_at_work(site);
    EXPECT_EQ(stage.newcomers_turned_away(), 0);
  }
}

// No forwarder with seats is left to hear them.
TEST_P(OneWay, ForwardersThatAllRestartWhileMostHostsAreDeadGetTheirSeatsBack) {
  MostHostsDead stage(1, GetParam());
  for (Process& process : stage.fleet.forwarders) process.crash();
  for (const size_t number : {1U, 0U}) {
    for (SiteId site = 0; site < 3; ++site) stage.forwarder(site, number).restart();
    stage.run_for(3s);
  }
  stage.run_for(5s);
  for (SiteId site = 0; site < 3; ++site) stage.expect_at_work(site);
}

// To themselves they look like the new nodes that the old ones shut out.
TEST(KnownIssueStrangers, GetSeatsThoughMostHostsAndEverySeatedForwarderAreDead) {
  MostHostsDead stage(1, 1);
  for (Process& process : stage.fleet.forwarders) process.power_off();
  for (SiteId site = 0; site < 3; ++site) stage.fleet.add_forwarder(site);
  const auto has_seats = [&] { return stage.is_seated(stage.fleet.forwarders.back()); };
  const bool is_seated = stage.world.timeline.run_until(has_seats, 30s);
  expect_known_issue("no seats", [&] { EXPECT_TRUE(is_seated) << "no seats"; });
  const Membership before = stage.world.etcd.latest();
  for (const SiteMembers& site : before.sites) {
    for (const HostRecord& host : *site.hosts) {
      if (host.node.id != stage.fleet.hosts.front().node().id)
        stage.world.etcd.apply(RetireHost{host.node.id});
    }
  }
  EXPECT_TRUE(stage.world.timeline.run_until(has_seats, 5s));
}

TEST_P(OneWay, HostsThatHaveAllDiedAreRetiredByForwardersThatRestartedSince) {
  MostHostsDead stage(0, GetParam());
  stage.restart_one_by_one(3s);
  stage.run_for(kRetireAfter + 5s);
  EXPECT_EQ(stage.world.etcd.latest().retired.size(), stage.fleet.hosts.size());
}

// It is no monitor, so no view tells it.
TEST_P(OneWay, AForwarderThatHearsNothingSoonLowersItsRoute) {
  OneWayStage stage({16, 1, 1}, GetParam());
  const auto& last = dynamic_cast<ForwarderProcess&>(stage.forwarder(0, 15));
  stage.deafen(last, 1h);
  stage.silence(last, 1h);
  stage.run_for(kSuspectAfter + kBeat);
  EXPECT_EQ(last.announcement(), Announcement::kLastResort);
}

struct OneWayCuts : OneWayStage {
  OneWayCuts(const std::vector<size_t>& forwarders, const std::vector<std::pair<SiteId, SiteId>>& cuts)
      : OneWayStage(forwarders, 1) {
    players.connect_newcomers(200);
    run_for(1s);
    for (const auto& [from, to] : cuts) world.network.link(from, to).cuts = 1;
  }
};

// Sites 2 and 3 each have a quorum in sight, so neither is declared dead. The only way is by 0 and then 1.
TEST(LongWays, NobodyHangsBehindThreeCuts) {
  for (const Duration after : {2s, 6s}) {
    OneWayCuts stage({3, 2, 3, 3}, {{0, 3}, {2, 1}, {2, 3}});
    stage.run_for(after);
    EXPECT_EQ(stage.hanging(), 0);
    EXPECT_EQ(stage.reset(), 0);
  }
}

struct TenCuts : OneWayCuts {
  TenCuts()
      : OneWayCuts({2, 3, 1, 2, 2},
                   {{1, 0}, {1, 2}, {1, 3}, {2, 1}, {2, 3}, {3, 0}, {3, 2}, {4, 0}, {4, 2}, {4, 3}}) {}
};

TEST(NoWayRound, TcpClientsAreResetThoughNoVerdictComes) {
  TenCuts stage;
  stage.run_for(6s);
  stage.expect_only_udp_to_wait();
}

TEST(KnownIssueDeadlines, ClientsWithNoWayRoundAndNoVerdictAreResetInTime) {
  TenCuts stage;
  stage.run_for(2s);
  const ptrdiff_t hanging =
      std::ranges::count_if(stage.world.history.connections(),
                            [&](const Connection& one) { return one.flow.is_tcp() && stage.hangs(one); });
  expect_known_issue("hanging", [&] { EXPECT_EQ(hanging, 0); });
}

TEST(LongWays, NobodyHangsBehindElevenCuts) {
  OneWayCuts stage({3, 1, 2, 1, 1},
                   {{0, 4}, {1, 0}, {1, 3}, {1, 4}, {2, 0}, {3, 0}, {3, 1}, {3, 2}, {3, 4}, {4, 1}, {4, 3}});
  stage.run_for(6s);
  EXPECT_EQ(stage.hanging(), 0);
}

// The sites form one ring of whole links, two of which are whole in both directions.
TEST(LongWays, NoTcpClientHangsBehindSixCutsAmongFourSites) {
  OneWayCuts stage({1, 3, 2, 2}, {{0, 1}, {0, 3}, {1, 0}, {1, 2}, {2, 3}, {3, 2}});
  stage.run_for(6s);
  stage.expect_only_udp_to_wait();
}

// Its own site hears it and it hears the others, or the reverse. So no pong comes to it or from it, on any
// path. It is a monitor, another forwarder, or a host.
TEST_P(OneWay, NobodyHangsAtANodeWhoseTwoNetworksFailInOppositeDirections) {
  for (const auto& [forwarders, number] : {std::pair<size_t, size_t>(3, 2), {3, 0}, {5, 4}, {3, 3}}) {
    for (const bool is_deaf_at_home : {true, false}) {
      SCOPED_TRACE(fmt::format("node {} beside {} forwarders, {}", number, forwarders, is_deaf_at_home));
      OneWayStage stage({3, forwarders, 3}, GetParam());
      stage.players.connect_newcomers(200);
      stage.run_for(1s);
      ASSERT_EQ(stage.hanging(), 0);
      const Process& odd = *stage.fleet.processes_of(1)[number];
      for (const Process* other : stage.everyone()) {
        (other->node().site == 1) == is_deaf_at_home
            ? stage.world.network.break_path(other->node(), odd.node(), 1h)
            : stage.world.network.break_path(odd.node(), other->node(), 1h);
      }
      if (number == forwarders) stage.count_as_out(odd);
      stage.run_for(6s);
      EXPECT_EQ(stage.hanging(), 0);
      EXPECT_TRUE(number == forwarders || stage.reset() == 0) << stage.reset();
    }
  }
}

}  // namespace
}  // namespace ff::lab::sim
