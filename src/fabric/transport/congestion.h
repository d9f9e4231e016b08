// A full queue in front of a node loses datagrams on all of its paths. Each path's checks would add to that
// queue, and together they would keep it full for good. No detour avoids it. So after a loss, Congestion
// compares the node's paths, to tell that case from a fault of some of them. See journal/congested-nodes.md.
#pragma once

#include "fabric/peers/peers.h"

namespace ff {

// Its times are on the awake clock.
class Congestion {
 public:
  Congestion(const Peers& peers, SiteId own_site) : peers_(peers), own_site_(own_site) {}

  // On any path, in either direction.
  void note_loss(Time now) {
    if (now - sampled_at_ >= kShortestSample) take_sample(now);
  }
  bool lasts(Time now) const { return now < lasts_until_; }
  bool was_recent(Time now) const { return now < recent_until_; }

 private:
  static constexpr Duration kShortestSample = 4 * kBeat;

  void take_sample(Time now);

  const Peers& peers_;
  SiteId own_site_;
  Time sampled_at_{};
  Time lasts_until_{};
  Time recent_until_{};
  bool was_bad_ = false;
};

}  // namespace ff
