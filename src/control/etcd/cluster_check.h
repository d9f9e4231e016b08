// Tells the members of the fabric's etcd from one that has become a cluster of its own, as a member that is
// restored from a snapshot does. That one confirms writes which nobody follows.
#pragma once

#include "control/etcd/gateway.h"

namespace ff::etcd {

class ClusterCheck {
 public:
  ClusterCheck(HttpClient& http, const EtcdConfig& config) : http_(http), config_(config) {}

  // Whether this answer is from the cluster that most endpoints are in. If the last accepted one was from
  // another, or there was none, it asks the other endpoints, which may take a second.
  bool accepts(size_t endpoint, const HttpClient::Request& answered);

 private:
  HttpClient& http_;
  const EtcdConfig& config_;
  std::string accepted_;
};

}  // namespace ff::etcd
