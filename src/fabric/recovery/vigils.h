// Rule 9. A rebuild with no deposit and no ledger cannot know a stopped host's UDP tuples, and nothing tells
// their datagrams from a new flow's. But a client that is still there sends within kRetirementWait. So the
// home listens for that long, and takes each tuple that it hears for the stopped host's.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/node.h"

namespace ff {

class Vigils {
 public:
  explicit Vigils(const Node& node) : node_(node) {}

  // Called each second in which the home listens. A short gap is no worse than a lost packet, so the vigil
  // outlasts the restarts of the shard's other homes.
  void keep(ShardId shard) {
    if (!node_.peers.has_quorum()) return;
    const Time now = node_.clocks.awake();
    Vigil& vigil = vigils_.try_emplace(shard, Vigil{now, node_.now()}).first->second;
    if (node_.now() - std::exchange(vigil.kept_at, node_.now()) >= kLinger) vigil.since = now;
  }
  bool is_over(ShardId shard) const {
    const auto found = vigils_.find(shard);
    return found != vigils_.end() && node_.now() - found->second.kept_at < kLinger &&
           node_.clocks.awake() - found->second.since >= kRetirementWait;
  }
  // The votes that it has presumed may be gone.
  void abandon(ShardId shard) { vigils_.erase(shard); }

  void serialize(Archive& archive) { archive(vigils_); }

 private:
  struct Vigil {
    Time since;    // On the awake clock.
    Time kept_at;  // On the real one.
  };

  const Node& node_;
  absl::flat_hash_map<ShardId, Vigil> vigils_;
};

}  // namespace ff
