// The kernel leads each flow by a note, in maps that are bounded and that go with the agent: see
// kernel/targets.h. This is the packet thread's side of those maps.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "host/growing_map.h"
#include "host/host_keys.h"
#include "packet/time.h"
#include "table/shared_slots.h"

namespace ff {

class FlowNotes {
 public:
  struct Led {
    Flow flow;
    bpf::Target target;
    uint32_t mark = 0;
    bpf::Exit exit{};
    uint16_t seen_port = 0;
  };

  FlowNotes(BpfObject& programs, Inheritance& inheritance, bpf::HostState& state);

  void take_over() const {
    flows_.take_over();
    questions_.take_over();
  }
  // Each call takes a step. A TCP connection has notes only on a host with targets.
  void grow_for(size_t udp_flows, size_t all_flows, Time now) {
    flows_.grow_for(are_in_use() ? all_flows : 0, now);
    questions_.grow_for(are_in_use() ? all_flows : udp_flows, now);
  }

  // Or no flow has had a target since the maps were made.
  bool are_in_use() const { return load_once(state_.has_targets) != 0; }
  bool routes_by_marks() const { return load_once(state_.routed_marks) != 0; }
  // Before any flow is led there. False if the kernel has no room.
  bool add_port(const bpf::PortKey& port, const bpf::Target& target);
  void remove_port(const bpf::PortKey& port) const { ports_.erase(port); }
  // Packets for these addresses are dropped once that device has gone.
  using Links = absl::flat_hash_map<IpAddress, uint32_t>;
  void set_links(const Links& links);
  const Links& links();

  // Before a packet of the flow is given to the kernel. False if it must not be.
  bool lead(const Flow& flow, const bpf::Target& target, uint16_t seen_port, bool is_settled) const;
  // The same for a flow with no target. Returns for how long it has been doubted, and has reached nobody.
  Duration leave_as_asked(const Flow& flow, bool is_settled, bool is_doubted) const;
  // Its packets then come to the agent, and its target no longer speaks for it. False if it had none.
  bool forget(const Flow& flow) const;
  // Whether its port has targets, and leave_as_asked() has yet to be told that it is settled.
  bool is_unsettled(const Flow& flow) const;
  // True if the firewall has dropped a packet that we had mapped. The next ones are left to the host's NAT.
  bool unmap_if_dropped(const Flow& flow) const;
  // The end of the hardware address to which a UDP flow's datagrams have gone, or 0.
  uint32_t station_of(const Flow& flow) const;
  // They may go to another.
  void forget_station(const Flow& flow) const;
  // They reach their container without the host's NAT, as a TCP connection's packets do.
  void lead_round_nat(const Flow& flow) const;
  std::optional<bpf::Question> find_question(const Flow& flow, const bpf::Target& target) const;
  bool has_had_own_server(const Flow& flow) const;
  // The same client's last flow to another port of this target, which could not tell the two apart.
  std::optional<Flow> find_twin(const Flow& flow, const bpf::Target& target) const;
  void forget_twin(const Flow& flow, const bpf::Target& target) const;
  // Also tells the kernel whose replies are for these flows.
  void remind(std::span<const Led> flows) const;

  std::vector<bpf::FlowNews> take_news();
  // For how long the host's NAT has been leading it to another server, if it does.
  std::optional<Duration> displaced_for(const Flow& flow) const;
  bool is_local(const bpf::PortKey& server) const { return servers_.find(server).value_or(true); }

 private:
  bpf::HostState& state_;
  BpfMap<bpf::PortKey, bool> ports_;
  GrowingMap<bpf::FlowKey, bpf::FlowTarget> flows_;
  GrowingMap<bpf::FlowKey, bpf::Question> questions_;
  BpfMap<bpf::PortKey, bool> servers_;
  BpfMap<uint32_t, bpf::FlowNews> news_;
  BpfMap<bpf::FlowKey, bpf::Drops> dropped_;
  BpfMap<IpAddress, uint32_t> links_map_;
  std::optional<Links> links_;
  std::optional<uint32_t> news_seen_;
};

}  // namespace ff
