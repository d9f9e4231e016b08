// Rule 6: asks the hosts about old or disputed votes, in case a release was lost. The answer is a route or a
// release. It also drops a stopped host's votes once their connections have ended (rule 10).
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

  void on_membership(const Membership& membership);
  // A UDP client that keeps its port need not wait for the audit's next lap.
  // Whether the host still needs its vote in that shard.
  void ask(NodeId host, const Flow& flow, ShardId shard);
  void drop_if_ended(const Key& key);
  Time tick();

  void serialize(Archive& archive) { archive(stopped_at_); }

 private:
  struct Scan {
    uint64_t news = 0;
    uint32_t laps_ago = 0;
  };

  // Those that a scan stands for, out of so many in which each old route is audited once.
  struct Turns {
    uint32_t last;
    uint32_t count;
    uint32_t of;
  };

  void probe_if_lost(const Flow& flow, const Vote& vote);
  void ask_if_due(ShardId shard, const auto& flow, Vote& vote, Turns turns);
  // Both return their work, in votes looked at.
  size_t audit(ShardId shard);
  size_t redate(ShardId shard);
  uint32_t take_turns(ShardId shard, uint32_t turn);
  bool may_go(const Flow& flow, NodeId host) const;

  Node& node_;
  Votes& votes_;
  const LastHolds& last_holds_;
  Sweeper sweeper_;
  uint64_t failures_seen_ = 0;
  uint64_t changes_seen_ = 0;
  size_t silent_hosts_ = 0;
  uint64_t news_ = 1;  // Rises when every shard needs a scan.
  Time busy_until_{};
  std::vector<Scan> scans_{node_.settings.shards};  // The last of each shard.
  // These times are on the awake clock.
  absl::flat_hash_map<NodeId, Time> stopped_at_;  // At the latest.
  std::vector<Time> redated_at_{node_.settings.shards};
};

}  // namespace ff
