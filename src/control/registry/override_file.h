// An agent's copy of the operator's overrides, kept beside its table. With it, a drained backend stays
// drained when the agent restarts while etcd is out of reach.
#pragma once

#include "control/registry/schema.h"

namespace ff {

// It is only a copy, so a failure to read or write it is logged and no more.
class OverrideFile {
 public:
  explicit OverrideFile(const AgentConfig& config);

  const Overrides& overrides() const { return overrides_; }
  void store(const Overrides& overrides);

 private:
  std::filesystem::path path_;
  Overrides overrides_;
};

}  // namespace ff
