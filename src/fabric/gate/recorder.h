// Rule 15. Tuples that opened before a move have no votes in their new shards, and only their hosts know them
// all. So each host has a quorum of those homes record its holds. That makes ordinary votes, which every
// other rule then keeps. An agent that restarts begins again.
#pragma once

#include <absl/container/btree_map.h>

#include "fabric/gate/gate_listing.h"

namespace ff {

class Recorder {
 public:
  Recorder(const Knowledge& node, Transport& transport, HoldTable& table, const GateListing& listing,
           const KeptVotes& kept_votes)
      : node_(node), transport_(transport), table_(table), listing_(listing), kept_votes_(kept_votes) {}

  void on_get_step(Peer& steward);
  void on_recorded(const Peer& home, const msg::Recorded& recorded);
  Time tick();

 private:
  struct Page {
    msg::Record record;
    Panel panel{};  // At the record's epoch.
    SiteSet answered{};
    Time due{};
  };

  bool is_done() const { return step_ == node_.hasher.mapping().step && shards_left_ == 0 && pages_.empty(); }
  void list(ShardId shard);
  void send(Page page);

  const Knowledge& node_;
  Transport& transport_;
  HoldTable& table_;
  const GateListing& listing_;
  const KeptVotes& kept_votes_;
  MapStep step_ = MapStep::kNone;
  uint32_t shards_left_ = 0;
  absl::btree_map<uint64_t, Page> pages_;  // By id, until a quorum has them.
  uint64_t last_id_ = node_.first_id;
  TokenBucket pace_{20'000, 200};  // Of shards and holds.
  Periodic resends_{kBeat};
};

}  // namespace ff
