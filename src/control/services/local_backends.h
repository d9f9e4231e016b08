// What an agent's state machine and its host's network are told of the backends and claims. Both find them by
// their service's number, which a backend keeps after its service has gone or another has taken its place.
#pragma once

#include "control/claim_file.h"

namespace ff {

// Completes `backends`, which are those of `config`. Returns the targets of the host's services and claims.
NamedTargets add_servers(std::vector<LocalBackend>& backends, const Config& config,
                         const ClaimedPorts& claimed);

}  // namespace ff
