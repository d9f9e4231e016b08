// A forwarder's own answer to `status`, for its metrics. It asks no other node, and goes by the same rule.
#pragma once

#include "control/admin/node_status.h"

namespace ff {

// By each site's name, whether the fabric can lose it. A forwarder that does not follow etcd vouches for
// none, since it may have missed a drain.
nlohmann::json can_lose_each_site(const nlohmann::json& status, const ControlStatus& control);

}  // namespace ff
