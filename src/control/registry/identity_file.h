// Which etcd gave an agent its id. Ids are revisions, so only that etcd's can be compared with a kept one.
#pragma once

#include <optional>

#include "control/config/config.h"

namespace ff {

struct Identity {
  uint64_t fabric = 0;      // The FabricRecord's.
  bool is_a_guess = false;  // The id may be from a member that was restored alone, which has the same record.

  bool operator==(const Identity&) const = default;
};

// Nothing unless it was stored for this id. Version 0.3.0 stored none.
std::optional<Identity> load_identity(const AgentConfig& config, NodeId id);
// A failure is only logged.
void store_identity(const AgentConfig& config, NodeId id, Identity identity);

}  // namespace ff
