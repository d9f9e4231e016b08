// Finds the UDP flows whose datagrams the host drops, as its firewall may. A server need not answer, so it
// takes those that the kernel's programs have not seen arrive, and rules out the ways that they cannot see.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <mutex>

#include "io/bpf_object.h"
#include "io/conntrack.h"
#include "kernel/host_maps.h"

namespace ff {

class UnreachedFlows {
 public:
  explicit UnreachedFlows(const BpfObject& programs)
      : unreached_(programs.map<Endpoint, bpf::Unreached>("unreached_map")) {}

  // `has_unseen_exit(v4)`: a route leads by a device that has none of our programs.
  void look(absl::FunctionRef<bool(bool)> has_unseen_exit);
  // For another thread: those that the last look found. Each comes again only if its player has sent again.
  std::vector<Flow> take();

 private:
  using Suspects = absl::flat_hash_map<Endpoint, bpf::Unreached>;  // By player.

  void clear_those_gone_elsewhere(Suspects& suspects, absl::FunctionRef<bool(bool)> has_unseen_exit);

  BpfMap<Endpoint, bpf::Unreached> unreached_;
  Conntrack conntrack_;
  absl::flat_hash_map<Endpoint, uint32_t> told_;  // By player: the time of its last datagram then.
  std::mutex mutex_;
  std::vector<Flow> found_;
  std::atomic<bool> has_found_ = false;
};

}  // namespace ff
