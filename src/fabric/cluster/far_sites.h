// What a host knows of the other sites while its own has no monitor, and its last view grows old: which of
// their monitors hear it, and are heard by a quorum.
#pragma once

#include "fabric/knowledge.h"

namespace ff {

class FarSites {
 public:
  explicit FarSites(const Knowledge& node) : node_(node) {}

  void on_view(SiteId site, const msg::View& view) {
    if (site != node_.self.site && view.touched != 0 && from_wire(view.touched) > node_.now() - kDeadAfter)
      answered_at_[site] = node_.clocks.awake();
  }

  Duration silence(SiteId site) const { return node_.clocks.awake() - answered_at_[site]; }
  bool answers(SiteId site) const { return silence(site) < kSuspectAfter; }
  bool are_a_quorum() const {
    return node_.settings.count_sites([&](SiteId site) { return answers(site); }) >=
           node_.settings.roll().majority();
  }

 private:
  const Knowledge& node_;
  std::array<Time, kMaxSites> answered_at_{};  // On the awake clock.
};

}  // namespace ff
