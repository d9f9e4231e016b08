#include "fabric/transport/congestion.h"

namespace ff {
namespace {

constexpr Duration kLongestCongestionSample = 1s;
constexpr Duration kCongestionRememberedFor = 2s;
constexpr Duration kCongestionIsRecentFor = 5s;
constexpr uint64_t kCongestedAbovePercent = 5;
// With fewer, the fault may be theirs, and their checks are few too.
constexpr size_t kFewestCongestedPaths = 5;
constexpr size_t kFewestCongestedPathsInSite = 2;

// The paths that a sample has seen in use, in one direction.
class PathCensus {
 public:
  void add(PathTotals before, PathTotals after, bool is_in_site) {
    // The totals of a peer's new process do not continue the old ones.
    if (after.sent <= before.sent || after.lost < before.lost) return;
    const bool is_lossy =
        100 * (after.lost - before.lost) > kCongestedAbovePercent * (after.sent - before.sent);
    all_.add(is_lossy);
    if (is_in_site) in_site_.add(is_lossy);
  }
  // If the paths inside the site are sound, the links between sites are at fault, and can be gone round.
  bool shows_congestion() const {
    return all_.has_many(kFewestCongestedPaths) && in_site_.has_many(kFewestCongestedPathsInSite);
  }

 private:
  struct Count {
    size_t used = 0;
    size_t lossy = 0;

    void add(bool is_lossy) {
      ++used;
      lossy += is_lossy ? 1 : 0;
    }
    // Most paths are so thin that they lose nothing in one sample, even behind a full queue.
    bool has_many(size_t fewest) const { return lossy >= fewest && 3 * lossy >= used; }
  };

  Count all_;
  Count in_site_;
};

}  // namespace

void Congestion::take_sample(Time now) {
  PathCensus inward;
  PathCensus outward;
  peers_.each([&](Peer& peer) {
    const PathTotals from = peer.intake.at_face_value();
    PathTotals to{.lost = peer.losses.reported_missing()};
    for (const Peer::Link& link : peer.links) to.sent += link.sent;
    if (peer.info.site == own_site_)
      to.sent -= peer.links[static_cast<size_t>(Channel::kTable)].sent;  // Parcels.
    inward.add(std::exchange(peer.sampled_from, from), from, peer.info.site == own_site_);
    outward.add(std::exchange(peer.sampled_to, to), to, peer.info.site == own_site_);
  });
  const bool is_short = now - std::exchange(sampled_at_, now) <= kLongestCongestionSample;
  const bool is_bad = is_short && (inward.shows_congestion() || outward.shows_congestion());
  // One bad sample may be the gaps that a short outage has left.
  if (is_bad && (was_bad_ || was_recent(now))) {
    lasts_until_ = now + kCongestionRememberedFor;
    recent_until_ = now + kCongestionIsRecentFor;
  }
  was_bad_ = is_bad;
}

}  // namespace ff
