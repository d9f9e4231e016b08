// The UDP ports that the host's NAT leads to another, as the programs in the kernel have seen. Their maps go
// with the agent, so a copy in state_dir tells the next one from which port its flows' replies come.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>

#include "io/bpf_object.h"
#include "packet/flow.h"

namespace ff {

class MappedPorts {
 public:
  MappedPorts(const BpfObject& programs, const std::filesystem::path& state_dir);

  // The server's port that the last agent knew for `service`. The kernel has it again afterwards.
  std::optional<uint16_t> recall(const Endpoint& service);
  // The same as the kernel has it now. Any thread may call this.
  std::optional<uint16_t> find(const Endpoint& service) const { return ports_.find(service); }
  void save_if_changed();
  // The kernel has guessed wrongly which service is led to `port`. Any thread may call this.
  void correct(uint16_t port, const Endpoint& guessed, const Endpoint& asked) const;

 private:
  using Ports = absl::flat_hash_map<Endpoint, uint16_t>;

  BpfMap<Endpoint, uint16_t> ports_;
  BpfMap<uint32_t, uint64_t> changes_;
  const std::filesystem::path file_;
  Ports saved_;
  std::optional<uint64_t> changes_saved_;
  bool has_warned_ = false;
};

}  // namespace ff
