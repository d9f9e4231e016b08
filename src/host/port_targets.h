// The kernel maps each port to its target by a table that is bounded, and that goes with the agent: see
// kernel/targets.h. This is the packet thread's lasting copy. It gives the kernel the targets that are named,
// saves those that the kernel learns, and finds among the holds the flows that the kernel does not know.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>

#include "control/config/config.h"
#include "host/host_keys.h"
#include "host/machine_services.h"
#include "io/bpf_object.h"
#include "io/devices.h"
#include "state/record_file.h"
#include "table/shared_slots.h"

namespace ff {

// A flow that keeps an earlier target of its port's.
struct KeptFlow {
  bpf::FlowKey flow;
  bpf::Target target;
};

class PortTargets {
 public:
  using IsHeld = absl::FunctionRef<bool(const Flow&)>;

  PortTargets(const Config& config, const BpfObject& programs, bpf::HostState& state);

  // For an agent with new maps, before its programs are attached. `udp_flows` are those of its table.
  void resume(std::span<const Flow> udp_flows, std::span<const KeptFlow> kept);

  void set_services(MachineServices services);
  void name(const NamedTargets& named);
  // Before a player's packet is given to the kernel.
  void prepare(Bytes packet);
  // Before the servers' packets are passed on, so that no connection opens on a target that is not saved.
  void save_learnt();
  // Tells the kernel whose player a server's packet is for, if it is for one.
  void recognise(Bytes reply, IsHeld is_held);

  // These are for the thread that watches the network.
  void set_devices(const std::map<unsigned, Device>& devices);
  // It grows when a port gets a target. It is 1 once the file has been read, and 0 before that.
  uint64_t changes() const { return changes_; }

 private:
  struct Record {
    bpf::PortKey port;
    bpf::Target target;
  };
  struct Entry {
    bpf::Target target;
    size_t position = 0;  // In the file.
  };

  // A successor reads the file only when its predecessor has stopped writing it.
  void load();
  std::optional<bpf::Target> named_for(const bpf::PortKey& port) const;
  std::optional<ServiceId> service_of(const bpf::PortKey& port) const;
  void apply_name(const bpf::PortKey& port, bool is_in_use);
  void give_kernel(const bpf::PortKey& port, const bpf::Target& target);
  void index(const bpf::PortKey& port, const bpf::Target& target);
  void save(const bpf::PortKey& port, const bpf::Target& target);
  bpf::Target target_of(const Flow& flow) const;
  void remind_kernel(std::span<const KeptFlow> flows);

  MachineServices services_;
  std::vector<IpAddress> anycast_;
  bpf::HostState& state_;
  BpfMap<bpf::PortKey, bpf::PortTarget> port_targets_;
  BpfMap<bpf::FlowKey, bpf::FlowTarget> flow_targets_;
  BpfMap<bpf::FlowKey, bpf::Question> questions_;
  BpfMap<bpf::PortKey, bool> servers_;
  BpfMap<bpf::PortKey, bool> learnt_;
  RecordFile<Record> file_;
  bool is_loaded_ = false;
  bool is_named_ = false;
  std::optional<uint32_t> learnt_seen_;
  NamedTargets named_;
  absl::flat_hash_map<bpf::PortKey, Entry> ports_;
  size_t records_ = 0;
  absl::flat_hash_map<bpf::PortKey, absl::flat_hash_set<bpf::PortKey>> ports_by_server_;
  std::atomic<uint64_t> changes_ = 0;
  mutable std::mutex mutex_;  // For these addresses, and for changes to `named_` and the services.
  absl::flat_hash_set<IpAddress> own_addresses_;
};

}  // namespace ff
