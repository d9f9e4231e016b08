// Rule 6: asks the hosts about old or disputed votes, in case a release was lost. The answer is a route or a
// release. It also drops a retired host's votes once its clients must have gone. A UDP client that goes on
// sending keeps its vote, and keeps the host from being forgotten.
//
// No floor would release a vote whose ballot lies in the future, and it would pass for later than its tuple's
// next connection. So such a ballot is lowered, once every round that the vote may stand for is over.
#pragma once

#include "fabric/node.h"
#include "fabric/recovery/last_hold.h"
#include "fabric/tables/votes.h"
#include "table/pacing.h"

namespace ff {

class Auditor {
 public:
  Auditor(Node& node, Votes& votes, const LastHolds& last_holds);

  // A packet of the tuple has come to some ingress, or may have.
  void on_packet(const Key& key);
  // The same, for a tuple that the retired host may have had, though nothing has a record of that.
  void presume(const Key& key, NodeId host);
  Time tick();

  msg::Listed listed(const Flow& flow, const Vote& vote) const;
  // The retired hosts with a vote that may be in use: see fabric/cluster/host_filter.h.
  uint64_t sought_hosts() const { return sought_ | sought_last_lap_; }

  void serialize(Archive& archive) {
    archive(retired_by_, heard_at_, sought_, sought_last_lap_, every_site_seen_at_, split_counts_until_);
  }

 private:
  struct Scan {
    uint64_t peer_changes = 0;
    uint32_t laps_ago = 0;
  };

  // Those that a scan stands for, out of so many in which each old route is audited once.
  struct Turns {
    uint32_t last;
    uint32_t count;
    uint32_t of;
  };

  void probe_if_lost(const Flow& flow, const Vote& vote);
  void ask_if_due(Peer& host, const auto& flow, Vote& vote, Turns turns);
  // Both return their work, in votes looked at.
  size_t audit(ShardId shard);
  size_t redate(ShardId shard);
  void begin_lap();
  uint32_t take_turns(ShardId shard, uint32_t turn);
  bool may_be_in_use(const Flow& flow) const;
  bool may_go(const Flow& flow, NodeId host);

  Node& node_;
  Votes& votes_;
  const LastHolds& last_holds_;
  Sweeper sweeper_;
  uint64_t failures_seen_ = 0;
  Time busy_until_{};
  std::vector<Scan> scans_{node_.settings.shards};  // The last of each shard.
  absl::flat_hash_map<NodeId, Time> retired_by_;    // When it was first seen to be, on the awake clock.
  absl::flat_hash_map<Flow, Time> heard_at_;        // The UDP tuples of retired hosts that are still in use.
  uint64_t sought_ = 0;                             // In this lap of the audit.
  uint64_t sought_last_lap_ = 0;
  std::vector<Time> redated_at_{node_.settings.shards};  // On the awake clock.
  Time every_site_seen_at_ = node_.clocks.awake();
  Time split_counts_until_{};  // Any client may have been sending on the other side.
};

}  // namespace ff
