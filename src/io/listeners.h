// The TCP sockets in the calling thread's network namespace.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <set>

namespace ff {

// The users who own those that listen on `port`, at any address. Empty if the kernel does not tell.
std::set<uid_t> owners_of_listeners(uint16_t port);

}  // namespace ff
