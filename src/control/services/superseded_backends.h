// A backend under a service's new name supersedes those under its former names, whose UDP flows would follow
// its target. That is right only if it began with their target. So it is decided once, when the new backend
// first has one, and state_dir keeps the names of those for which it has been.
#pragma once

#include <set>

#include "control/config/config.h"

namespace ff {

class SupersededBackends {
 public:
  void load(const std::filesystem::path& state_dir);
  // Returns the positions of the backends whose UDP flows must end now.
  std::vector<uint16_t> settle(const std::vector<BackendConfig>& backends);
  // Once those have ended. A failure is only logged, since the next process then ends too many at worst.
  void store() const;

  bool operator==(const SupersededBackends&) const = default;

 private:
  std::filesystem::path path_;
  std::set<std::string> settled_;
};

}  // namespace ff
