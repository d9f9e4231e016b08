// Members that join a cluster after `--force-new-cluster` replay its log, which can lack writes that the
// forced member's database has. They then differ from it for good, and etcd itself does not notice.
#pragma once

#include "control/etcd/gateway.h"

namespace ff::etcd {

// The endpoints that lack writes which another member of their cluster has. One that merely lags is never
// among them, nor is one that does not answer within a second.
std::vector<std::string> members_behind(const EtcdConfig& config);

}  // namespace ff::etcd
