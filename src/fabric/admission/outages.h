// A SYN may be its client's second if a failure has lost the first. But a forwarder that stalls for a moment
// loses none: it finds them in its socket, and answers them itself. In a large site some forwarder has nearly
// always just stalled. So only these count as outages: a site's silence, and trouble in our own site that
// outlasts a packet's deadline.
#pragma once

#include <absl/container/btree_map.h>

#include "fabric/knowledge.h"

namespace ff {

class Outages {
 public:
  explicit Outages(const Knowledge& node) : node_(node) {}

  // When the latest began, on the awake clock. It may be known only once it has lasted.
  Time latest() const { return latest_; }
  void tick();

 private:
  void note_new_troubles();

  const Knowledge& node_;
  absl::btree_map<NodeId, Time> troubled_since_;  // This site's forwarders.
  uint64_t failures_seen_ = 0;
  Time ticked_at_ = node_.now();
  Time had_views_at_ = node_.clocks.awake();
  Time latest_{};
};

}  // namespace ff
