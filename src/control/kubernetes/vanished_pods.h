// The API server may go on listing a pod whose container has gone, and whose IP address is the next pod's. So
// a pod that the agent has seen go gets no new claim until the API server tells of other containers. A file
// passes that on to the next agent.
#pragma once

#include <nlohmann/json.hpp>

#include "control/claim_file.h"

namespace ff::kubernetes {

class VanishedPods {
 public:
  using Clock = HeldClaim::Clock;

  explicit VanishedPods(const std::filesystem::path& state_dir);

  void review(const std::map<std::string, nlohmann::json>& pods, const HeldClaims& claims,
              Clock::time_point now);
  bool has(const std::string& uid) const { return pods_.contains(uid) && pods_.at(uid).has_vanished; }

 private:
  struct Seen {
    nlohmann::json containers;
    Clock::time_point since{};  // When they replaced others.
    bool has_vanished = false;

    bool operator==(const Seen&) const = default;
  };

  void save();

  std::filesystem::path path_;
  std::map<std::string, Seen> pods_;
  std::map<std::string, Seen> saved_;
};

}  // namespace ff::kubernetes
