// etcd knows which host has a port, but only that host's agent knows which server it is for, if any.
#pragma once

#include "control/operate/survey.h"

namespace ff {

// A row for each port that etcd has, in order. What only a silent agent knows is null.
nlohmann::json list_claims(const Config& config, const Survey& survey, AdminClient& admins);

}  // namespace ff
