// The services with which etcd last accepted an agent. A kept table serves before etcd has answered, and a
// mistake in the agent's file must not harm its players meanwhile.
#pragma once

#include "control/config/config.h"

namespace ff {

// False if the file differs from them. True if none are stored, as by version 0.3.0.
bool has_accepted_services(const Config& config);
// The configuration, with their addresses too: the table's connections may have those.
Config with_accepted_addresses(Config config);
// A failure is only logged.
void store_accepted_services(const Config& config);

}  // namespace ff
