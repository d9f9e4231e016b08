// Rule 9. A host that dies together with its homes leaves them no time for a deposit. So a home that has
// caught up writes its votes to the ledger as it gives them, and the next process on its machine reads them
// there in place of a dead or slow host's list. etcd tells whether anybody else has had the seat meanwhile.
// If others have, and their own ledgers show that they never voted, this one's votes are lent to the present
// holder, like a former holder's (rule 8).
#pragma once

#include <absl/container/flat_hash_set.h>

#include "fabric/cluster/seats.h"
#include "fabric/tables/ledger.h"
#include "fabric/tables/votes.h"
#include "table/pacing.h"

namespace ff {

class VoteLog {
 public:
  VoteLog(Node& node, const Seats& seats, Votes& votes, LedgerMemory* memory);
  VoteLog(const VoteLog&) = delete;
  VoteLog& operator=(const VoteLog&) = delete;

  void prefetch(ShardId shard) const { ledger_.prefetch(shard); }
  void on_caught_up(ShardId shard);
  // It has succeeded itself, and votes on. The chain is dated anew in its turn.
  void on_new_tenure(ShardId shard) { ledger_.note_voting(shard, tenure(shard)); }
  // The chain stays, since an empty seat may come back.
  void on_unseated(ShardId shard) { follows_votes_[shard] = 0; }
  // It grants before it has caught up, which the chain will not show. So that is dropped.
  void on_voting_early(ShardId shard);

  // Whether the ledger has every vote that the seat gave before this tenure.
  bool can_recall(ShardId shard) const;
  // Merges those for the hosts into the votes. False if it has not: they are damaged, or must wait their
  // turn.
  bool recall(ShardId shard, const absl::flat_hash_set<NodeId>& hosts);
  // The lines in which the seat may last have voted before our tenure, newest first.
  std::span<const Line> lines_to_ask(ShardId shard) const;
  // The live forwarder that has the line's ledger, if any.
  NodeId keeper_of(const Line& line) const;
  // What this ledger can say of its line that began `since`: it gave no vote, or here are all that it had.
  bool gave_none(ShardId shard, Revision since) const { return ledger_.has_no_votes_since(shard, since); }
  bool can_lend(ShardId shard, Revision since) const { return ledger_.tenure(shard) >= since; }
  // False if the chain is gone or damaged.
  bool lend(ShardId shard, std::vector<msg::Listed>& votes);
  void tick();
  void serialize(Archive& archive);

 private:
  void on_change(const Key& key, const Vote& vote, VoteEvent event);
  size_t rewrite(ShardId shard);
  size_t rewrite_oldest();
  void clear_out();
  Revision tenure(ShardId shard) const { return seats_.config(shard).seats[node_.self.site].since; }
  const Seating* seating(ShardId shard) const;
  bool read(ShardId shard, absl::FunctionRef<bool(const msg::Listed&)> wanted,
            std::vector<msg::Listed>& votes);
  bool is_of_no_use(ShardId shard) const;

  Node& node_;
  const Seats& seats_;
  Votes& votes_;
  Ledger ledger_;
  std::vector<uint8_t> follows_votes_;  // By shard: it has caught up.
  TokenBucket allowance_;
  Periodic timer_{kBeat};
  size_t tended_ = 0;
  size_t stale_chains_ = 0;  // So many of the oldest may have votes that have ended, or lie before a hole.
};

}  // namespace ff
