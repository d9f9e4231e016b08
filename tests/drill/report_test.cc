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

TEST(Report, AStrayBreaksIt) {
  Measurements measurements;
  measurements.agents.counters["dropped_packets.stray"] = 1;
  EXPECT_EQ(report_of("", {blank_figures()}, measurements)["verdict"], "broken");
}

TEST(Report, ANeedlessRefusalBreaksItUnlessAForwarderWasOverloaded) {
  Outcome outcome{blank_figures()};
  outcome.figures["connections"]["refused_needlessly"] = 5;
  Measurements measurements;
  measurements.forwarders.counters["refused_connections.busy"] = 4;
  EXPECT_EQ(report_of("", outcome, measurements)["verdict"], "broken");
  measurements.forwarders.counters["refused_connections.busy"] = 5;
  EXPECT_EQ(report_of("", outcome, measurements)["verdict"], "held");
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
