// Rule 9. Keeps etcd's list of closed tuples in step with what this home hears, and gives a rebuild a vote
// for each of them. The list shows nothing to be complete: it can only make a home stricter.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "fabric/home/auditor.h"
#include "fabric/home/seats.h"

namespace ff {

class ClosedList {
 public:
  ClosedList(Node& node, const Seats& seats, const Votes& votes, Auditor& auditor)
      : node_(node), seats_(seats), votes_(votes), auditor_(auditor) {}

  void on_membership(const Membership& membership);
  void recall(ShardId shard);
  // What etcd's list lacks or no longer needs, every few seconds if there is any.
  std::optional<EditClosedTuples> take_edit();

 private:
  std::vector<Flow> find_lapsed();
  std::vector<ClosedTuple> find_unlisted(size_t room);

  Node& node_;
  const Seats& seats_;
  const Votes& votes_;
  Auditor& auditor_;
  std::shared_ptr<const ClosedTuples> listed_;
  absl::flat_hash_map<ShardId, std::vector<ClosedTuple>> by_shard_;
  // Of each listed tuple: when it was last heard here, or else first seen in the list.
  absl::flat_hash_map<Flow, Time> wanted_at_;
  absl::flat_hash_map<NodeId, Time> wanted_since_;
  Periodic timer_{5s};
};

}  // namespace ff
