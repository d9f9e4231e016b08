// The API server may go on listing a pod whose container has gone, and whose IP address is the next pod's. So
// a pod that the agent has seen go gets no new claim until the API server tells of other containers.
#pragma once

#include <nlohmann/json.hpp>

#include "control/claim_file.h"
#include "control/kubernetes/pod.h"

namespace ff::kubernetes {

class VanishedPods {
 public:
  using Clock = HeldClaim::Clock;

  void review(const std::map<std::string, nlohmann::json>& pods, const HeldClaims& claims,
              Clock::time_point now) {
    std::erase_if(pods_, [&](const auto& one) { return !pods.contains(one.first); });
    for (const auto& [uid, pod] : pods) {
      const nlohmann::json containers = containers_of(pod);
      if (Seen& seen = pods_[uid]; seen.containers != containers) seen = {containers, now};
    }
    for (const auto& [port, held] : claims) {
      const auto pod = pods_.find(pod_of_owner(held.claimant.owner));
      if (pod != pods_.end()) pod->second.has_vanished |= held.vanished_after > pod->second.since;
    }
  }

  bool has(const std::string& uid) const { return pods_.contains(uid) && pods_.at(uid).has_vanished; }

 private:
  struct Seen {
    nlohmann::json containers;
    Clock::time_point since;
    bool has_vanished = false;
  };

  static nlohmann::json containers_of(const nlohmann::json& pod) {
    const nlohmann::json status = pod.value("status", nlohmann::json::object());
    nlohmann::json names = nlohmann::json::array({status.value("podIPs", nlohmann::json())});
    for (const nlohmann::json& container : status.value("containerStatuses", nlohmann::json::array()))
      names.push_back(container.value("containerID", ""));
    return names;
  }

  std::map<std::string, Seen> pods_;
};

}  // namespace ff::kubernetes
