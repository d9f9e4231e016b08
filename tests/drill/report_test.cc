// How figures become a verdict.
#include "lab/drill/report.h"

#include <gmock/gmock.h>

#include "lab/scenario/reader.h"

namespace ff::lab {
namespace {

using testing::HasSubstr;

nlohmann::ordered_json report_of(const std::string& expect, const Outcome& outcome,
                                 const Measurements& measurements = {}) {
  return make_report(parse_scenario("[expect]\n" + expect, "test"), outcome, measurements);
}

TEST(Report, AViolationBreaksIt) {
  EXPECT_EQ(report_of("", {blank_figures()})["verdict"], "held");
  EXPECT_EQ(report_of("", {blank_figures(), 1})["verdict"], "broken");
}

Outcome late_behind_a_slow_router() {
  Outcome outcome{blank_figures()};
  outcome.figures["missed"]["delay"] = 24;
  outcome.figures["excused"]["router_convergence"] = 24;
  return outcome;
}

TEST(Report, TheVerdictsLineNamesWhatWasExcused) {
  EXPECT_THAT(summarize(report_of("", {blank_figures()})), testing::EndsWith("verdict: held\n"));
  EXPECT_THAT(
      summarize(report_of("", late_behind_a_slow_router())),
      testing::EndsWith("verdict: excused; a perfect fabric would have missed these 24 deadlines too\n"));
  EXPECT_EQ(report_of("missed = { max = 0 }", late_behind_a_slow_router())["verdict"], "broken");
}

TEST(Report, ARunWithAnExcusedMissIsNotHeld) {
  Outcome outcome = late_behind_a_slow_router();
  EXPECT_EQ(report_of("", outcome)["verdict"], "excused");
  EXPECT_EQ(report_of("excused = { min = 1 }", outcome)["verdict"], "excused");
  EXPECT_EQ(report_of("excused = { min = 1 }", {blank_figures()})["verdict"], "broken");
  outcome.violations = 1;
  EXPECT_EQ(report_of("", outcome)["verdict"], "broken");
}

TEST(Report, AStrayBreaksIt) {
  Measurements measurements;
  measurements.agents.counters["dropped_packets.stray"] = 1;
  EXPECT_EQ(report_of("", {blank_figures()}, measurements)["verdict"], "broken");
}

TEST(Report, ANeedlessRefusalBreaksItUnlessAForwarderWasOverloaded) {
  Outcome outcome{blank_figures()};
  outcome.figures["connections"]["refused_needlessly"] = 5;
  Measurements measurements;
  measurements.forwarders.counters["refused_connections.busy"] = 5;
  measurements.refusals_in_overload = 4;
  EXPECT_EQ(report_of("", outcome, measurements)["verdict"], "broken");
  measurements.refusals_in_overload = 5;
  EXPECT_EQ(report_of("", outcome, measurements)["verdict"], "held");
}

TEST(Report, AKnownIssueBreaksItAndHidesNothingElse) {
  const auto is_only_known = [](uint64_t violations, uint64_t known, const std::string& expect = "",
                                const Measurements& measurements = {}) {
    Outcome outcome{blank_figures(), violations};
    outcome.tally.figures.known = {known};
    const auto report =
        report_of(expect + "\n[[known_issue]]\ntest = 'A.B'\nmin = 2\nmax = 3", outcome, measurements);
    EXPECT_EQ(report["verdict"], violations > 0 ? "broken" : "held");
    return report["only_known_issues"] == true;
  };
  EXPECT_TRUE(is_only_known(2, 2));
  EXPECT_TRUE(is_only_known(3, 3));
  EXPECT_FALSE(is_only_known(0, 0));
  EXPECT_FALSE(is_only_known(4, 4));
  EXPECT_FALSE(is_only_known(3, 2));
  EXPECT_FALSE(is_only_known(2, 2, "left.votes = { min = 1 }"));
  Measurements stray;
  stray.agents.counters["dropped_packets.stray"] = 1;
  EXPECT_FALSE(is_only_known(2, 2, "", stray));
}

TEST(Report, KnownRefusalsCoverNeitherOthersNorViolations) {
  const auto is_only_known = [](uint64_t violations, uint64_t refusals) {
    Outcome outcome{blank_figures(), violations};
    outcome.figures["connections"]["refused_needlessly"] = refusals;
    outcome.tally.figures.known = {2};
    return report_of("[[known_issue]]\ntest = 'A.B'\nsymptom = 'refused'\nmax = 3",
                     outcome)["only_known_issues"] == true;
  };
  EXPECT_TRUE(is_only_known(0, 2));
  EXPECT_FALSE(is_only_known(0, 3));
  EXPECT_FALSE(is_only_known(2, 2));
}

TEST(Report, BoundsAreInclusive) {
  Measurements measurements;
  measurements.votes_left = 3;
  const auto judge = [&](const std::string& bounds) {
    return report_of("left.votes = " + bounds, {blank_figures()}, measurements);
  };
  EXPECT_EQ(judge("{ min = 3, max = 3 }")["verdict"], "held");
  EXPECT_EQ(judge("{ min = 4 }")["verdict"], "broken");
  EXPECT_EQ(judge("{ max = 2 }")["verdict"], "broken");
  EXPECT_THAT(summarize(judge("{ max = 2 }")), HasSubstr("left.votes is 3, but its max is 2"));
}

TEST(Report, ExcusedStandsForItsSum) {
  Outcome outcome{blank_figures()};
  outcome.figures["excused"] = {{"one", 2}, {"other", 3}};
  EXPECT_EQ(report_of("excused = { max = 0 }", outcome)["expectations"][0]["value"], 5);
}

TEST(Report, OneStallOfTheRelayVoidsARunWithAMiss) {
  const auto verdict = [](Duration stall, uint64_t violations, std::vector<Gap> standstills = {}) {
    Measurements measurements;
    measurements.relay.note_late(1ms, 1'000'000);
    measurements.relay.note_late(stall);
    measurements.standstills = std::move(standstills);
    return report_of("", {blank_figures(), violations}, measurements)["verdict"];
  };
  EXPECT_EQ(verdict(480ms, 1), "void");
  EXPECT_EQ(verdict(100ms, 1), "broken");
  EXPECT_EQ(verdict(480ms, 1, {{1s, 1450ms}}), "broken");
  EXPECT_EQ(verdict(480ms, 0), "held");
}

TEST(Report, ALabThatFellBehindVoidsIt) {
  EXPECT_EQ(report_of("", {blank_figures(), 0, "too slow"})["verdict"], "void");
  Measurements overflowed;
  overflowed.relay.datagrams[0] = 1000;
  overflowed.relay.overflowed = 2;
  EXPECT_EQ(report_of("", {blank_figures()}, overflowed)["verdict"], "void");
  Measurements late;
  late.relay.late.front() = 95;
  late.relay.late.back() = 5;
  EXPECT_EQ(report_of("", {blank_figures()}, late)["verdict"], "void");
}

}  // namespace
}  // namespace ff::lab
