// Everything that the report is made from, as counts and histograms that can be added together.
#pragma once

#include <array>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "lab/check/histogram.h"
#include "lab/check/series.h"
#include "lab/check/story.h"

namespace ff::lab {

enum class Count : uint8_t {
  // The violations come first.
  kBroken,
  kLate,
  kMisrouted,
  kBlackholed,
  kUnanswered,
  kDoubled,

  // Every missed deadline, excused or not.
  kMissedDelay,
  kMissedReset,
  kMissedAnswer,

  kOpened,
  kRefused,
  kRefusedCalm,
  kRefusedOnDeadTuple,  // In a calm, but the tuple's last server is dead.
  kRefusedNeedlessly,   // Of those two, the ones that neither a full table nor a dead UDP server explains.
  kMoved,
  kMovedSurvived,
  kSurvived,
  kReset,
  kYoungLost,
  kLeftHanging,
  kLateFins,        // Of the late connections, those in which only a FIN was late.
  kWaitedOutSplit,  // New UDP flows that had no answer in time, but were owed none yet.

  // Over the timed part.
  kPacketsOffered,
  kBytesOffered,
  kPacketsDelivered,
  kArrivals,
  kFloodPackets,

  kLabDrops,  // Datagrams that the lab's own sockets had no room for.
};
inline constexpr size_t kViolations = 6;
inline constexpr size_t kCounts = static_cast<size_t>(Count::kLabDrops) + 1;
inline constexpr size_t kExamplesOfEach = 4;
inline constexpr Duration kCensusInterval = 100ms;

struct Figures {
  std::array<uint64_t, kCounts> counts{};
  std::array<uint64_t, kReasons> excused{};
  std::vector<uint64_t> known;  // Connections, for each of the scenario's known issues that one has met.
  Histogram added_delay;
  Histogram fabric_delay;
  Histogram bystander_delay;
  Histogram reset;
  Histogram setup;
  Histogram round_trip;
  Histogram lab_lateness;        // How far behind a worker was, for each millisecond of the run.
  std::vector<uint64_t> census;  // Open connections, every kCensusInterval from time 0.
  Series series;
  std::array<std::vector<std::string>, kViolations + 1> examples;  // The last are needless refusals.

  uint64_t& operator[](Count count) { return counts[static_cast<size_t>(count)]; }
  uint64_t operator[](Count count) const { return counts[static_cast<size_t>(count)]; }

  void merge(const Figures& other);
  uint64_t violations() const;
  // Why the run says nothing about the product, or an empty string.
  std::string void_reason() const;
  nlohmann::ordered_json to_json(Duration timed_part) const;
};

std::string_view name_of_violation(Count count);

}  // namespace ff::lab
