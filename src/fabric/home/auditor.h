// Rule 6: asks the hosts about old or disputed votes, in case a release was lost. The answer is a route or a
// release. It also drops the votes of forgotten hosts, and those of a retired host whose clients
// have timed out. A UDP client that goes on sending keeps its vote.
#pragma once

#include "fabric/common/node.h"
#include "fabric/home/votes.h"
#include "table/pacing.h"

namespace ff {

class Auditor {
 public:
  Auditor(Node& node, Votes& votes);

  // A packet of the tuple has come to some ingress, or may have.
  void on_packet(const Key& key);
  // The same, for a tuple that the retired host may have had, though nothing has a record of that.
  void presume(const Key& key, NodeId host);
  Time tick();

  msg::Listed listed(const Flow& flow, const Vote& vote) const;
  bool may_be_in_use(const Flow& flow) const;
  const absl::flat_hash_map<Flow, Time>& heard_at() const { return heard_at_; }
  // The retired hosts that such packets have lately come for, and when the last did.
  const absl::flat_hash_map<NodeId, Time>& wanted_hosts() const { return wanted_hosts_; }
  // Rises whenever those are others.
  uint64_t changes() const { return changes_; }

  void carry(Archive& archive) {
    archive(retired_by_, heard_at_, wanted_hosts_, quorum_seen_at_, split_counts_until_);
  }

 private:
  // Returns how many votes it looked at.
  size_t audit(ShardId shard);
  void drop_old_times();
  bool may_go(const Flow& flow, NodeId host);

  Node& node_;
  Votes& votes_;
  Sweeper sweeper_;
  absl::flat_hash_map<NodeId, Time> retired_by_;  // When it was first seen to be, on the awake clock.
  absl::flat_hash_map<Flow, Time> heard_at_;      // The UDP tuples of retired hosts that are still in use.
  absl::flat_hash_map<NodeId, Time> wanted_hosts_;
  uint64_t changes_ = 0;
  Time quorum_seen_at_ = node_.clocks.awake();
  Time split_counts_until_{};  // Any client may have been sending on the other side.
};

}  // namespace ff
