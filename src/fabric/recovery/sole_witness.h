// Rule 8: whether this forwarder alone has every vote that a seat gave before its present holder took it.
// Then a new home need not wait for more witnesses, nor for a rebuild.
#pragma once

#include "fabric/cluster/seats.h"

namespace ff {

class SoleWitness {
 public:
  SoleWitness(const Knowledge& node, const Seats& seats)
      : node_(node), seats_(seats), whole_in_(node.settings.shards), sat_since_(node.settings.shards) {}

  // With its own votes, this home has those of all the witnesses at the present epoch.
  void on_whole(ShardId shard) { whole_in_[shard] = seats_.config(shard); }
  // This forwarder had caught up in the seat that it held `since`, and keeps the votes.
  void on_unseated(ShardId shard, Revision since);
  // An empty seat gives no votes, so its former holder goes on having them all.
  void note_empty_seat(ShardId shard);
  // Whether it has all the votes that its site's seat gave until the end of this tenure.
  bool has_votes_of(ShardId shard, Seat seat) const {
    return keeps_votes(shard) && sat_since_[shard] == seat.since;
  }
  void stop_keeping(ShardId shard) { sat_since_[shard] = Revision::kNone; }
  void forget(ShardId shard);

  bool suffices(ShardId shard, SiteId site) const;
  // Rule 11: its panel has an empty seat, and it is not whole at the present epoch.
  bool holds_up_strike(ShardId shard) const {
    return seats_.panel(shard).has_empty_seats() && whole_in_[shard].epoch != seats_.epoch(shard);
  }
  // That, or only a quorum of seats is filled, so that a new home will depend on this one.
  bool must_grow_whole(ShardId shard) const;
  bool keeps_votes(ShardId shard) const { return sat_since_[shard] != Revision::kNone; }

  void serialize(Archive& archive);

 private:
  bool whole_before(ShardId shard, Revision epoch) const;
  static bool bare(const ShardConfig& config);

  const Knowledge& node_;
  const Seats& seats_;
  std::vector<ShardConfig> whole_in_;  // It has every vote that won before this configuration.
  std::vector<Revision> sat_since_;
};

}  // namespace ff
