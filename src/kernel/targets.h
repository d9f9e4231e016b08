// A server in a container has another address and port than its players ask. The host's NAT could lead them
// there, but it forgets flows, and then takes a server's next packet for the start of another. So a port has
// a target, to which we map it by a rule that needs no memory of netfilter's. The agent names a target, or it
// is learnt from where the host's NAT delivers a flow's first packet.
#pragma once

#include "kernel/questions.h"

BPF_MAP_WITH_FLAGS(port_targets, ff::bpf::PortKey, ff::bpf::PortTarget, BPF_MAP_TYPE_HASH,
                   ff::bpf::kMostTargets, BPF_F_NO_PREALLOC);
BPF_MAP(flow_targets, ff::bpf::FlowKey, ff::bpf::FlowTarget, BPF_MAP_TYPE_LRU_HASH, ff::bpf::kMostKnownFlows);
// The ports whose new targets the agent has yet to save.
BPF_MAP(learnt, ff::bpf::PortKey, bool, BPF_MAP_TYPE_HASH, ff::bpf::kRecent);
// The targets' addresses that have not answered the agent's last question, and the UDP flows that send to
// them.
BPF_MAP(vanished, ff::IpAddress, bool, BPF_MAP_TYPE_HASH, ff::bpf::kRecent);
BPF_MAP(stranded, ff::bpf::FlowKey, ff::bpf::Stranded, BPF_MAP_TYPE_LRU_HASH, ff::bpf::kMostDroppedFlows);

namespace ff::bpf {

inline FlowTarget* find_flow_target(const FlowKey& flow) {
  FlowTarget* known = flow_targets.find(flow);
  return known != nullptr && seconds_now() <= known->used_at_s + kFlowLifeS ? known : nullptr;
}

inline FlowTarget* set_flow_target(const FlowKey& flow, const Target& target, bool is_mapped) {
  flow_targets.put(flow, {target, seconds_now(), is_mapped});
  return flow_targets.find(flow);
}

// For a datagram to a vanished target. True once its player has been told so for as long as a closed port
// keeps a flow.
inline bool has_given_up(const FlowKey& flow) {
  constexpr auto kToldForMs = static_cast<uint32_t>((kLinger + kAnswerDue) / 1ms);
  const uint32_t now = milliseconds_now();
  Stranded* known = stranded.find(flow);
  if (known == nullptr) stranded.put(flow, {now, now});
  if (known != nullptr) known->last_at_ms = now;
  return known != nullptr && now - known->first_at_ms > kToldForMs;
}

// For a datagram that the host's NAT has led to `target`. True if its flow began at another server, whose
// port has since been given away. The flow then gets errors, as it would at a closed port.
[[gnu::noinline]] static inline bool is_displaced(const FlowKey& flow, const Target& target,
                                                  uint32_t station) {
  FlowTarget* known = flow.is_tcp == 0 && has_targets() ? find_flow_target(flow) : nullptr;
  if (known == nullptr || known->target.origin != Origin::kLearnt) return false;
  const Target& first = known->target;
  const bool is_same_machine = first.server.address == target.server.address ||
                               (first.is_local && target.is_local) ||
                               (station != 0 && station == known->station);
  if (is_same_machine && first.server.port == target.server.port) {
    known->station = station;
    if (std::exchange(known->is_displaced, 0) != 0) stranded.erase(flow);
    return false;
  }
  known->is_displaced = 1;
  return !has_given_up(flow);
}

// A player's packet that we have left as it was has come to `target`. Only a new flow speaks for its port.
[[gnu::noinline]] static inline void learn(const FlowKey& flow, const Target& target, uint32_t station,
                                           bool is_new) {
  HostState* host = state.find(0);
  if (host == nullptr || (target.origin == Origin::kNone && host->has_targets == 0)) return;
  const PortKey key{flow.end, flow.is_tcp};
  PortTarget* port = port_targets.find(key);
  const FlowTarget* known = find_flow_target(flow);
  if (target.origin == Origin::kNone && (port == nullptr || (known == nullptr && !is_new))) return;
  if (known != nullptr && known->target == target && flow.is_tcp == 0) return;
  // Netfilter sees none of a container's replies, and TCP cannot be tracked without them.
  if (FlowTarget* noted = set_flow_target(flow, target, flow.is_tcp != 0 && !target.is_local))
    noted->station = station;
  if (port == nullptr) {
    static constexpr PortTarget kBlank;
    port_targets.put(key, kBlank);
    port = port_targets.find(key);
  }
  if (port == nullptr || port->target.origin > Origin::kLearnt || port->target == target) return;
  port->target = target;
  if (target.origin != Origin::kNone)
    servers.put(server_key(target.server, flow.is_tcp != 0, target.is_local), target.is_local);
  host->has_targets = 1;
  learnt.put(key, true);
  __sync_fetch_and_add(&host->learnt, 1);
}

}  // namespace ff::bpf
