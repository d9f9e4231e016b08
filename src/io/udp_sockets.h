// The UDP sockets of this thread's network namespace.
#pragma once

#include <vector>

#include "packet/address.h"

namespace ff {

// Whom they are connected to. It throws if the kernel will not say.
std::vector<Endpoint> connected_udp_peers();

}  // namespace ff
