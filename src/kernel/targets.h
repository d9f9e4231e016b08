// A server in a container has another address and port than its players ask. The host's NAT could lead them
// there, but it forgets flows, and then takes a server's next packet for the start of another. So a flow has
// a target, to which we map it by a rule that needs no memory of netfilter's. The agent notes that here from
// the flow's hold. If it names none, the host's NAT chooses with the flow's first packet, and the agent is
// told.
#pragma once

#include "kernel/questions.h"

// The ports on which some flow has a target. Their flows pass without the agent only while they have a note.
BPF_MAP_WITH_FLAGS(targeted_ports, ff::bpf::PortKey, bool, BPF_MAP_TYPE_HASH, ff::bpf::kMostTargets,
                   BPF_F_NO_PREALLOC);
BPF_GROWING_MAP(flow_targets, ff::bpf::FlowKey, ff::bpf::FlowTarget);
// By a container's address: the host's end of its link, which goes with it.
BPF_MAP_WITH_FLAGS(target_links, ff::IpAddress, uint32_t, BPF_MAP_TYPE_HASH, 16 * ff::bpf::kRecent,
                   BPF_F_NO_PREALLOC);
// Their servers' ports, for the few flows that have a `seen_port`. Unlike their notes, these are never pushed
// out.
BPF_MAP_WITH_FLAGS(second_flows, ff::bpf::FlowKey, uint32_t, BPF_MAP_TYPE_HASH, 16 * ff::bpf::kRecent,
                   BPF_F_NO_PREALLOC);
BPF_QUEUE(flow_news, ff::bpf::FlowNews, 4 * ff::bpf::kRecent);

namespace ff::bpf {

inline FlowTarget* find_flow_target(const FlowKey& flow) {
  return has_targets() ? flow_targets.find(flow) : nullptr;
}

inline bool is_on_targeted_port(const FlowKey& flow) {
  return has_targets() && targeted_ports.find({flow.end, flow.is_tcp}) != nullptr;
}

[[gnu::noinline]] static inline bool add_targeted_port(const FlowKey& flow) {
  if (is_on_targeted_port(flow)) return true;
  targeted_ports.put({flow.end, flow.is_tcp}, true);
  if (HostState* host = state.find(0)) host->has_targets = 1;
  return is_on_targeted_port(flow);
}

[[gnu::noinline]] static inline bool tell_agent(const FlowKey& flow, const Target& target, bool is_displaced,
                                                uint16_t seen_port = 0) {
  HostState* host = state.find(0);
  if (host == nullptr || !flow_news.push({flow, target, is_displaced, seen_port})) return false;
  __sync_fetch_and_add(&host->news, 1);
  return true;
}

[[gnu::noinline]] static inline bool has_heard_own_server(const FlowKey& flow) {
  const Question* question = find_question(peer_of(flow.client, flow.end, false, true));
  return question != nullptr && question->was_answered != 0 && !question->is_translated &&
         question->asked == flow.end;
}

// A container may have been given another address. Without a link of its own, its hardware address may be a
// gateway's.
inline bool is_same_server(const FlowTarget& known, const Target& target, uint32_t station) {
  const Target& first = known.target;
  return first.server.port == target.server.port &&
         (first.server.address == target.server.address || (first.is_local && target.is_local) ||
          (station != 0 && station == known.station && target_links.find(first.server.address) != nullptr));
}

// It may be the next container's, so the flow waits until the agent has asked that address again.
inline bool has_new_station(const FlowKey& flow, const FlowTarget& known, uint32_t station) {
  return flow.is_tcp == 0 && known.is_settled && known.station != 0 && station != 0 &&
         station != known.station;
}

// For a packet that the host's NAT has led to `target`. True if its flow began at another server, whose port
// has since been given away.
[[gnu::noinline]] static inline bool is_displaced(const FlowKey& flow, const Target& target,
                                                  uint32_t station) {
  constexpr uint32_t kBetweenNewsMs = 100;
  FlowTarget* known = find_flow_target(flow);
  if (known == nullptr || known->target.origin == Origin::kNone) {
    if (target.server == flow.end || (flow.is_tcp == 0 && !has_heard_own_server(flow))) return false;
    // Only the agent knows whether that was an earlier flow of the tuple's, and it gets the next datagram.
    if (known == nullptr) return flow.is_tcp == 0 && add_targeted_port(flow);
    if (!known->is_settled) return false;
  } else if (is_same_server(*known, target, station) && !has_new_station(flow, *known, station)) {
    known->station = station;
    known->is_displaced = false;
    return false;
  }
  const uint32_t now = milliseconds_now();
  if (!std::exchange(known->is_displaced, true)) known->since_ms = now;
  if (now - known->told_at_ms >= kBetweenNewsMs && tell_agent(flow, target, true)) known->told_at_ms = now;
  return true;
}

// For such a packet that is not displaced. False if it must be dropped, since the agent would not know its
// way.
[[gnu::noinline]] static inline bool learn(const FlowKey& flow, const Target& target, uint32_t station,
                                           uint16_t seen_port = 0) {
  // Netfilter sees none of a container's replies, and TCP cannot be tracked without them. Nor would it choose
  // the same port for a client again, once it had forgotten.
  const bool is_mapped = (flow.is_tcp != 0 && target.device != 0) || seen_port != 0;
  if (FlowTarget* known = find_flow_target(flow); known != nullptr && known->target == target) {
    if (flow.is_tcp != 0) known->is_mapped = is_mapped;
    return true;
  }
  if (!add_targeted_port(flow) || !tell_agent(flow, target, false, seen_port)) return false;
  flow_targets.put(flow, {.target = target,
                          .noted_at_ms = milliseconds_now(),
                          .is_mapped = is_mapped,
                          .station = station,
                          .seen_port = seen_port});
  if (!target.hides_player())
    servers.put(server_key(target.server, flow.is_tcp != 0, target.is_local), target.is_local);
  return true;
}

}  // namespace ff::bpf
