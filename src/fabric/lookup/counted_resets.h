// Several nodes may reset a dead host's client, so one of its tuple's homes counts it.
#pragma once

#include "fabric/cluster/seats.h"

namespace ff {

inline NodeId counting_home(const Node& node, const Seats& seats, ShardId shard) {
  for (size_t step = 0; step < node.settings.sites; ++step) {
    const auto site = static_cast<SiteId>((shard + step) % node.settings.sites);
    if (seats.alive(shard, site)) return seats.holder(shard, site);
  }
  return node.self.id;
}

inline void reset_for_dead_host(Node& node, const Seats& seats, const Key& key, uint32_t seq, Proof proof,
                                NodeId host) {
  if (node.notifier.reset_uncounted(key.flow, seq, proof, host))
    node.transport.send(counting_home(node, seats, key.shard), msg::Told{key.flow, host});
}

}  // namespace ff
