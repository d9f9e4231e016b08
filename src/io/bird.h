// A route that a forwarder offers to BIRD may reach no router: a session may be down, or a filter may drop
// it. Only BIRD knows, so this asks its control socket.
#pragma once

#include <filesystem>
#include <vector>

#include "packet/address.h"

namespace ff {

struct BirdExports {
  size_t sessions = 0;  // Of BGP.
  size_t established = 0;
  std::vector<IpAddress> missing;  // No established session has been given a route that covers these.
};

// Throws if BIRD does not answer within a second.
BirdExports ask_bird(const std::filesystem::path& socket, const std::vector<IpAddress>& addresses);

// The socket with BIRD's own name for it, bird.ctl, that listens in the calling thread's network namespace.
// Throws unless there is just one.
std::filesystem::path find_bird_socket();

}  // namespace ff
