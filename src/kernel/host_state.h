// The parts of host.cc share these maps, and the notes that its programs leave on a packet for each other.
#pragma once

#include "kernel/helpers.h"
#include "kernel/host_maps.h"

BPF_MAP(devices, uint32_t, ff::bpf::HostDevices, BPF_MAP_TYPE_ARRAY, 1);
BPF_SHARED_ARRAY(state, ff::bpf::HostState, 1);
BPF_MAP(anycast, ff::IpAddress, uint8_t, BPF_MAP_TYPE_HASH, 1);

namespace ff::bpf {

// In `tc_index`. Linux puts there the class that a later filter gives, so these are no likely classes.
//
// A packet meets the same filter again on the card beneath a VLAN, a macvlan or a bridge.
constexpr uint32_t kSeen = 0x7fa0;
// A player's packet to which we have given another destination, a local one or a container's.
constexpr uint32_t kTurnedLocally = 0x7fa1;
constexpr uint32_t kTurnedAway = 0x7fa2;
constexpr uint32_t kTurnedAwayAtFirst = 0x7fa8;  // Its flow has yet to note which container hears it.
// A copy of a reply for netfilter, before and after it has come in. It must not leave the host.
constexpr uint32_t kToShow = 0x7fa3;
constexpr uint32_t kShown = 0x7fa4;
// A player's packet that needs no further step, until it has come in again: see routine.h.
constexpr uint32_t kRoutine = 0x7fa5;
constexpr uint32_t kRoutineTied = 0x7fa7;
// A container's packet that is for no player, though a bridge's NAT may make it look so.
constexpr uint32_t kLeftToHost = 0x7fa6;
// A player's packet that keeps its destination. The other bits are those of the port that it has asked.
constexpr uint32_t kAsIs = 0x8000;

constexpr uint32_t kRecent = 4096;

inline bool is_anycast(const IpAddress& address) { return anycast.find(address) != nullptr; }

// A host on which no port has ever had a target is spared their lookups.
inline bool has_targets() {
  const HostState* host = state.find(0);
  return host != nullptr && load_once(host->has_targets) != 0;
}

// While no agent runs, nobody is a player, and the host's other clients must not wait for one.
inline bool has_agent() {
  constexpr uint32_t kGoneAfterS = 7;
  const HostState* host = state.find(0);
  return host != nullptr && seconds_now() <= load_once(host->agent_at_s) + kGoneAfterS;
}

}  // namespace ff::bpf
