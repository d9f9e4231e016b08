// Which etcd gave an agent its id. Ids are revisions, so only that etcd's can be compared with a kept one.
#pragma once

#include <optional>

#include "control/config/config.h"

namespace ff {

// The FabricRecord's identity, if it was stored for this id. Version 0.3.0 stored none.
std::optional<uint64_t> load_identity(const AgentConfig& config, NodeId id);
// A failure is only logged.
void store_identity(const AgentConfig& config, NodeId id, uint64_t identity);

}  // namespace ff
