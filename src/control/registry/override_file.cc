#include "control/registry/override_file.h"

#include <spdlog/spdlog.h>

#include "control/replace_file.h"

namespace ff {

OverrideFile::OverrideFile(const AgentConfig& config) : path_(config.state_dir / "overrides.json") {
  try {
    if (std::filesystem::exists(path_))
      overrides_ = decode_overrides({path_, read_small_file(path_), EtcdRevision{1}});
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
}

void OverrideFile::store(const Overrides& overrides) {
  if (std::exchange(overrides_, overrides) == overrides) return;
  try {
    replace_file(path_, encode(overrides));
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace ff
