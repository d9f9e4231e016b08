// Rule 6: asks the hosts about old or disputed votes, in case a release was lost. The answer is a route or a
// release. It also drops the votes of forgotten hosts.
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

  Node& node_;
  Votes& votes_;
  Sweeper sweeper_;
};

}  // namespace ff
