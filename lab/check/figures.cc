#include "lab/check/figures.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <numeric>

namespace ff::lab {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kSustainedLateness = 100ms;
constexpr double kSustainedShare = 0.95;
constexpr uint64_t kPacketsForEachDrop = 1000;

void add_each(std::vector<uint64_t>& sums, const std::vector<uint64_t>& more) {
  sums.resize(std::max(sums.size(), more.size()));
  for (size_t i = 0; i < more.size(); ++i) sums[i] += more[i];
}

Json spread(const Histogram& histogram) {
  return {{"p50", to_ms(histogram.quantile(0.5))},  {"p90", to_ms(histogram.quantile(0.9))},
          {"p99", to_ms(histogram.quantile(0.99))}, {"p999", to_ms(histogram.quantile(0.999))},
          {"max", to_ms(histogram.max())},          {"count", histogram.count()}};
}

Json connections(const Figures& figures) {
  return {{"peak", figures.census.empty() ? 0 : std::ranges::max(figures.census)},
          {"opened", figures[Count::kOpened]},
          {"refused", figures[Count::kRefused]},
          {"refused_calm", figures[Count::kRefusedCalm]},
          {"refused_dead_tuple", figures[Count::kRefusedOnDeadTuple]},
          {"refused_needlessly", figures[Count::kRefusedNeedlessly]},
          {"moved", figures[Count::kMoved]},
          {"moved_survived", figures[Count::kMovedSurvived]},
          {"survived", figures[Count::kSurvived]},
          {"reset", figures[Count::kReset]},
          {"young_lost", figures[Count::kYoungLost]},
          {"left_hanging", figures[Count::kLeftHanging]},
          {"late_fins", figures[Count::kLateFins]},
          {"waited_out_split", figures[Count::kWaitedOutSplit]}};
}

Json load(const Figures& figures, Duration timed_part) {
  const double seconds = std::max(to_ms(timed_part), 1.0) / 1000;
  const auto rate = [&](Count count) { return static_cast<double>(figures[count]) / seconds; };
  return {{"offered_pps", rate(Count::kPacketsOffered)},
          {"delivered_pps", rate(Count::kPacketsDelivered)},
          {"new_per_s", rate(Count::kArrivals)},
          {"gbit_per_s", rate(Count::kBytesOffered) * 8 / 1e9},
          {"flood_pps", rate(Count::kFloodPackets)}};
}

}  // namespace

std::string_view name_of_violation(Count count) {
  constexpr std::array kNames{"broken", "late", "misrouted", "blackholed", "unanswered", "doubled"};
  return kNames.at(static_cast<size_t>(count));
}

void Figures::merge(const Figures& other) {
  for (size_t i = 0; i < kCounts; ++i) counts[i] += other.counts[i];
  for (size_t i = 0; i < kReasons; ++i) excused[i] += other.excused[i];
  for (const auto histogram :
       {&Figures::added_delay, &Figures::fabric_delay, &Figures::bystander_delay, &Figures::round_trip,
        &Figures::reset, &Figures::setup, &Figures::lab_lateness}) {
    (this->*histogram).merge(other.*histogram);
  }
  series.merge(other.series);
  add_each(census, other.census);
  add_each(known, other.known);
  for (size_t i = 0; i < examples.size(); ++i) {
    for (const std::string& example : other.examples[i]) {
      if (examples[i].size() < kExamplesOfEach) examples[i].push_back(example);
    }
  }
}

uint64_t Figures::violations() const {
  return std::accumulate(counts.begin(), counts.begin() + kViolations, uint64_t{0});
}

std::string Figures::void_reason() const {
  // No slowness of the lab can hand a packet to a second server, or to one twice.
  if ((*this)[Count::kMisrouted] > 0 || (*this)[Count::kDoubled] > 0) return "";
  const uint64_t drops = (*this)[Count::kLabDrops];
  if (lab_lateness.quantile(kSustainedShare) > kSustainedLateness) {
    return fmt::format("the load tools ran over {:.0f} ms behind for more than {:.0f}% of the time",
                       to_ms(kSustainedLateness), 100 * (1 - kSustainedShare));
  }
  if (drops * kPacketsForEachDrop > (*this)[Count::kPacketsOffered]) {
    return fmt::format("the load tools' own sockets dropped {} datagrams", drops);
  }
  return "";
}

Json Figures::to_json(Duration timed_part) const {
  Json report;
  for (size_t i = 0; i < kViolations; ++i) {
    report["violations"][std::string(name_of_violation(static_cast<Count>(i)))] = counts[i];
  }
  for (size_t i = 0; i < kReasons; ++i) {
    report["excused"][std::string(name_of(static_cast<Reason>(i)))] = excused[i];
  }
  report["missed"] = {{"delay", (*this)[Count::kMissedDelay]},
                      {"reset", (*this)[Count::kMissedReset]},
                      {"answer", (*this)[Count::kMissedAnswer]}};
  report["connections"] = connections(*this);
  report["added_delay_ms"] = spread(added_delay);
  report["fabric_delay_ms"] = spread(fabric_delay);
  report["round_trip_ms"] = spread(round_trip);
  report["bystander_delay_ms"] = spread(bystander_delay);
  report["reset_ms"] = spread(reset);
  report["setup_ms"] = spread(setup);
  report["load"] = load(*this, timed_part);
  report["lab"] = {{"lateness_ms", spread(lab_lateness)}, {"socket_drops", (*this)[Count::kLabDrops]}};
  return report;
}

}  // namespace ff::lab
