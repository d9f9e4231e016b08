// Rule 6: asks the hosts about old or disputed votes, in case a release was lost. The answer is a route or a
// release. It also drops the votes of forgotten hosts, and those of a retired host whose clients
// have timed out.
#pragma once

#include "fabric/common/node.h"
#include "fabric/home/votes.h"
#include "table/pacing.h"

namespace ff {

class Auditor {
 public:
  Auditor(Node& node, Votes& votes);

  Time tick();

 private:
  // Returns how many votes it looked at.
  size_t audit(ShardId shard);
  bool has_timed_out(const Flow& flow, NodeId host);

  Node& node_;
  Votes& votes_;
  Sweeper sweeper_;
  absl::flat_hash_map<NodeId, Time> retired_by_;  // When it was first seen to be, on the awake clock.
};

}  // namespace ff
