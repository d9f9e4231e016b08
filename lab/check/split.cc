#include "lab/check/split.h"

#include <algorithm>
#include <span>

#include "lab/check/excuses.h"

namespace ff::lab {
namespace {

const Happening* split_at(const Record& record, Time now) {
  const auto found = std::ranges::find_if(record.faults(), [&](const Happening& fault) {
    return fault.in_force(now) && record.is_even_split(fault);
  });
  return found == record.faults().end() ? nullptr : &*found;
}

std::span<Crossing> crossings_of(const Story& story) {
  return story.trouble ? std::span(story.trouble->crossings) : std::span<Crossing>{};
}

// When the outage began that keeps the path from the server now. In an even split the fabric answers for the
// players that its own routes send across.
std::optional<Time> outage_on(Path path, ServerId server, const Record& record, Time now) {
  const Happening* split = split_at(record, now);
  if (split == nullptr)
    return record.is_silent(path.ingress, now) ? std::nullopt
                                               : record.no_way_since(path.ingress, server, now);
  const int site = record.server(server).site;
  const bool is_across = split->cuts(path.ingress, site) && split->cuts(path.meant_for, site);
  return is_across ? std::optional(split->at) : std::nullopt;
}

bool waits_at(Time due, const Crossing& crossing, const Story& story, const Record& record) {
  if (due >= std::min(story.ended, crossing.left)) return false;
  // Other outages give the router cause to move a client, which only its next packet would show.
  const bool has_stayed = crossing.is_even_split || crossing.last_seen > due ||
                          (crossing.left == kNever && story.ending == Ending::kReset);
  return has_stayed &&
         outage_on({crossing.site, crossing.site}, story.server, record, due) == crossing.outage_at;
}

}  // namespace

void note_path(Story& story, Path path, const Record& record, Time now,
               std::optional<uint32_t> unmarked_ack) {
  if (story.server == kNoServer || now > story.ended) return;
  const std::optional<Time> outage = outage_on(path, story.server, record, now);
  const std::span<Crossing> earlier = crossings_of(story);
  bool was_across = !earlier.empty() && earlier.back().left == kNever;
  // A site cannot tell whether a newcomer was cut off at its last site too.
  if (was_across && (outage != earlier.back().outage_at || path.ingress != earlier.back().site)) {
    earlier.back().left = now;
    was_across = false;
  }
  if (!outage) return;
  if (!was_across) {
    story.note_crossing({.outage_at = *outage,
                         .since = cut_off_since(*outage, now, path.ingress != story.last_site),
                         .site = static_cast<uint8_t>(path.ingress),
                         .is_even_split = split_at(record, now) != nullptr});
  }
  Crossing& crossing = crossings_of(story).back();
  crossing.last_seen = now;
  if (story.established == kNever) return;
  crossing.since = std::max({crossing.since, story.established, *outage + record.grace()});
  const Time noticeable =
      *outage + record.grace() + record.one_way(record.server(story.server).site, path.ingress);
  if (!story.is_udp) return crossing.due.note_segment(noticeable, crossing.since, now, unmarked_ack);
  if (record.is_lost_to_most(story.server, path.ingress, now))
    crossing.due.note_datagram(noticeable, crossing.since, now);
}

std::optional<Overstay> overstay_of(const Story& story, const Record& record) {
  std::optional<Overstay> known;
  for (const Crossing& crossing : crossings_of(story)) {
    if (waits_at(crossing.due.at_the_latest, crossing, story, record))
      return Overstay{crossing.due.at_the_latest - kMostAnswerTime};
    if (waits_at(crossing.due.promised, crossing, story, record))
      known = {crossing.due.promised - kMostAnswerTime, known_issue::kSparseClientInASplit};
  }
  return known;
}

}  // namespace ff::lab
