#include "lab/check/resets.h"

#include <algorithm>
#include <utility>

#include "lab/check/excuses.h"
#include "lab/check/split.h"

namespace ff::lab {
namespace {

constexpr Duration kLongOutage = 1s + 1us;
// A move this long after the last obstacle cannot bear on a reset, so it is not kept.
constexpr Duration kMemory = 2 * kMostAnswerTime;
constexpr Duration kLookBack = 20s;  // Bounds the work in a long drill.

// The last stay has no end: an outage that is planned to go on counts in full.
Journey journey_of(const Story& story, const Record& record) {
  Journey journey{
      .without_path = record.without_path(story.server, std::max(story.established, story.ended - kLookBack)),
      .longest_trip = record.longest_one_way()};
  Time since = story.established;
  for (const Departure& departure : story.trouble ? story.trouble->departures : std::vector<Departure>{}) {
    journey.stays.push_back({departure.site, {std::exchange(since, departure.at), departure.at}});
  }
  journey.stays.push_back({story.last_site, {since, kNever}});
  return journey;
}

// In an even split the fabric answers for the players that its own routes send across.
bool stayed_on_its_side(const Story& story, const Record& record) {
  return std::ranges::any_of(record.faults(), [&](const Happening& split) {
    const bool is_recent = split.at <= story.ended && story.ended - kMostAnswerTime <= split.end;
    if (!is_recent || !record.is_even_split(split) || has_crossed(story, split)) return false;
    // A client that never moved was cut off throughout, though it may have sent nothing until the end.
    const bool sat_through = !story.moved && story.established <= split.at && story.ended >= split.end;
    const Server& server = record.server(story.server);
    const auto stalls_it = [&](const Happening& fault) { return fault.is_long() && fault.stalls(server); };
    return !sat_through && std::ranges::none_of(record.faults(), stalls_it);
  });
}

}  // namespace

void note_move(Story& story, uint8_t site, const Record& record, Time now) {
  const bool moves = site != story.last_site && story.established != kNever && now <= story.ended;
  if (moves && record.has_obstacles(now - kMemory)) story.note_departure({story.last_site, now});
}

std::optional<Time> outage_behind_reset(const Story& story, const Record& record) {
  if (story.server == kNoServer || stayed_on_its_side(story, record)) return std::nullopt;
  const Journey journey = journey_of(story, record);
  if (!ground_for_reset(journey, {story.established, kLongOutage}, story.ended)) return std::nullopt;
  Time began = story.established;
  for (const Stay& stay : journey.stays) {
    for (const Span& outage : journey.without_path[stay.site]) {
      if (outage.from <= story.ended) began = std::max(began, outage.from);
    }
  }
  return began;
}

}  // namespace ff::lab
