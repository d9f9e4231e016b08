// Virtual time makes a storm free, so these tests count the work that a silence between the sites starts.
#include <gtest/gtest.h>

#include "fabric/messages.h"
#include "tests/sim/steered.h"
#include "wire/datagram.h"

namespace ff::lab::sim {
namespace {

constexpr SiteId kSites = 6;
constexpr SiteId kLost = 5;
constexpr size_t kClients = 300;

struct Crowd : Routed {
  explicit Crowd(double udp = 0, size_t crowd = Settings().crowd,
                 size_t storm_clients = Settings().storm_clients)
      : Routed(plan(udp, crowd, storm_clients)) {
    clients = players.connect_newcomers(kClients, 100ms);
    run_for(4s);
    wide_before = fleet.counters()[Counter::kLookupWide];
    world.network.tap = [this](Bytes datagram) {
      msg::read_all(std::get<Opened>(read_unchecked(datagram)).body,
                    [this]<typename Message>(const Message& message) {
                      reads += std::is_same_v<Message, msg::Read> || std::is_same_v<Message, msg::Brief>;
                      if constexpr (std::is_same_v<Message, msg::Page>) copied += message.entries.size();
                    });
    };
  }

  static Plan plan(double udp, size_t crowd, size_t storm_clients) {
    Plan plan = punctual_plan(std::vector<size_t>(kSites, 1), udp, 100ms, Kind::kMixed);
    plan.settings.small_fabric_nodes = Settings().small_fabric_nodes;
    plan.settings.crowd = crowd;
    plan.settings.storm_clients = storm_clients;
    return plan;
  }

  void set_silence(bool is_silent) {
    for (SiteId site = 1; site < kSites; ++site) set_split(site, is_silent);
  }
  void silence(Duration length) {
    set_silence(true);
    for (const Time end = world.timeline.now() + length; world.timeline.now() < end; run_for(10ms)) {
      for (SiteId site = 0; site < kLost; ++site)
        has_lowered |= fleet.forwarders[site].announcement() != Announcement::kPreferred;
    }
    set_silence(false);
  }
  uint64_t wide_lookups() { return fleet.counters()[Counter::kLookupWide] - wide_before; }

  std::vector<Client*> clients;
  uint64_t wide_before = 0;
  size_t reads = 0;
  size_t copied = 0;
  bool has_lowered = false;
};

TEST(AHitchOfAllLinks, OpensFewCasesAndCopiesFewVotes) {
  for (const double udp : {0, 1}) {
    Crowd stage(udp, /*crowd=*/kClients / 10);
    stage.silence(450ms);
    stage.run_for(3s);
    EXPECT_LT(stage.wide_lookups(), kClients / 4) << udp;
    EXPECT_LT(stage.copied, kClients) << udp;
    EXPECT_EQ(stage.reset(), 0);
    stage.expect_all_go_on();
  }
}

TEST(AHitchOfAllLinks, MayLastASecondInACrowd) {
  Crowd stage(/*udp=*/0, /*crowd=*/10);
  stage.silence(950ms);
  stage.run_for(3s);
  EXPECT_LT(stage.wide_lookups(), kClients / 4);
  EXPECT_EQ(stage.reset(), 0);
  stage.expect_all_go_on();
}

TEST(AHitchOfAllLinks, AddsLittleToALoss) {
  for (const Duration after : {300ms, 600ms, 900ms, 1200ms}) {
    Crowd stage(/*udp=*/0, /*crowd=*/0);
    stage.darken(kLost);
    stage.run_for(after);
    stage.silence(400ms);
    stage.run_for(kAnswerDue - after - 400ms);
    const ptrdiff_t reset_in_time = stage.reset();
    stage.run_for(3s);
    EXPECT_GT(reset_in_time, 20) << after;
    EXPECT_EQ(stage.reset(), reset_in_time) << after;
    EXPECT_FALSE(stage.has_lowered) << after;
    EXPECT_LT(stage.wide_lookups(), kClients / 3) << after;
    EXPECT_LT(stage.copied, kClients) << after;
  }
}

TEST(AHitchOfAllLinks, HasALostSitesCrowdProbedLess) {
  const auto probes = [](size_t crowd) {
    Crowd stage(/*udp=*/0, crowd);
    stage.players.connect_newcomers(kClients, std::nullopt);
    stage.run_for(2s);
    stage.darken(kLost);
    stage.run_for(300ms);
    stage.silence(950ms);
    return stage.fleet.counters()[Counter::kProbeDyingHost];
  };
  EXPECT_LT(probes(0), probes(Settings().crowd));
}

TEST(AStormOfCases, WritesLittleToSilentSites) {
  const auto reads = [](size_t storm_clients) {
    Crowd stage(/*udp=*/0, Settings().crowd, storm_clients);
    stage.silence(800ms);
    stage.run_for(3s);
    EXPECT_GT(stage.wide_lookups(), kClients / 2);
    EXPECT_EQ(stage.reset(), 0);
    stage.expect_all_go_on();
    return stage.reads;
  };
  EXPECT_LT(reads(0), reads(Settings().storm_clients) * 3 / 4);
}

TEST(AStormOfCases, StopsGrowingAtAForwarderThatIsShortOfTime) {
  const auto cases = [](size_t crowd) {
    Crowd stage(/*udp=*/0, crowd);
    for (Process& forwarder : stage.fleet.forwarders)
      forwarder.starve(70ms, 5ms, stage.world.timeline.now() + 3s);
    stage.run_for(700ms);
    stage.silence(1600ms);
    return stage.wide_lookups();
  };
  EXPECT_LT(cases(5), cases(Settings().crowd) / 2);
}

TEST(ACrowdInASplit, IsResetInTime) {
  Crowd stage(/*udp=*/0, /*crowd=*/10, /*storm_clients=*/0);
  stage.set_split(kSites / 2, true);
  stage.run_for(kAnswerDue);
  const ptrdiff_t reset_in_time = stage.reset();
  stage.run_for(3s);
  EXPECT_GT(reset_in_time, kClients / 3);
  EXPECT_EQ(stage.reset(), reset_in_time);
}

TEST(AShortCut, IsFollowedByACopyOfTheVotesThatWereMissed) {
  Crowd stage;
  const auto votes = [&](SiteId site) { return stage.fleet.forwarders[site].forwarder()->status().votes; };
  stage.stay_at(0, 1s);
  const size_t before = votes(kLost);
  stage.set_split(kLost, true);
  stage.players.connect_newcomers(40, 100ms);
  stage.run_for(600ms);
  ASSERT_LE(votes(kLost), before);
  stage.set_split(kLost, false);
  stage.run_for(1s);
  EXPECT_GE(votes(kLost), before + 35);  // Game servers close a few connections themselves.
  EXPECT_LT(stage.copied, kClients / 2);
}

// Such a vote would lead its tuple's next connection to the old host, or have it refused.
TEST(AShortCut, LeavesNoVoteOfAConnectionThatClosedInIt) {
  for (const bool hands_over : {false, true}) {
    Crowd stage;
    const auto votes = [&](SiteId site) { return stage.fleet.forwarders[site].forwarder()->status().votes; };
    stage.stay_at(0, 1s);
    stage.set_split(kLost, true);
    stage.players.close_all();
    stage.run_for(900ms);
    stage.set_split(kLost, false);
    stage.run_for(2s);
    if (hands_over) stage.fleet.forwarders[kLost].hand_over();
    stage.run_for(kLinger + 15s);
    EXPECT_LT(votes(0), kClients / 10);
    EXPECT_LT(votes(kLost), kClients / 10) << hands_over;
  }
}

TEST(ASiteThatReturns, DrawsNoPlayersUntilItHasItsVotes) {
  Crowd stage;
  stage.darken(kLost);
  stage.run_for(4s);
  for (SiteId site = 0; site < kLost; ++site)
    stage.world.network.link(site, kLost).lag[static_cast<size_t>(Channel::kTable)] = 1s;
  for (Process* process : stage.fleet.processes_of(kLost)) process->power_on();
  const ForwarderProcess& returning = stage.fleet.forwarders[kLost];
  for (int step = 0; step < 500 && returning.announcement() != Announcement::kPreferred; ++step)
    stage.run_for(10ms);
  ASSERT_EQ(returning.announcement(), Announcement::kPreferred);
  EXPECT_EQ(returning.forwarder()->status().seats_caught_up, stage.world.plan.settings.shards);
}

}  // namespace
}  // namespace ff::lab::sim
