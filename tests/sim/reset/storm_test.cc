// In a storm the homes ask fewer witnesses, and put off their deposits. A second fault meanwhile may cost
// time, and never a right answer.
#include <gtest/gtest.h>

#include "fabric/messages.h"
#include "tests/sim/steered.h"
#include "wire/datagram.h"

namespace ff::lab::sim {
namespace {

constexpr SiteId kSites = 6;
constexpr SiteId kLost = 5;
constexpr SiteId kIngress = 0;

// Silent TCP clients at one site, whose servers die with another.
struct Stormy : Routed {
  explicit Stormy(size_t storm_clients = 0, bool ledgers = true, size_t clients = 96)
      : Routed(plan(storm_clients, ledgers)) {
    place_in(kLost);
    stay_at(kIngress, {});
    doomed = players.connect_newcomers(clients, std::nullopt);
    run_for(2s);
    for (Host& host : fleet.hosts) host.set_backend(0, 100, /*draining=*/false);
    run_for(500ms);
    world.network.tap = [this](Bytes datagram) {
      msg::read_all(std::get<Opened>(read_unchecked(datagram)).body,
                    [this]<typename Message>(const Message&) {
                      questions += std::is_same_v<Message, msg::Witness> ? 1 : 0;
                      deposits += std::is_same_v<Message, msg::Deposit> ? 1 : 0;
                    });
    };
    darken(kLost);
  }

  static Plan plan(size_t storm_clients, bool ledgers) {
    Plan plan = punctual_plan(std::vector<size_t>(kSites, 1), /*udp=*/0, 100ms, Kind::kMixed);
    plan.settings.small_fabric_nodes = Settings().small_fabric_nodes;
    plan.settings.storm_clients = storm_clients;
    plan.ledgers = ledgers;
    return plan;
  }

  size_t open() const {
    return std::ranges::count_if(doomed, [](Client* client) { return !client->connection().ended; });
  }
  // The forwarders of the first so many sites, which lose their ledgers unless they only crash.
  void fail(SiteId sites, void (Process::*how)()) {
    for (SiteId site = 0; site < sites; ++site) (forwarder(site, 0).*how)();
    run_for(200ms);
    for (SiteId site = 0; site < sites; ++site) forwarder(site, 0).restart();
    run_for(3s);
  }

  std::vector<Client*> doomed;
  size_t questions = 0;
  size_t deposits = 0;
};

TEST(FewWitnesses, AreAskedInAStorm) {
  const auto questions_for_each = [](size_t storm_clients) {
    Stormy stage(storm_clients);
    const size_t open = stage.open();
    stage.run_for(1300ms);
    EXPECT_EQ(stage.open(), 0U);
    stage.run_for(3s);
    EXPECT_EQ(stage.fleet.counters()[Counter::kResetDead], open);
    EXPECT_EQ(stage.fleet.counters()[Counter::kLookupWide], 0U);
    EXPECT_LE(stage.fleet.counters()[Counter::kProbeDyingHost], open);
    return static_cast<double>(stage.questions) / static_cast<double>(open);
  };
  EXPECT_GE(questions_for_each(Settings().storm_clients), 4);
  EXPECT_LE(questions_for_each(0), 3);
}

// The first few hundred overdue questions become lookups, and the others are asked again.
TEST(FewWitnesses, MayHaveTwoThatLag) {
  Stormy stage(0, /*ledgers=*/true, /*clients=*/2000);
  ASSERT_GT(stage.open(), 1500U);
  for (const SiteId site : {1, 2}) stage.lag(site, Channel::kTable, 1h);
  stage.run_for(kAnswerDue);
  EXPECT_EQ(stage.open(), 0U);
  EXPECT_GT(stage.fleet.counters()[Counter::kLookupWitnesses], stage.doomed.size());
}

TEST(FewWitnesses, MayHaveOneThatLags) {
  for (SiteId site = kIngress + 1; site < kLost; ++site) {
    Stormy stage;
    stage.lag(site, Channel::kTable, 1h);
    stage.run_for(kAnswerDue);
    EXPECT_EQ(stage.open(), 0U) << +site;
  }
}

// The first of these is the ingress, whose clients the others take over.
TEST(FewWitnesses, MayLoseAForwarderAtAnyMoment) {
  for (SiteId site = kIngress; site < kLost; ++site) {
    for (Duration after = 200ms; after <= 1s; after += 200ms) {
      Stormy stage;
      stage.run_for(after);
      stage.forwarder(site, 0).power_off();
      stage.run_for(kAnswerDue - after);
      EXPECT_EQ(stage.open(), 0U) << +site << " " << after / 1ms;
    }
  }
}

TEST(LateDeposits, FollowTheResets) {
  Stormy stage;
  stage.run_for(kAnswerDue);
  EXPECT_EQ(stage.deposits, 0U);
  stage.run_for(500ms);
  stage.fail(kLost, &Process::power_off);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

TEST(LateDeposits, AreOnlyOfAStormAndOfHomesWithLedgers) {
  for (const bool ledgers : {false, true}) {
    Stormy stage(ledgers ? Settings().storm_clients : 0, ledgers);
    stage.run_for(500ms);
    stage.fail(kLost, &Process::power_off);
    EXPECT_EQ(stage.newcomers_turned_away(), 0U) << ledgers;
  }
}

TEST(LateDeposits, AreNotMissedIfEveryForwarderCrashesOrTwoLoseTheirLedgers) {
  for (Duration after = 500ms; after <= kAnswerDue; after += 500ms) {
    for (const auto& [sites, how] : {std::pair(kLost, &Process::crash), {2, &Process::power_off}}) {
      Stormy stage;
      stage.run_for(after);
      stage.fail(sites, how);
      EXPECT_EQ(stage.open(), 0U) << +sites << " " << after / 1ms;
      EXPECT_EQ(stage.newcomers_turned_away(), 0U) << +sites << " " << after / 1ms;
    }
  }
}

TEST(LateDeposits, WaitNoLongerOnceAnotherHomeHasFailed) {
  Stormy stage;
  stage.run_for(500ms);
  stage.forwarder(kLost - 1, 0).power_off();
  stage.run_for(500ms);
  stage.fail(kLost, &Process::power_off);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

// Nothing then knows the dead hosts' tuples, as when the homes die at the same moment as those.
TEST(LateDeposits, CostOnlyRefusalsIfEveryLedgerIsLostMeanwhile) {
  Stormy stage;
  stage.run_for(1500ms);
  EXPECT_EQ(stage.open(), 0U);
  stage.fail(kLost, &Process::power_off);
  EXPECT_EQ(stage.newcomers_refused(), 48U);
}

TEST(LateDeposits, HoldUpNoWithdrawal) {
  Stormy stage;
  stage.run_for(5s);
  stage.hosts_of(1).front()->freeze();
  stage.run_for(5s);
  stage.hosts_of(0).front()->power_off();
  stage.run_for(300ms);
  stage.hosts_of(1).front()->thaw();
  stage.run_for(200ms);
  stage.place_in(1);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

}  // namespace
}  // namespace ff::lab::sim
