#include "control/kubernetes/vanished_pods.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "control/kubernetes/pod.h"
#include "control/memory_copy.h"
#include "control/replace_file.h"

namespace ff::kubernetes {
namespace {

nlohmann::json containers_of(const nlohmann::json& pod) {
  const nlohmann::json status = pod.value("status", nlohmann::json::object());
  nlohmann::json names = nlohmann::json::array({status.value("podIPs", nlohmann::json())});
  for (const nlohmann::json& container : status.value("containerStatuses", nlohmann::json::array()))
    names.push_back(container.value("containerID", ""));
  return names;
}

}  // namespace

VanishedPods::VanishedPods(const std::filesystem::path& state_dir) : path_(state_dir / "pods.json") {
  std::ifstream file(latest_of(path_));
  try {
    for (const nlohmann::json& row : file.is_open() ? nlohmann::json::parse(file) : nlohmann::json::array())
      pods_[row.at(0)] = {row.at(1), Clock::time_point{Clock::duration{row.at(2)}}, row.at(3)};
  } catch (const nlohmann::json::exception& error) {
    spdlog::warn("{} is damaged: {}", path_.string(), error.what());
  }
  saved_ = pods_;
}

void VanishedPods::review(const std::map<std::string, nlohmann::json>& pods, const HeldClaims& claims,
                          Clock::time_point now) {
  std::erase_if(pods_, [&](const auto& one) { return !pods.contains(one.first); });
  for (const auto& [uid, pod] : pods) {
    const nlohmann::json containers = containers_of(pod);
    Seen& seen = pods_.try_emplace(uid, Seen{containers}).first->second;
    if (seen.containers != containers) seen = {containers, now};
    if (seen.since > now) seen.since = {};  // The machine has rebooted.
  }
  for (const auto& [port, held] : claims) {
    const auto pod = pods_.find(pod_of_owner(held.claimant.owner));
    if (pod != pods_.end()) pod->second.has_vanished |= held.vanished_after > pod->second.since;
  }
  if (pods_ != saved_) save();
}

// If this fails, the next agent still has the claims' word for as long as their ports rest.
void VanishedPods::save() {
  nlohmann::json rows = nlohmann::json::array();
  for (const auto& [uid, seen] : pods_)
    rows.push_back({uid, seen.containers, seen.since.time_since_epoch().count(), seen.has_vanished});
  const std::string text = rows.dump();
  try {
    replace_memory_copy(path_, text);
    replace_file(path_, text);
    saved_ = pods_;
  } catch (const std::system_error& error) {
    spdlog::debug("cannot note which pods have gone: {}", error.what());
  }
}

}  // namespace ff::kubernetes
