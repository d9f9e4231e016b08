// Tells which sites have stopped answering this forwarder's proposals. That shows about a round trip after a
// site fails, long before it is suspect, and a tuple that is given to a host there meanwhile must be refused.
// It only steers new tuples, so a mistake breaks no promise.
#pragma once

#include <deque>

#include "fabric/knowledge.h"

namespace ff {

class OverdueSites {
 public:
  explicit OverdueSites(const Knowledge& node) : node_(node) {}

  void on_proposed(SiteSet voters);
  void on_answer(SiteId site) { answered_at_[site] = node_.clocks.awake(); }
  // False if too few sites answer for a quorum, since the fault is then more likely our own.
  bool missing(SiteId site) const;

 private:
  struct Proposals {
    Time at;
    SiteSet to;
  };

  bool overdue(SiteId site) const;

  const Knowledge& node_;
  std::deque<Proposals> proposed_;  // These times are on the awake clock.
  std::array<Time, kMaxSites> answered_at_{};
};

}  // namespace ff
