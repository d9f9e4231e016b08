// An agent's TUN device outlives it, with the anycast addresses. If `servers.interface` changes, only a note
// in the state folder says which device that was.
#pragma once

#include "control/config/config.h"

namespace ff {

// The name of the last agent's device, if that is still there and is not the one in `config`.
std::optional<std::string> former_device(const Config& config);
// Call it once the device in `config` has the addresses.
void replace_former_device(const Config& config);

}  // namespace ff
