// UDP has no close, so the promise of one server needs a rule for when a flow has ended.
#pragma once

#include "packet/time.h"

namespace ff::lab {

// From its server's last datagram, heard or sent. A dead host's flows last no longer from when it is known to
// have stopped. The 5-tuple is then a new flow's.
inline constexpr Duration kUdpFlowLasts = 300s;

}  // namespace ff::lab
