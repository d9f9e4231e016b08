#include "control/services/superseded_backends.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "control/replace_file.h"

namespace ff {

void SupersededBackends::load(const std::filesystem::path& state_dir) {
  path_ = state_dir / "superseded-backends";
  try {
    std::set<std::string> names = absl::StrSplit(read_small_file(path_), '\n', absl::SkipEmpty());
    settled_.swap(names);
  } catch (const InputError& error) {
    spdlog::debug("{}", error.what());
  }
}

std::vector<uint16_t> SupersededBackends::settle(const std::vector<BackendConfig>& backends) {
  std::set<ServiceId> displaced;
  const std::set<std::string> before = std::exchange(settled_, {});
  for (const BackendConfig& one : backends) {
    const bool is_new = !before.contains(one.name);
    if (!one.is_superseded || (is_new && targeted_heir(one, backends) == nullptr)) continue;
    settled_.insert(one.name);
    if (is_new && loses_its_target(one, backends)) displaced.insert(one.service);
  }
  // The flows of still earlier names have followed that one's target.
  std::vector<uint16_t> ending;
  for (size_t at = 0; at < backends.size(); ++at) {
    if (backends[at].is_superseded && displaced.contains(backends[at].service))
      ending.push_back(static_cast<uint16_t>(at));
  }
  return ending;
}

void SupersededBackends::store() const {
  try {
    replace_file(path_, absl::StrJoin(settled_, "\n") + "\n");
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace ff
