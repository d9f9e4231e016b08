// Which host a new connection is proposed for. Votes make any choice safe, so this is only a policy.
#pragma once

#include <absl/functional/function_ref.h>

#include "fabric/knowledge.h"

namespace ff {

// The unretired host that has claimed the flow's port, or kNone.
NodeId claimant_of(const Knowledge& node, const Flow& flow);

// Whether a new connection of the flow would go to the site nearest to its ingress.
bool is_placed_nearby(const Knowledge& node, const Flow& flow);

// Whether the client's network has chosen the flow's shard.
bool is_mapped(const Knowledge& node, const Flow& flow);
// Counts how well the map has foreseen that this new connection would come in here.
void count_region(const Knowledge& node, Counters& counters, const Flow& flow);

// The host that has claimed the port, or else the one `known` to have the client's address. Otherwise by
// weight, as the service's settings say, and if it can among those of the ingress's lane that are not
// `doubtful` and can send from the flow's address. kNone if the claim's host is silent, or no host accepts.
NodeId choose_host(const Knowledge& node, const Key& key, NodeId ingress, NodeId known,
                   absl::FunctionRef<bool(NodeId)> doubtful);

}  // namespace ff
