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

}  // namespace

void note_path(Story& story, Path path, const Record& record, Time now) {
  const Happening* split = split_at(record, now);
  if (split == nullptr || story.server == kNoServer || now > story.ended) return;
  const int server_site = record.server(story.server).site;
  const std::span<Crossing> earlier = crossings_of(story);
  bool was_across = !earlier.empty() && earlier.back().split_at == split->at && earlier.back().left == kNever;
  const bool is_across = split->cuts(path.ingress, server_site) && split->cuts(path.meant_for, server_site);
  // A site cannot tell whether a newcomer was cut off at its last site too.
  if (was_across && (!is_across || path.ingress != story.last_site)) {
    earlier.back().left = now;
    was_across = false;
  }
  if (!is_across) return;
  if (!was_across)
    story.note_crossing({split->at, cut_off_since(split->at, now, path.ingress != story.last_site)});
  Crossing& crossing = crossings_of(story).back();
  if (story.established == kNever || crossing.due != kNever) return;
  crossing.since = std::max(crossing.since, story.established);
  const Time noticeable = split->at + record.one_way(server_site, path.ingress);
  crossing.due =
      reset_due(noticeable, crossing.since, now, story.is_udp, crossing.first_seen).value_or(kNever);
}

std::optional<Time> overstayed_since(const Story& story, const Record& record) {
  for (const Crossing& crossing : crossings_of(story)) {
    if (crossing.due >= std::min(story.ended, crossing.left)) continue;
    const Happening* split = split_at(record, crossing.due);
    if (split != nullptr && split->at == crossing.split_at) return crossing.due - kMostAnswerTime;
  }
  return std::nullopt;
}

}  // namespace ff::lab
