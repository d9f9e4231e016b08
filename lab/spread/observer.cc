#include "lab/spread/observer.h"

#include "lab/fleet/hosts.h"

namespace ff::lab {
namespace {

// A site's machines speak every few milliseconds. The router cannot react sooner than this.
constexpr Duration kSilence = 150ms;

}  // namespace

std::vector<Sighting> awaited_sightings(const std::vector<Event>& timeline) {
  std::vector<Sighting> awaited;
  for (const Event& event : timeline) {
    if (!comes_from_outside(event.action)) continue;
    awaited.push_back({event});
    if (event.for_ms) awaited.push_back({event, true});
  }
  return awaited;
}

void Observer::hear(int site, const LastHeard& theirs, Time now) {
  alive_.at(site) = now;
  std::ranges::transform(heard_by_.at(site), theirs, heard_by_.at(site).begin(), std::ranges::max);
}

const std::vector<Time>& Observer::look(Time zero, Time now) {
  if (zero == kNever || seen_.size() == awaited_.size()) return seen_;
  const Sighting& next = awaited_[seen_.size()];
  if (now < zero + from_ms(next.event.at_ms)) return seen_;
  if (const std::optional<Time> at = see(next, now)) seen_.push_back(*at);
  return seen_;
}

// A cut begins with its first link, and ends with its last.
std::optional<Time> Observer::see(const Sighting& sighting, Time now) {
  if (sighting.event.action == Action::kSiteDown) {
    if (now - alive_.at(sighting.event.site) < kSilence) return std::nullopt;
    is_dark_.at(sighting.event.site) = true;
    return alive_.at(sighting.event.site);
  }
  const Happening cut{sighting.event};
  Time first = now;
  for (int from = 0; from < sites_; ++from) {
    for (int to = 0; to < sites_; ++to) {
      if (is_dark(from) || is_dark(to) || !cut.cuts(from, to)) continue;
      const Time heard = heard_by_.at(to).at(from);
      if ((alive_.at(to) - heard > kSilence) == sighting.is_end) return std::nullopt;
      first = std::min(first, heard);
    }
  }
  return sighting.is_end ? now : first;
}

}  // namespace ff::lab
