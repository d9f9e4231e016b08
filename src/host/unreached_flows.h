// Finds the flows whose packets the host drops, at its firewall or at a closed port. A server need not
// answer, and a program may take its packets anywhere on their way, so only the kernel's own report counts.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "io/bpf_object.h"
#include "io/devices.h"
#include "kernel/host_maps.h"
#include "packet/flow.h"

namespace ff {

class UnreachedFlows {
 public:
  // `programs` are those of kernel/host.cc.
  explicit UnreachedFlows(const BpfObject& programs);

  void look(const std::map<unsigned, Device>& devices);
  // For another thread: those that the last look found. Each comes again only if its player has sent again.
  std::vector<Flow> take();
  // For that thread too: see AgentPorts.
  bool take_no_socket(const Flow& flow) const;
  bool has_dropped(const Flow& flow) const {
    return dropped_.find({flow.client, flow.service, flow.is_tcp()}).has_value();
  }

 private:
  void trace(const std::map<unsigned, Device>& devices);
  void trace_drops();
  void trace_queues();

  BpfMap<bpf::FlowKey, bpf::Drops> dropped_;
  BpfMap<bpf::FlowKey, bool> no_socket_;
  Inheritance shared_maps_;
  uint64_t looks_ = 0;
  std::optional<BpfObject> tracers_;
  bool traces_queues_ = false;
  std::vector<Descriptor> traces_;
  absl::flat_hash_map<Flow, uint32_t> told_;  // The time of its last drop then.
  std::mutex mutex_;
  std::vector<Flow> found_;
  std::atomic<bool> has_found_ = false;
};

}  // namespace ff
