// The open bugs that the judges recognise, each in its plainest run. lab/rules/known_issues.h names these
// tests.
#include "lab/rules/known_issues.h"

#include <gtest/gtest.h>

#include <ranges>

#include "lab/sim/check_crowd.h"
#include "lab/sim/check_timing.h"
#include "tests/known_issue.h"
#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

// The checks must object, and put all that they find down to this very test.
void expect_findings_of(std::string_view known_issue, const Stage& stage) {
  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  EXPECT_EQ(known_issue, fmt::format("{}.{}", test.test_suite_name(), test.name()));
  expect_known_issue(known_issue, [&] {
    for (const Finding& finding : stage.world.findings.all())
      ADD_FAILURE() << finding.detail << " (" << finding.known_issue << ")";
  });
}

Incident split_evenly(Routed& stage, Duration length) {
  const Time now = stage.world.now();
  const std::vector<bool> side{true, true, false, false};
  stage.world.findings.collect();
  stage.set_split(2, true);
  return {.at = now,
          .cut = length,
          .side = side,
          .division = Division{now, now + length, side, stage.world.plan.longest_delay()}};
}

// They send once a second. The router takes them across the split for single packets.
TEST(KnownIssueResets, AClientThatVisitsACutOffSiteTwiceGoesOn) {
  Steered stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, 1s, Kind::kCut));
  stage.place_in(0);
  stage.stay_at(0, {});
  stage.players.connect_newcomers(48);
  stage.run_for(1500ms);
  split_evenly(stage, 5s);
  for (int visit = 0; visit < 3; ++visit) {
    stage.stay_at(0, visit == 0 ? 1400ms : 700ms);
    stage.stay_at(2, 300ms);
    stage.stay_at(0, {});
    for (Client& client : stage.players.clients()) client.begin_exchange();
  }
  stage.run_for(2s);
  expect_findings_of(known_issue::kResetBetweenVisits, stage);
}

// Their first packet comes 1 s into the split.
TEST(KnownIssueDeadlines, ASparseClientAcrossASplitIsResetInTime) {
  Steered stage(punctual_plan({1, 1, 1, 1}, /*udp=*/0, 200ms, Kind::kCut));
  stage.place_in(0);
  stage.stay_at(2, {});
  stage.players.connect_newcomers(48, std::nullopt);
  stage.run_for(2s);
  const Incident incident = split_evenly(stage, 4s);
  stage.run_for(1s);
  for (Client& client : stage.players.clients()) client.begin_exchange();
  stage.run_for(3s);
  check_timing(stage.world, incident, incident.at);
  expect_findings_of(known_issue::kSparseClientInASplit, stage);

  // UDP clients that come across, and send every 1.1 s. Stays.ASparseUdpNewcomerIsGivenTimeToBeTakenBack is
  // their twin.
  Steered newcomers(punctual_plan({1, 1, 1, 1}, /*udp=*/1, 1100ms, Kind::kCut));
  newcomers.place_in(0);
  newcomers.stay_at(0, {});
  newcomers.players.connect_newcomers(48);
  newcomers.run_for(2s);
  const Incident split = split_evenly(newcomers, 5s);
  newcomers.run_for(1s);
  newcomers.stay_at(2, 4s);
  check_timing(newcomers.world, split, split.at);
  EXPECT_EQ(newcomers.reset(), 48);
  expect_findings_of(known_issue::kSparseClientInASplit, newcomers);
}

// They try once a second: as the split begins, and then at another site.
TEST(KnownIssueDeadlines, AUdpFlowThatOpensInACutIsAnsweredInTime) {
  Steered stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, 1s, Kind::kCut));
  stage.stay_at(0, {});
  stage.players.connect_newcomers(96);
  const Incident incident = split_evenly(stage, 4s);
  stage.run_for(500ms);
  stage.stay_at(1, 3500ms);
  check_timing(stage.world, incident, stage.world.now());
  expect_findings_of(known_issue::kUnanswerableTry, stage);
}

// The last flows have had their errors, and their hosts beyond the split still hold the tuples. The next
// flows' third tries are just short of a newcomer's stay, and their fourth come after 2.1 s.
TEST(KnownIssueDeadlines, ASparseUdpFlowOnAHeldTupleInASplitIsAnsweredInTime) {
  Steered stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, 600ms, Kind::kCut));
  stage.place_in(0);
  stage.stay_at(2, {});
  const std::vector<Client*> last = stage.players.connect_newcomers(16);
  stage.run_for(2s);
  const Incident incident = split_evenly(stage, 7s);
  stage.run_for(2500ms);
  ASSERT_EQ(stage.reset(), 16);
  stage.world.plan.traffic.retransmit = 1h;
  for (const Client* client : last) stage.players.reconnect(client->connection());
  for (const Duration gap : {600ms, 600ms, 900ms}) {
    stage.run_for(gap);
    for (Client& client : stage.players.clients() | std::views::drop(last.size())) client.begin_exchange();
  }
  stage.run_for(2s);
  check_timing(stage.world, incident, stage.world.now());
  expect_findings_of(known_issue::kSparseFlowOnAHeldTuple, stage);
}

// They send steadily, on tuples that hosts beyond the split still hold. Site 3 could ask site 2 about them.
TEST(KnownIssueDeadlines, AUdpFlowThatMovesWithinItsSideOfASplitIsAnsweredInTime) {
  Steered stage(punctual_plan({1, 1, 1, 1}, /*udp=*/1, 100ms, Kind::kCut));
  stage.place_in(0);
  stage.stay_at(2, {});
  const std::vector<Client*> last = stage.players.connect_newcomers(16);
  stage.run_for(2s);
  const Incident incident = split_evenly(stage, 7s);
  stage.run_for(2500ms);
  ASSERT_EQ(stage.reset(), 16);
  for (const Client* client : last) stage.players.reconnect(client->connection());
  stage.run_for(1100ms);
  stage.stay_at(3, 2s);
  check_timing(stage.world, incident, stage.world.now());
  expect_findings_of(known_issue::kMovedWithinASide, stage);
}

// The quorum that is left needs a site whose table messages lag. The lookup and the bar take two round trips.
TEST(KnownIssueDeadlines, AUdpFlowWhoseFirstTryDiesWithASiteIsAnsweredInTime) {
  Plan plan = punctual_plan({1, 1, 1}, /*udp=*/1, 1s, Kind::kSiteLoss);
  plan.sites = plan_with({1, 1, 1}, 40ms).sites;
  Routed stage(std::move(plan));
  stage.world.findings.collect();
  stage.stay_at(1, {});
  const Time now = stage.world.now();
  stage.darken(1);
  stage.players.connect_newcomers(48);
  stage.run_for(900ms);
  stage.lag(2, Channel::kTable, 3s);
  stage.stay_at(2, 3s);
  check_timing(stage.world, {.at = now, .lag_from = now + 900ms, .lag_until = now + 4s}, stage.world.now());
  expect_findings_of(known_issue::kSecondTryInALag, stage);
}

// Of three sites one dies, and another's only forwarder restarts. The newcomers come ten seconds later.
void judge_newcomers_after_a_death_beside_a_crash(Routed& stage) {
  const Time now = stage.world.now();
  stage.darken(2);
  stage.restart(stage.forwarder(0, 0));
  stage.run_for(7s);
  stage.newcomers_turned_away();
  check_crowd(stage.world,
              {.at = now, .began = now, .over = now, .has_lost_votes = !stage.world.plan.ledgers},
              stage.world.now());
}

TEST(Ledgers, NewcomersAreAcceptedAfterADeathBesideCrashes) {
  Routed stage(punctual_plan({1, 1, 1}, /*udp=*/0.5, 100ms, Kind::kOverlap));
  judge_newcomers_after_a_death_beside_a_crash(stage);
  EXPECT_EQ(stage.newcomers_turned_away(), 0U);
}

TEST(KnownIssueRefusals, NewcomersAreAcceptedAfterADeathBesideLostMachines) {
  Plan plan = punctual_plan({1, 1, 1}, /*udp=*/0.5, 100ms, Kind::kOverlap);
  plan.ledgers = false;
  Routed stage(std::move(plan));
  stage.world.findings.collect();
  judge_newcomers_after_a_death_beside_a_crash(stage);
  expect_findings_of(known_issue::kVotesLost, stage);
}

}  // namespace
}  // namespace ff::lab::sim
