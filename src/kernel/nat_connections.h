// Notices a TCP connection that the host's NAT has forgotten, as in a flush, by its server's next segment.
// Netfilter takes that for the start of another flow, and gives it the wrong source.
#pragma once

#include "kernel/host_maps.h"
#include "kernel/skb.h"
#include "packet/parse.h"

// Both by player.
BPF_MAP(behind_nat, ff::Endpoint, ff::bpf::NatConnection, BPF_MAP_TYPE_LRU_HASH,
        ff::bpf::kMostNatConnections);
// The agent removes each when netfilter knows it again.
BPF_MAP(forgotten, ff::Endpoint, ff::bpf::ForgottenConnection, BPF_MAP_TYPE_LRU_HASH,
        ff::bpf::kMostForgotten);

namespace ff::bpf {

inline bool has_passed_nat(const __sk_buff* skb, const Skb& packet) {
  if (skb->ingress_ifindex != 0) return true;
  const bpf_sock* socket = skb->sk;
  if (socket == nullptr) return false;
  // The verifier allows no choice between the fields' addresses.
  const uint32_t v4 = load_once(socket->src_ip4);
  const uint32_t v6 = load_once(socket->src_ip6[3]);
  const uint32_t low = packet.v4 ? v4 : v6;
  return socket->src_port != packet.source.port || __builtin_bswap32(low) != packet.source.address.low32();
}

// For a segment that leaves. False if it is of a forgotten connection.
inline bool follow_nat(const __sk_buff* skb, const Skb& packet, const TcpHead& head, bool is_from_anycast) {
  constexpr uint32_t kNear = 1U << 22;
  NatConnection* known = behind_nat.find(packet.destination);
  if (known != nullptr && known->service == packet.source) {
    known->seq = head.seq;
    known->ack = head.ack;
    return true;
  }
  if (known != nullptr && (head.flags & tcp::kSyn) != 0) {
    behind_nat.erase(packet.destination);
  } else if (known != nullptr && !known->is_left_alone && head.seq - known->seq + kNear < 2 * kNear &&
             (head.ack - known->ack + kNear < 2 * kNear)) {
    forgotten.put(packet.destination,
                  {known->service, packet.source, skb->ingress_ifindex != 0, (head.flags & tcp::kRst) != 0});
    return false;
  }
  if (is_from_anycast && has_passed_nat(skb, packet))
    behind_nat.put(packet.destination, {head.seq, head.ack, packet.source});
  return true;
}

// NAT would take the player's segment for a second flow and change its port, which draws a RST.
inline const ForgottenConnection* find_forgotten(const Skb& packet) {
  const ForgottenConnection* connection = forgotten.find(packet.source);
  return connection != nullptr && connection->service == packet.destination ? connection : nullptr;
}

}  // namespace ff::bpf
