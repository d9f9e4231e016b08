// Which host a new connection is proposed for. Votes make any choice safe, so this is only a policy.
#pragma once

#include <absl/functional/function_ref.h>

#include "fabric/common/node.h"

namespace ff {

// By weight, among the hosts that accept the service, and if it can among those of the ingress's lane that
// are not `doubtful`. kNone if none accepts.
NodeId choose_host(const Node& node, const Key& key, NodeId ingress,
                   absl::FunctionRef<bool(NodeId)> doubtful);

}  // namespace ff
