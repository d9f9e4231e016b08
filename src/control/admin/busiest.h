// A host has too many clients to list. This sums its samples, and keeps the few that matter.
#pragma once

#include <nlohmann/json.hpp>

#include "fabric/base/status.h"

namespace ff {

// `addresses` and `ports` each map a name to its estimated `connections` and `packets_per_s`.
nlohmann::json busiest_json(const HostSample& sample);

}  // namespace ff
