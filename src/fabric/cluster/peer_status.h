// What a forwarder tells an operator of the rest of the fabric.
#pragma once

#include "fabric/base/status.h"
#include "fabric/node.h"

namespace ff {

// Fills in the sites, the counts of hosts, and the lists of nodes that are suspect, dead or closed.
void describe_peers(const Node& node, ForwarderStatus& status);

}  // namespace ff
