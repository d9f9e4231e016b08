#include "control/registry/override_file.h"

#include <spdlog/spdlog.h>

#include "io/clock.h"

namespace ff {

OverrideFile::OverrideFile(const AgentConfig& config) : path_(config.state_dir / "overrides.json") {
  try {
    if (!std::filesystem::exists(path_)) return;
    const std::string text = read_small_file(path_);
    overrides_ = decode_overrides({path_, text, EtcdRevision{1}});
    const auto value = nlohmann::json::parse(text);
    changed_at_s_ = value.value("changed_at", changed_at_s_);
    fabric_ = value.value("fabric", uint64_t{0});
    for (const nlohmann::json& row : etcd::read_list(value, "writes"))
      writes_.push_back({row.at("key"), row.at("value"), row.at("revision"), row.at("deleted")});
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
}

std::map<std::string, Time> OverrideFile::changed_at() const {
  constexpr int64_t kLongAgo = 1h / 1s;
  const int64_t now = wall_clock() / 1s;
  std::map<std::string, Time> times;
  for (const auto& [backend, at] : changed_at_s_)
    times[backend] = clock_now() - (now - std::clamp(at, now - kLongAgo, now)) * 1s;
  return times;
}

std::vector<etcd::Entry> OverrideFile::writes_in(uint64_t fabric) const {
  return fabric == fabric_ ? writes_ : std::vector<etcd::Entry>();
}

void OverrideFile::store(const Overrides& overrides, uint64_t fabric,
                         const std::vector<etcd::Entry>& writes) {
  if (overrides == overrides_ && writes == writes_ && (writes.empty() || fabric == fabric_)) return;
  std::erase_if(changed_at_s_, [&](const auto& one) { return !overrides.contains(one.first); });
  for (const auto& [backend, setting] : overrides) {
    if (overrides_[backend] != setting) changed_at_s_[backend] = wall_clock() / 1s + 1;
  }
  overrides_ = overrides;
  fabric_ = fabric;
  writes_ = writes;
  try {
    auto value = nlohmann::json::parse(encode(overrides));
    value["fabric"] = fabric;
    if (!changed_at_s_.empty()) value["changed_at"] = changed_at_s_;
    for (const etcd::Entry& one : writes) {
      value["writes"].push_back(
          {{"key", one.key}, {"value", one.value}, {"revision", one.modified}, {"deleted", one.deleted}});
    }
    copy_.write(value.dump());
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace ff
