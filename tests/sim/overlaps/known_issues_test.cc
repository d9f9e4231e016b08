// The open bugs that the judges recognise, each in its plainest run. lab/rules/known_issues.h names these
// tests.
#include "lab/rules/known_issues.h"

#include <gtest/gtest.h>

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

// Between two of their packets they are on their hosts' side, where they acknowledge bytes that they had read
// before. So site 2 sees what it would see of clients that stay, which are owed their resets in 2 s.
void visit_cut_off_site_twice(Steered& stage, const std::vector<Process*>& paused_before) {
  stage.place_in(0);
  stage.stay_at(2, {});
  stage.players.connect_newcomers(48, std::nullopt);
  stage.run_for(2s);
  std::vector<Buffer> echoes;
  auto send = std::move(stage.world.send_to_player);
  stage.world.send_to_player = [&](SiteId from, Bytes bytes) {
    echoes.push_back(copy_of(bytes));
    send(from, bytes);
  };
  for (Client& client : stage.players.clients()) client.begin_exchange();
  stage.run_for(500ms);
  stage.world.send_to_player = [&](SiteId from, Bytes bytes) { send(from, bytes); };
  if (!paused_before.empty()) {
    stage.pause(paused_before, 600ms);
    stage.run_for(300ms);
  }
  split_evenly(stage, 5s);
  stage.run_for(300ms);
  for (Client& client : stage.players.clients()) client.begin_exchange();
  stage.run_for(100ms);
  stage.stay_at(0, {});
  for (const Buffer& echo : echoes) send(0, echo);
  stage.run_for(300ms);
  stage.stay_at(2, 800ms);
  stage.stay_at(0, 2s);
}

TEST(KnownIssueResets, AClientThatVisitsACutOffSiteTwiceGoesOn) {
  Steered stage(punctual_plan({1, 1, 1, 1}, /*udp=*/0, 1h, Kind::kCut));
  visit_cut_off_site_twice(stage, {});
  expect_findings_of(known_issue::kResetBetweenVisits, stage);
}

// That site has raised its route again, so the router was bound to move clients.
TEST(Visits, ResetNobodyJustAfterASiteHasReturned) {
  Steered stage(punctual_plan({1, 1, 1, 1}, /*udp=*/0, 1h, Kind::kCut));
  visit_cut_off_site_twice(stage, stage.fleet.processes_of(1));
  EXPECT_EQ(stage.reset(), 0);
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

// The second SYN comes a long way, to a site that finds its table messages held up while the round runs. The
// refusal goes as far.
TEST(SecondSyn, IsAnsweredInTimeAtAFarSiteThatIsHeldUp) {
  const std::vector<size_t> forwarders(6, 1);
  Plan plan = punctual_plan(forwarders, /*udp=*/0, 1s, Kind::kSiteLoss);
  plan.sites = plan_with(forwarders, 119ms).sites;
  Steered stage(std::move(plan));
  stage.stay_at(5, 2s);
  const Time now = stage.world.now();
  stage.darken(5);
  const std::vector<Client*> clients = stage.players.connect_newcomers(200);
  stage.run_for(100ms);
  stage.lag(4, Channel::kTable, 1015ms);
  stage.stay_at(4, 400ms);
  stage.players.connect_newcomers(4);  // Their slow rounds show the lag.
  stage.run_for(3500ms);
  check_timing(stage.world, {.at = now, .lag_from = now + 100ms, .lag_until = now + 4s}, stage.world.now());
  EXPECT_GT(Stage::refused_of(clients), 0U) << "nobody met the lag";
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
