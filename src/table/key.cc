#include "table/key.h"

#include "membership/network_map.h"

namespace ff {

// Out of line, so that few files depend on the map.
ShardId shard_by(const NetworkMap& map, const Flow& flow, ShardId bucket) {
  return map.shard_of(flow, bucket);
}

}  // namespace ff
