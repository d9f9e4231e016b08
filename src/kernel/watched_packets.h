// Finds out which of the players' packets the host drops. The programs of host.cc note the packet that each
// processor is about to take through netfilter, and those of drops.cc hear of its fate.
#pragma once

#include "kernel/helpers.h"
#include "kernel/host_maps.h"

namespace ff::bpf {

enum class Watch : uint8_t {
  kAsIs,    // A player's, with the destination that the player gave it.
  kTurned,  // A player's, with another destination.
  kSyn,     // The same for a SYN. The gate itself notices if that is dropped.
  kTurnedSyn,
  kDirect,  // A datagram to one of the host's own addresses.
  kMisled,  // A player's, which the host's NAT has taken for another flow's.
};

struct WatchedPacket {
  uint64_t buffer = 0;  // Its address in the kernel, or 0 once that may be another packet's.
  FlowKey flow;
  bool is_first = false;  // Of a UDP flow.
  Watch kind = Watch::kAsIs;
  uint32_t fragment_id = 0;
  bool is_routine = false;
};

}  // namespace ff::bpf

BPF_MAP(watched, uint32_t, ff::bpf::WatchedPacket, BPF_MAP_TYPE_PERCPU_ARRAY, 1);
// The agent ends those that stay.
BPF_MAP(dropped, ff::bpf::FlowKey, ff::bpf::Drops, BPF_MAP_TYPE_LRU_HASH, ff::bpf::kMostDroppedFlows);
// The UDP flows whose last datagram has met a closed port.
BPF_MAP(no_socket, ff::bpf::FlowKey, bool, BPF_MAP_TYPE_LRU_HASH, ff::bpf::kMostDroppedFlows);

namespace ff::bpf {

inline void watch(const __sk_buff* skb, const FlowKey& flow, Watch kind, bool is_first,
                  uint32_t fragment_id) {
  if (kind != Watch::kDirect) {
    if (Drops* drops = dropped.find(flow))
      drops->has_later_packet || kind > Watch::kTurned ? dropped.erase(flow)
                                                       : void(drops->has_later_packet = true);
    if (flow.is_tcp == 0) no_socket.erase(flow);
  }
  if (WatchedPacket* packet = watched.find(0))
    *packet = {reinterpret_cast<uint64_t>(skb), flow, is_first, kind, fragment_id};
}

inline void end_watch() {
  if (WatchedPacket* packet = watched.find(0)) packet->buffer = 0;
}

// A datagram is put together in the buffer of its last fragment.
inline void watch_later_fragment(const __sk_buff* skb, const IpAddress& player, uint32_t fragment_id) {
  WatchedPacket* packet = watched.find(0);
  if (packet != nullptr && packet->fragment_id == fragment_id && packet->flow.client.address == player)
    packet->buffer = reinterpret_cast<uint64_t>(skb);
}

}  // namespace ff::bpf
