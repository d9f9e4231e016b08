#include "fabric/connection/overdue_sites.h"

namespace ff {
namespace {

constexpr Duration kResolution = 5ms;
// A site that is not suspect by then is only slow, and should be chosen here as it is elsewhere.
constexpr Duration kSuspectedWithin = kSuspectAfter + 2 * kBeat;
// What an answer may gain on the usual round trip, beside an eighth of it.
constexpr Duration kEarlyBy = 10ms;

}  // namespace

void OverdueSites::on_proposed(SiteSet voters) {
  const Time now = node_.clocks.awake();
  if (proposed_.empty() || now - proposed_.back().at >= kResolution) {
    proposed_.push_back({now, {}});
    while (now - proposed_.front().at > kDeadline) proposed_.pop_front();
  }
  proposed_.back().to = proposed_.back().to | voters;
}

// Nothing has come since the answer was due to the site's latest proposal that has had its time.
bool OverdueSites::overdue(SiteId site) const {
  const Duration round_trip = node_.peers.site(site).round_trip;
  const Time had_its_time = node_.clocks.awake() - patience_for(round_trip);
  if (answered_at_[site] >= had_its_time + round_trip) return false;
  const std::reverse_iterator due(std::ranges::upper_bound(proposed_, had_its_time, {}, &Proposals::at));
  const auto latest =
      std::find_if(due, proposed_.rend(), [&](const Proposals& some) { return some.to.has(site); });
  if (latest == proposed_.rend()) return false;
  return answered_at_[site] < latest->at + round_trip - round_trip / 8 - kEarlyBy;
}

bool OverdueSites::missing(SiteId site) const {
  if (!overdue(site) || node_.clocks.awake() - answered_at_[site] > kSuspectedWithin) return false;
  return node_.settings.count_sites([&](SiteId other) { return !overdue(other); }) >=
         node_.settings.roll().majority();
}

}  // namespace ff
