#include "control/registry/override_file.h"

#include <spdlog/spdlog.h>

#include "control/replace_file.h"

namespace ff {

OverrideFile::OverrideFile(const AgentConfig& config) : path_(config.state_dir / "overrides.json") {
  try {
    if (!std::filesystem::exists(path_)) return;
    const std::string text = read_small_file(path_);
    overrides_ = decode_overrides({path_, text, EtcdRevision{1}});
    const auto value = nlohmann::json::parse(text);
    fabric_ = value.value("fabric", uint64_t{0});
    for (const nlohmann::json& row : etcd::read_list(value, "writes"))
      writes_.push_back({row.at("key"), row.at("value"), row.at("revision"), row.at("deleted")});
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
}

std::vector<etcd::Entry> OverrideFile::writes_in(uint64_t fabric) const {
  return fabric == fabric_ ? writes_ : std::vector<etcd::Entry>();
}

void OverrideFile::store(const Overrides& overrides, uint64_t fabric,
                         const std::vector<etcd::Entry>& writes) {
  if (overrides == overrides_ && writes == writes_ && (writes.empty() || fabric == fabric_)) return;
  overrides_ = overrides;
  fabric_ = fabric;
  writes_ = writes;
  try {
    auto value = nlohmann::json::parse(encode(overrides));
    value["fabric"] = fabric;
    for (const etcd::Entry& one : writes) {
      value["writes"].push_back(
          {{"key", one.key}, {"value", one.value}, {"revision", one.modified}, {"deleted", one.deleted}});
    }
    replace_file(path_, value.dump());
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace ff
