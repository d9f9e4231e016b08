// The TCP sockets in the calling thread's network namespace.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <set>

namespace ff {

// The users who own those that listen on `port`, at any address. Empty if the kernel does not tell.
std::set<uid_t> owners_of_listeners(uint16_t port);

// Whether an established connection has `port` at either end. This may take some milliseconds.
bool has_connection(uint16_t port);

// Whether a user listens on `port`, and has no established connection at any port. Root does not count, since
// a daemon may begin to listen as root and go on as another user.
bool listens_with_no_connection(uint16_t port);

}  // namespace ff
