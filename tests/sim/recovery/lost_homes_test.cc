// A host or a site dies while homes lose their votes.
#include <gtest/gtest.h>

#include <bitset>

#include "fabric/base/timing.h"
#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

constexpr std::string_view kRefused = "refused while a rebuild waits";

enum class Lost : uint8_t { kProcess, kMachine };

struct Loss : Routed {
  Loss(size_t sites, size_t crashes, bool whole_site, Lost lost = Lost::kMachine, double udp = 0)
      : Routed(punctual_plan(std::vector<size_t>(sites, 1), udp, 100ms, Kind::kMixed)) {
    connect();
    whole_site ? darken(2) : hosts_of(2).front()->power_off();
    for (SiteId site = 0; site < crashes; ++site)
      lost == Lost::kProcess ? forwarder(site, 0).crash() : forwarder(site, 0).power_off();
    run_for(200ms);
    for (SiteId site = 0; site < crashes; ++site) forwarder(site, 0).restart();
  }

  void expect_refusals() {
    EXPECT_FALSE(fleet.forwarders.front().forwarder()->status().awaited_hosts.empty());
    const size_t refused = newcomers_refused();
    expect_known_issue(kRefused, [&] { EXPECT_EQ(refused, 0U) << kRefused; });
  }
  void expect_refusals_to_end() {
    players.close_all();
    run_for(kRetireAfter + kRetirementWait + 5s);
    EXPECT_EQ(newcomers_turned_away(), 0U);
  }
};

void expect_no_refusals_after_crashes(size_t sites, size_t crashes, bool whole_site) {
  for (const double udp : {0.0, 1.0}) {
    Loss stage(sites, crashes, whole_site, Lost::kProcess, udp);
    stage.run_for(10s);
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
    stage.expect_refusals_to_end();
  }
}

TEST(Ledgers, ASitesDeathBesideACrashTurnsNoClientAwayTenSecondsLater) {
  expect_no_refusals_after_crashes(/*sites=*/3, /*crashes=*/1, /*whole_site=*/true);
}

TEST(Ledgers, AHostsDeathBesideCrashesTurnsNoClientAwayTenSecondsLater) {
  expect_no_refusals_after_crashes(/*sites=*/6, /*crashes=*/6, /*whole_site=*/false);
}

TEST(KnownIssueLostHomes, ASitesDeathBesideALostMachineTurnsNoTcpClientAwayTenSecondsLater) {
  Loss stage(/*sites=*/3, /*crashes=*/1, /*whole_site=*/true);
  stage.run_for(10s);
  stage.expect_refusals();
  stage.expect_refusals_to_end();
}

TEST(KnownIssueLostHomes, AHostsDeathBesideLostMachinesTurnsNoTcpClientAwayTenSecondsLater) {
  Loss stage(/*sites=*/6, /*crashes=*/6, /*whole_site=*/false);
  stage.run_for(10s);
  stage.expect_refusals();
  stage.expect_refusals_to_end();
}

// A SYN that the dead host let in may be resent until then, and its UDP flows last for longer.
TEST(LostHomes, TcpOpensAfterThreeMinutesAndNoSooner) {
  for (const bool whole_site : {true, false}) {
    SCOPED_TRACE(whole_site);
    Loss stage(whole_site ? 3 : 6, whole_site ? 1 : 6, whole_site);
    stage.run_for(3s);
    stage.players.close_all();
    stage.run_for(170s);
    EXPECT_EQ(stage.newcomers_refused(), 48U);
    stage.run_for(10s);
    EXPECT_FALSE(stage.fleet.forwarders.front().forwarder()->status().awaited_hosts.empty());
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
    stage.world.plan.traffic.udp = 1;
    EXPECT_EQ(stage.newcomers_refused(), 48U);
    stage.run_for(225s);
    EXPECT_EQ(stage.newcomers_refused(), 48U);
    stage.run_for(10s);
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
    stage.progress.require_open_connections_work();
  }
}

TEST(LostHomes, TcpStaysOpenThroughHandovers) {
  Loss stage(/*sites=*/3, /*crashes=*/1, /*whole_site=*/true);
  stage.run_for(3s);
  stage.players.close_all();
  stage.run_for(185s);
  for (const SiteId site : {0, 1, 0}) {
    stage.fleet.forwarders[site].hand_over();
    std::vector<Client*> clients;
    for (int step = 0; step < 20; ++step, stage.run_for(50ms))
      std::ranges::copy(stage.players.connect_newcomers(2), std::back_inserter(clients));
    stage.run_for(2s);
    EXPECT_EQ(Stage::refused_of(clients), 0U);
  }
  stage.world.plan.traffic.udp = 1;
  EXPECT_EQ(stage.newcomers_refused(), 48U);
}

// A new home counts the homes that list each vote, and drops a silent host's if too few do.
TEST(LostHomes, ASilentHostsVotesAreCopiedWhateverTheNumberOfCopies) {
  for (const size_t sites : {size_t{18}, kMaxSites}) {
    SCOPED_TRACE(sites);
    Plan plan = punctual_plan(std::vector<size_t>(sites, 1), /*udp=*/1, 1s, Kind::kMixed);
    plan.settings.shards = 2;
    Routed stage(plan);
    stage.place_in(2);
    stage.connect();
    stage.hosts_of(2).front()->freeze();
    stage.run_for(3s);
    auto& home = stage.fleet.forwarders.front();
    home.power_off();
    home.restart();
    stage.run_for(5s);
    EXPECT_EQ(home.forwarder()->status().votes, 48U);
  }
}

// Only site 2 and a home of site 0 vote for these clients, and they do not hear their servers. The safety
// checks throw if a resent SYN, or a datagram, reaches a second one.
struct FewVoters : Routed {
  FewVoters(size_t forwarders, double udp, uint32_t shards = 8) : Routed(plan(forwarders, udp, shards)) {
    place_in(2);
    stay_at(0, {});
  }
  static Plan plan(size_t forwarders, double udp, uint32_t shards) {
    Plan plan = punctual_plan({forwarders, 1, 1}, udp, 100ms, Kind::kMixed);
    plan.traffic.retransmit.reset();
    plan.settings.shards = shards;
    return plan;
  }

  void lag_site_1(Duration lag) {
    for (const SiteId from : {0, 2})
      world.network.link(from, 1).lag[static_cast<size_t>(Channel::kTable)] = lag;
  }
  void open_and_lose_their_site() {
    send = std::exchange(world.send_to_player, [](SiteId, Bytes) {});
    lag_site_1(1h);
    clients = players.connect_newcomers(48);
    run_for(150ms);
    for (Client* client : clients) EXPECT_NE(client->connection().server, nullptr);
    darken(2);
    lag_site_1(0s);
    for (Host& host : fleet.hosts) host.set_backend(0, 100, /*draining=*/false);
  }
  void expect_no_second_server() {
    run_for(10s);
    world.send_to_player = std::move(send);
    run_for(30s);
    for (Client* client : clients) EXPECT_FALSE(client->connection().established);
  }

  decltype(World::send_to_player) send;
  std::vector<Client*> clients;
};

TEST(LostHomes, ASynThatOnlyTheLostHomesKnewReachesNoSecondServer) {
  FewVoters stage(1, /*udp=*/0);
  stage.open_and_lose_their_site();
  stage.forwarder(0, 0).power_off();
  stage.run_for(200ms);
  stage.forwarder(0, 0).power_on();
  stage.expect_no_second_server();
}

TEST(Ledgers, KeepWhatOnlyTheLostHomesKnewFromASecondServer) {
  for (const bool hands_over : {false, true}) {
    FewVoters stage(1, /*udp=*/0.5);
    if (hands_over) stage.fleet.forwarders.front().hand_over();
    stage.open_and_lose_their_site();
    for (const Duration life : {20ms, 300ms, 2000ms}) {
      stage.forwarder(0, 0).crash();
      stage.run_for(200ms);
      stage.forwarder(0, 0).restart();
      stage.run_for(life);
    }
    stage.expect_no_second_server();
    EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  }
}

// Its sibling has voted in its seats meanwhile. With few shards it would free their chains before it is
// seated.
TEST(Ledgers, SayNothingOfASeatThatAnotherHasHad) {
  FewVoters stage(2, /*udp=*/0.5, /*shards=*/1024);
  stage.forwarder(0, 0).crash();
  stage.run_for(5s);
  stage.open_and_lose_their_site();
  stage.forwarder(0, 1).power_off();
  stage.forwarder(0, 0).restart();
  stage.expect_no_second_server();
  EXPECT_EQ(stage.newcomers_refused(), 48U);
}

size_t refused_after_a_crash_beside_a_sibling(Duration down_for) {
  Routed stage(punctual_plan({2, 2, 2}, /*udp=*/0, 100ms, Kind::kMixed));
  stage.connect();
  stage.darken(2);
  stage.forwarder(0, 0).crash();
  stage.run_for(down_for);
  stage.forwarder(0, 0).restart();
  stage.run_for(10s);
  return stage.newcomers_refused();
}

TEST(Ledgers, SpeakIfTheirForwarderIsBackBeforeASiblingTakesItsSeats) {
  EXPECT_EQ(refused_after_a_crash_beside_a_sibling(200ms), 0U);
}

TEST(Ledgers, SpeakThoughASiblingHasTakenTheirSeats) {
  for (const Duration down_for : {1000ms, 1200ms, 1400ms, 2000ms, 30000ms})
    EXPECT_EQ(refused_after_a_crash_beside_a_sibling(down_for), 0U) << down_for / 1ms;
}

TEST(Ledgers, SpeakThoughEveryForwarderCrashesAndSomeAreBackLate) {
  Routed stage(punctual_plan({3, 3, 3}, /*udp=*/0.5, 100ms, Kind::kMixed));
  stage.connect();
  stage.hosts_of(2).front()->power_off();
  for (Process& process : stage.fleet.forwarders) process.crash();
  for (const size_t number : {1, 0, 2}) {
    stage.run_for(number == 1 ? 200ms : 2300ms);
    for (SiteId site = 0; site < 3; ++site) stage.forwarder(site, number).restart();
  }
  stage.run_for(2s);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

TEST(Ledgers, LendASiblingWhatOnlyTheLostHomesKnew) {
  FewVoters stage(2, /*udp=*/0.5);
  stage.open_and_lose_their_site();
  for (const Duration life : {20ms, 2000ms}) {
    stage.forwarder(0, 0).crash();
    stage.run_for(2s);
    stage.forwarder(0, 0).restart();
    stage.run_for(life);
  }
  stage.expect_no_second_server();
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

// The second has voted in the first's seats, and the third has them from the second. With few shards the
// first would free its chains at once.
TEST(Ledgers, LendNothingForASeatInWhichAnotherHasVotedSince) {
  for (const Lost lost : {Lost::kProcess, Lost::kMachine}) {
    FewVoters stage(3, /*udp=*/0.5, /*shards=*/1024);
    stage.forwarder(0, 0).crash();
    stage.run_for(5s);
    stage.open_and_lose_their_site();
    lost == Lost::kProcess ? stage.forwarder(0, 1).crash() : stage.forwarder(0, 1).power_off();
    stage.run_for(2s);
    stage.forwarder(0, 0).restart();
    stage.run_for(2s);
    stage.forwarder(0, 1).restart();
    stage.expect_no_second_server();
    EXPECT_EQ(stage.newcomers_refused() == 0, lost == Lost::kProcess);
  }
}

TEST(Ledgers, SpeakThoughSiblingsCrashInTurn) {
  for (const Duration apart : {0ms, 100ms, 600ms, 1100ms, 2000ms}) {
    for (const size_t crashes : {2, 4}) {
      SCOPED_TRACE(testing::Message() << crashes << " crashes, ms apart: " << apart / 1ms);
      FewVoters stage(4, /*udp=*/0.5, /*shards=*/64);
      stage.open_and_lose_their_site();
      for (size_t number = 0; number < crashes; ++number, stage.run_for(apart))
        stage.forwarder(0, number).crash();
      stage.run_for(3s);
      for (size_t number = 0; number < crashes; ++number, stage.run_for(apart))
        stage.forwarder(0, number).restart();
      stage.expect_no_second_server();
      EXPECT_EQ(stage.newcomers_turned_away(), 0U);
    }
  }
}

using LedgersOfSiblings = Seeded;

// The seats go round before the site dies too, so that some ledgers have older chains.
TEST_P(LedgersOfSiblings, HaveEveryVoteWhicheverOfThemCrash) {
  Random random(GetParam());
  FewVoters stage(4, /*udp=*/0.5, /*shards=*/256);
  std::bitset<4> down;
  const auto toggle = [&](size_t number) {
    down.flip(number)[number] ? stage.forwarder(0, number).crash() : stage.forwarder(0, number).restart();
  };
  const auto come_and_go = [&](int times) {
    for (int time = 0; time < times; ++time, stage.run_for(random.any_scale(100ms, 3200ms)))
      toggle(random.below(down.size()));
  };
  come_and_go(6);
  if (down.all()) toggle(0);
  stage.run_for(6s);
  stage.stay_at(0, {});
  stage.open_and_lose_their_site();
  come_and_go(12);
  for (size_t number = 0; number < down.size(); ++number) {
    if (down[number]) toggle(number);
  }
  stage.expect_no_second_server();
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LedgersOfSiblings, testing::Values(1, 2, 3, 4, 45, 84, 104, 133, 198, 253));

// Each is given the seats of the one before, too late to deposit them.
size_t refused_after_orderly_stops_in_turn(bool ledgers) {
  size_t refused = 0;
  for (const Duration apart : {30ms, 60ms, 100ms}) {
    Plan plan = punctual_plan({3, 3, 3}, /*udp=*/0, 100ms, Kind::kMixed);
    plan.ledgers = ledgers;
    Routed stage(std::move(plan));
    stage.connect();
    stage.hosts_of(2).front()->power_off();
    stage.run_for(4s);
    for (ForwarderProcess& process : stage.fleet.forwarders) process.leave();
    stage.run_for(500ms);
    for (size_t number = 0; number < 3; ++number, stage.run_for(apart)) {
      for (SiteId site = 0; site < 3; ++site) {
        stage.forwarder(site, number).crash();
        // As the steward does once that one has left etcd.
        const SiteMembers& members = stage.world.etcd.latest().sites[site];
        const std::vector rest(members.forwarders->begin() + static_cast<ptrdiff_t>(number) + 1,
                               members.forwarders->end());
        if (!rest.empty())
          stage.world.etcd.request(site, Reseat{site, rest, members.seating->revision, true});
      }
    }
    stage.run_for(1500ms);
    for (Process& process : stage.fleet.forwarders) process.restart();
    stage.run_for(6s);
    refused += stage.newcomers_refused();
  }
  return refused;
}

TEST(Ledgers, OutlastSiblingsThatStopInTurn) {
  EXPECT_EQ(refused_after_orderly_stops_in_turn(/*ledgers=*/true), 0U);
}

TEST(KnownIssueDeposits, OutlastSiblingsWithNoLedgerThatStopInTurn) {
  const size_t refused = refused_after_orderly_stops_in_turn(/*ledgers=*/false);
  expect_known_issue(kRefused, [&] { EXPECT_EQ(refused, 0U) << kRefused; });
}

// The dead site had etcd's leader, and the forwarder's successor cannot register until there is another.
size_t refused_two_seconds_after_a_crash_beside_a_dead_leader(Duration election) {
  Routed stage(punctual_plan({1, 3, 1}, /*udp=*/0.5, 100ms, Kind::kMixed));
  stage.connect();
  stage.darken(2);
  stage.world.etcd.lose_leader();
  stage.world.timeline.after(election, [&] { stage.world.etcd.elect(); });
  stage.run_for(100ms);
  stage.forwarder(0, 0).crash();
  stage.forwarder(0, 0).restart();
  stage.run_for(2s);
  return stage.newcomers_refused();
}

TEST(Ledgers, SpeakBeforeADarkSiteHasItsVerdict) {
  EXPECT_EQ(refused_two_seconds_after_a_crash_beside_a_dead_leader(1900ms), 0U);
}

TEST(Ledgers, KeepWhatOnlyTheLostHomesKnewWhileTheDarkSiteIsOnlySuspect) {
  FewVoters stage(1, /*udp=*/0.5);
  stage.open_and_lose_their_site();
  for (int life = 0; life < 8; ++life, stage.run_for(900ms)) {
    stage.forwarder(0, 0).crash();
    stage.forwarder(0, 0).restart();
  }
  stage.expect_no_second_server();
}

TEST(KnownIssueNoEtcd, NobodyIsRefusedInAnElectionBesideADarkSiteAndACrash) {
  const size_t refused = refused_two_seconds_after_a_crash_beside_a_dead_leader(3s);
  expect_known_issue("refused in a calm", [&] { EXPECT_EQ(refused, 0U) << "refused in a calm"; });
}

// Its sibling lives, but only a write to etcd can give that one its seats.
TEST(KnownIssueNoEtcd, NobodyIsRefusedAfterAForwardersDeathBesideADarkSite) {
  Routed stage(punctual_plan({2, 2, 2}, /*udp=*/0, 100ms, Kind::kMixed));
  stage.connect();
  stage.world.etcd.stop();
  stage.darken(0);
  stage.run_for(5s);
  EXPECT_EQ(stage.newcomers_refused(), 0U);
  stage.forwarder(1, 0).crash();
  stage.run_for(5s);
  const size_t refused = stage.newcomers_refused();
  expect_known_issue("refused in a calm", [&] { EXPECT_EQ(refused, 0U) << "refused in a calm"; });
  stage.world.etcd.start();
  stage.run_for(5s);
  EXPECT_EQ(stage.newcomers_refused(), 0U);
}

// With one of three sites dark, every round needs both of the other homes.
size_t refused_in_an_orderly_restart(bool beside_a_dark_site, bool hands_over) {
  Routed stage(punctual_plan({1, 1, 1}, /*udp=*/0.5, 100ms, Kind::kMixed));
  stage.connect();
  if (beside_a_dark_site) stage.darken(2);
  stage.run_for(3s);
  stage.stay_at(1, 200ms);
  ForwarderProcess& process = stage.fleet.forwarders.front();
  if (hands_over) {
    process.hand_over();
  } else {
    process.leave();
    EXPECT_TRUE(stage.world.timeline.run_until([&] { return process.forwarder()->has_left(); }, 2s));
    process.crash();
    stage.world.timeline.after(700ms, [&] { process.restart(); });
  }
  const size_t refused = stage.newcomers_refused();
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
  return refused;
}

TEST(KnownIssueBareMajority, AnOrderlyRestartBesideADarkSiteTurnsNobodyAway) {
  EXPECT_EQ(refused_in_an_orderly_restart(/*beside_a_dark_site=*/false, /*hands_over=*/false), 0U);
  EXPECT_EQ(refused_in_an_orderly_restart(/*beside_a_dark_site=*/true, /*hands_over=*/true), 0U);
  const size_t refused = refused_in_an_orderly_restart(/*beside_a_dark_site=*/true, /*hands_over=*/false);
  expect_known_issue("refused in a calm", [&] { EXPECT_EQ(refused, 0U) << "refused in a calm"; });
}

// A live host's lists take long, as those of one with millions of holds do. Its site has no forwarder, so
// that nothing else is late.
size_t refused_behind_slow_lists(bool ledgers, Duration unseated_for = 0s) {
  Plan plan = punctual_plan({1, 1, 1}, /*udp=*/0.5, 100ms, Kind::kMixed);
  plan.ledgers = ledgers;
  Routed stage(std::move(plan));
  stage.connect();
  stage.forwarder(2, 0).power_off();
  stage.run_for(unseated_for);
  for (const SiteId to : {0, 1})
    stage.world.network.link(2, to).lag[static_cast<size_t>(Channel::kTable)] = 20s;
  stage.kill_every_forwarder(100ms);
  stage.run_for(5s);
  EXPECT_TRUE(stage.fleet.forwarders.front().forwarder()->status().awaited_hosts.empty());
  return stage.newcomers_refused();
}

TEST(Ledgers, StandInForALiveHostWhoseListsAreSlow) {
  EXPECT_EQ(refused_behind_slow_lists(/*ledgers=*/true), 0U);
  // By then that seat is empty, so no home is suspect, and the rebuild begins.
  EXPECT_EQ(refused_behind_slow_lists(/*ledgers=*/true, 3s), 0U);
}

TEST(KnownIssueLostHomes, SlowListsTurnNobodyAwayThoughNoForwarderHasALedger) {
  const size_t refused = refused_behind_slow_lists(/*ledgers=*/false);
  expect_known_issue(kRefused, [&] { EXPECT_EQ(refused, 0U) << kRefused; });
}

TEST(Ledgers, LetTheDeadHostsSilentClientsBeReset) {
  Plan plan = punctual_plan({1, 1, 1}, /*udp=*/0, 100ms, Kind::kMixed);
  plan.traffic.silent = 1;
  Routed stage(std::move(plan));
  stage.place_in(2);
  const std::vector<Client*> clients = stage.players.connect_newcomers(48);
  stage.run_for(1s);
  stage.hosts_of(2).front()->power_off();
  stage.kill_every_forwarder(200ms);
  stage.run_for(3s);
  for (Client* client : clients) EXPECT_TRUE(client->connection().ended);
}

TEST(Ledgers, LetADarkSitesSilentClientsBeReset) {
  for (const Duration down_for : {0ms, 200ms, 3000ms}) {
    Plan plan = punctual_plan({1, 1, 1}, /*udp=*/0, 100ms, Kind::kMixed);
    plan.traffic.silent = 1;
    Routed stage(std::move(plan));
    stage.place_in(2);
    const std::vector<Client*> clients = stage.players.connect_newcomers(48);
    stage.run_for(1s);
    stage.darken(2);
    stage.kill_every_forwarder(down_for);
    stage.run_for(3s);
    for (Client* client : clients) EXPECT_TRUE(client->connection().ended) << down_for / 1ms;
  }
}

}  // namespace
}  // namespace ff::lab::sim
