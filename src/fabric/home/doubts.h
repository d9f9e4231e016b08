// What a home may have missed about a tuple, judged from its vote.
#pragma once

#include "fabric/common/node.h"
#include "fabric/home/votes.h"

namespace ff {

// It may have missed a release, and then the opening of the TCP connection that has sent `seq`.
bool doubts_route(const Node& node, const Vote& vote, uint32_t seq);

// Another site's round may have opened the UDP flow, with no route to show for it yet.
bool may_be_open_elsewhere(const Node& node, const Vote& vote);

}  // namespace ff
