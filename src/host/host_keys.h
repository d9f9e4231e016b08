// The agent's tables and the kernel's maps name the same flows and ports. These convert between their keys.
#pragma once

#include <absl/hash/hash.h>

#include <ctime>

#include "kernel/host_maps.h"
#include "packet/flow.h"

namespace ff::bpf {

inline bool operator==(const PortKey& a, const PortKey& b) { return a.end == b.end && a.is_tcp == b.is_tcp; }

template <typename H>
H AbslHashValue(H state, const PortKey& key) {
  return H::combine(std::move(state), key.end, key.is_tcp);
}

inline FlowKey key_of(const Flow& flow) { return {flow.client, flow.service, flow.is_tcp()}; }
inline PortKey port_of(const Flow& flow) { return {flow.service, flow.is_tcp()}; }
inline Flow flow_of(const FlowKey& key) {
  return {key.client, key.end, key.is_tcp != 0 ? Protocol::kTcp : Protocol::kUdp};
}
inline PortKey server_of(const Target& target, bool is_tcp) {
  return server_key(target.server, is_tcp, target.is_local);
}

inline bool is_unsure(Bytes packet) {
  return packet.size() > 8 && packet[packet[0] >> 4 == 6 ? 7 : 8] == kUnsureTtl;
}

// The clock of the programs in the kernel.
inline uint64_t coarse_ms() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  return static_cast<uint64_t>(now.tv_sec * 1000 + now.tv_nsec / 1'000'000);
}
inline uint32_t coarse_s() { return static_cast<uint32_t>(coarse_ms() / 1000); }

}  // namespace ff::bpf
