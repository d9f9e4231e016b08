// An ICMP error names only the tuple, so it would also end a UDP flow that opens while it is on its way. The
// questions before it therefore bar the tuple: for a moment, a home grants nothing and a gate admits nothing.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/knowledge.h"
#include "table/pacing.h"

namespace ff {

class Bars {
 public:
  explicit Bars(const Knowledge& node) : node_(node) {}

  // False if there is no room for the question's bar. It must then go unanswered.
  bool heed(const Peer& from, const Flow& flow, uint16_t bar_ms) {
    if (bar_ms == 0) return true;
    if (until_.size() >= kMostBars) return false;
    // A reply from here may gain a trip on the asker's error.
    const Duration length =
        std::min<Duration>(bar_ms * 1ms, kCaseLasts) + patience_for(node_.peers.round_trip(from) / 2);
    Time& until = until_[flow];
    until = std::max(until, node_.now() + length);
    return true;
  }
  bool has(const Flow& flow) const {
    if (until_.empty()) return false;
    const auto found = until_.find(flow);
    return found != until_.end() && node_.now() < found->second;
  }
  void tick() {
    if (!timer_.due(node_.now())) return;
    absl::erase_if(until_, [&](const auto& bar) { return bar.second <= node_.now(); });
    if (until_.empty()) until_.rehash(0);
  }
  void serialize(Archive& archive) { archive(until_); }

 private:
  static constexpr size_t kMostBars = 262144;

  const Knowledge& node_;
  absl::flat_hash_map<Flow, Time> until_;
  Periodic timer_{kLongestBar};
};

}  // namespace ff
