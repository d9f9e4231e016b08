// An agent's copy of the operator's overrides, kept in its state_dir. With it, a drained backend stays
// drained when the agent restarts while etcd is out of reach. The copy also says which writes made the
// overrides, so an agent that restarts at a restored etcd notices that they are gone.
#pragma once

#include "control/kept_copy.h"
#include "control/registry/schema.h"

namespace ff {

// It is only a copy, so a failure to read or write it stops nothing.
class OverrideFile {
 public:
  explicit OverrideFile(const AgentConfig& config);

  const Overrides& overrides() const { return overrides_; }
  // When each backend's last changed, so that a restart does not begin a drain's time again.
  std::map<std::string, Time> changed_at() const;
  // Empty unless they were made in the fabric with this identity.
  std::vector<etcd::Entry> writes_in(uint64_t fabric) const;
  void store(const Overrides& overrides, uint64_t fabric, const std::vector<etcd::Entry>& writes);
  void forget_writes() { store(overrides_, fabric_, {}); }

 private:
  std::filesystem::path path_;
  KeptCopy copy_{path_};
  Overrides overrides_;
  std::map<std::string, int64_t> changed_at_s_;  // By the wall clock.
  uint64_t fabric_ = 0;
  std::vector<etcd::Entry> writes_;
};

}  // namespace ff
