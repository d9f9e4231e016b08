#include "lab/check/resets.h"

#include <algorithm>
#include <utility>

#include "lab/check/excuses.h"

namespace ff::lab {
namespace {

constexpr Duration kLongOutage = 1s + 1us;
// A move this long after the last obstacle does not matter.
constexpr Duration kMemory = 2 * kMostAnswerTime;
constexpr Duration kLookBack = 20s;  // Bounds the work in a long drill.

// The last stay has no end, since a client is followed for a second after its reset.
Journey journey_of(const Story& story, const Record& record) {
  Journey journey{.without_path = record.without_path(story.server, story.ended - kLookBack - record.grace()),
                  .longest_trip = record.longest_one_way(),
                  .is_udp = story.is_udp};
  Time since = story.established;
  for (const Departure& departure : story.trouble ? story.trouble->departures : std::vector<Departure>{}) {
    journey.stays.push_back({departure.site, {std::exchange(since, departure.at), departure.at}});
  }
  journey.stays.push_back({story.counts_at, {since, kNever}});
  return journey;
}

// With no majority no site is better than another, so the fabric answers for players that its own routes send
// across an even split. They count as where they were meant to be.
int site_that_counts(Path path, const Record& record, Time now) {
  const auto is_crossed = [&](const Happening& fault) {
    if (!fault.halves(record.rolls(fault.at).back()) || !fault.in_force(now) ||
        !fault.cuts(path.ingress, path.meant_for))
      return false;
    // A half that has lost a site is a minority, and right to send its players away.
    for (int site = 0; site < record.sites(); ++site) {
      if (!fault.cuts(path.meant_for, site) && record.is_silent(site, now)) return false;
    }
    return true;
  };
  const bool is_diverted = path.ingress != path.meant_for && std::ranges::any_of(record.faults(), is_crossed);
  return is_diverted ? path.meant_for : path.ingress;
}

// In a split in three most sites have lost the host, but they cannot agree on that. Two faults never end at
// quite the same moment, so one look that finds a majority is not enough.
bool was_out_of_a_majoritys_reach(const Story& story, const Record& record) {
  constexpr Duration kBetweenLooks = 100ms;
  int found = 0;
  for (Time at = story.ended; found < 2 && at >= story.ended - kMostAnswerTime - 2 * kBetweenLooks;
       at -= kBetweenLooks) {
    if (record.outage(story.server, at) != nullptr) return true;  // Its own site may judge that.
    bool is_lost = false;
    for (int site = 0; site < record.sites() && !is_lost; ++site)
      is_lost = record.is_lost_to_most(story.server, site, at);
    found += is_lost ? 1 : 0;
  }
  return found == 2;
}

}  // namespace

void note_move(Story& story, Path path, const Record& record, Time now) {
  const auto site = static_cast<uint8_t>(site_that_counts(path, record, now));
  if (site == story.counts_at) return;
  const Departure departure{std::exchange(story.counts_at, site), now};
  if (story.established != kNever && record.has_obstacles(now - kMemory)) story.note_departure(departure);
}

ResetCause cause_of_reset(const Story& story, const Record& record) {
  if (story.server == kNoServer) return {};
  Journey journey = journey_of(story, record);
  journey.rolls = record.rolls(story.ended);
  Time began = story.established;
  for (const Stay& stay : journey.stays) {
    for (const Span& outage : journey.without_path[stay.site]) {
      if (outage.from <= story.ended) began = std::max(began, outage.from);
    }
  }
  if (story.is_udp && !was_out_of_a_majoritys_reach(story, record)) return {std::nullopt, began};
  return {ground_for_reset(journey, {story.established, kLongOutage, {}, record.grace()}, story.ended),
          began};
}

}  // namespace ff::lab
