// Finds the UDP flows whose datagrams the host drops, as its firewall may. A server need not answer, but a
// datagram that gets through is looked up for a socket or tracked by netfilter.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "io/bpf_object.h"
#include "io/conntrack.h"
#include "kernel/host_maps.h"

namespace ff {

class UnreachedFlows {
 public:
  explicit UnreachedFlows(const BpfObject& programs)
      : unreached_(programs.map<Endpoint, bpf::Unreached>("unreached_map")) {}

  void look();
  // For another thread: those that the last look found. Each comes again only if its player has sent again.
  std::vector<Flow> take();

 private:
  bool has_gone_elsewhere(const Flow& flow, bool is_new);

  BpfMap<Endpoint, bpf::Unreached> unreached_;
  Conntrack conntrack_;
  absl::flat_hash_map<Endpoint, uint32_t> told_;  // By player: the time of its last datagram then.
  std::mutex mutex_;
  std::vector<Flow> found_;
  std::atomic<bool> has_found_ = false;
};

}  // namespace ff
