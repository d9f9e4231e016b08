// Several nodes may reset a dead host's client, so one of its tuple's homes counts it.
#pragma once

#include "fabric/cluster/seats.h"

namespace ff {

inline NodeId counting_home(const Node& node, const Seats& seats, ShardId shard) {
  const NodeId voter = seats.first_live_home(shard, shard, ~seats.panel(shard).voters);
  return voter != NodeId::kNone ? voter : node.self.id;
}

inline void reset_for_dead_host(Node& node, const Seats& seats, const Key& key, uint32_t seq, Proof proof,
                                NodeId host) {
  if (node.notifier.reset_uncounted(key.flow, seq, proof, host))
    node.transport.send(counting_home(node, seats, key.shard), msg::Told{key.flow, host});
}

}  // namespace ff
