// Notices a UDP flow that the host's NAT has forgotten, after a rest or a flush, by its server's next
// datagram. That goes to the agent, which gives netfilter its entry again: see node/udp_nat.h.
#pragma once

#include "fabric/timing.h"
#include "kernel/helpers.h"
#include "kernel/host_maps.h"

// The agent asks netfilter where each of these leads.
BPF_MAP(new_flows, ff::bpf::WatchedFlow, bool, BPF_MAP_TYPE_HASH, ff::bpf::kMostNewFlows);
BPF_MAP(nat_players, ff::Endpoint, ff::bpf::NatPlayer, BPF_MAP_TYPE_LRU_HASH, ff::bpf::kMostNatPlayers);
BPF_MAP(strays, ff::bpf::UdpPeer, ff::bpf::Stray, BPF_MAP_TYPE_LRU_HASH, ff::bpf::kMostForgotten);
// The players whose stray datagram is on its way to the agent. Their own follow it there, since NAT would
// take them for a second flow and change their port.
BPF_MAP(waiting, ff::Endpoint, bool, BPF_MAP_TYPE_LRU_HASH, ff::bpf::kMostNewFlows);

namespace ff::bpf {

constexpr auto kUdpFlowLifeS = static_cast<uint32_t>((kUdpIdle + kMargin) / 1s);

// False if the agent has too many to ask about just now.
inline bool report_flow(const WatchedFlow& flow) {
  new_flows.put(flow, true);
  return new_flows.find(flow) != nullptr;
}

// For a datagram between a player and an anycast address. False unless NAT leads one of its flows elsewhere.
inline bool renew_nat_player(const Endpoint& player) {
  NatPlayer* known = nat_players.find(player);
  if (known != nullptr) known->used_at_s = seconds_now();
  return known != nullptr;
}

// For a datagram that leaves with no anycast source. Null unless the agent must see it.
inline Stray* note_if_stray(const UdpPeer& peer) {
  const NatPlayer* known = nat_players.find(peer.player);
  if (known == nullptr || seconds_now() > known->used_at_s + kUdpFlowLifeS) return nullptr;
  if (strays.find(peer) == nullptr) strays.put(peer, {});
  Stray* stray = strays.find(peer);
  if (stray == nullptr || stray->is_unrelated) return nullptr;
  waiting.put(peer.player, true);
  return stray;
}

}  // namespace ff::bpf
