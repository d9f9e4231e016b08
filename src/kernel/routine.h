// Most tunnels bring a packet for a local server that has got the flow's last one unchanged. The steps of
// to_server.h would take it through thirty calls and five hash maps, and change nothing but a time. This
// makes the same checks on the packet in place, with one lookup, and leaves any other to those steps.
#pragma once

#include <linux/if_packet.h>

#include "kernel/glance.h"
#include "kernel/to_server.h"

namespace ff::bpf {

// The words from `at` bytes after an Ethernet header. Null unless `size` bytes lie there in one piece.
inline const Word* words_in(const __sk_buff* skb, uint32_t at, uint32_t size) {
  // NOLINTBEGIN(*-no-int-to-ptr)
  const auto* start = reinterpret_cast<const uint8_t*>(uintptr_t{load_once(skb->data)}) + ETH_HLEN + at;
  const auto* end = reinterpret_cast<const uint8_t*>(uintptr_t{load_once(skb->data_end)});
  // NOLINTEND(*-no-int-to-ptr)
  return start + size <= end ? reinterpret_cast<const Word*>(start) : nullptr;
}

// For the plain packet from `at` to the frame's end.
inline bool glance_in_place(const __sk_buff* skb, uint32_t at, Glance& seen, FlowKey& flow) {
  const auto reach = [&](uint32_t size) { return words_in(skb, at, size); };
  const uint32_t size = skb->len - ETH_HLEN - at;
  if (!(glance_at<true>(reach, size, seen) || glance_at<false>(reach, size, seen)) || !seen.is_plain)
    return false;
  const auto [client, service] = std::bit_cast<std::array<IpAddress, 2>>(seen.key.words);
  flow = {{client, static_cast<uint16_t>(seen.key.ports)},
          {service, static_cast<uint16_t>(seen.key.ports >> 16)},
          seen.key.protocol == headers::kTcp};
  return true;
}

// It fills in what unwrapping() needs, and `hand.flow`.
template <bool kV4>
bool read_tunnel_in_place(__sk_buff* skb, Hand& hand, const Endpoint& agent) {
  constexpr uint32_t kHeaderAt = headers::ip_bytes(kV4) + headers::kUdpBytes;
  constexpr uint32_t kInnerAt = kHeaderAt + TunnelHeader::kBytes;
  Glance seen;
  if (!glance_at<kV4>([&](uint32_t size) { return words_in(skb, 0, size); }, skb->len - ETH_HLEN, seen) ||
      !seen.is_plain || seen.key.protocol != headers::kUdp || seen.key.ports >> 16 != agent.port ||
      std::bit_cast<std::array<IpAddress, 2>>(seen.key.words)[1] != agent.address)
    return false;
  // A card may have left all but the outer headers in its own buffer.
  const uint32_t head_bytes =
      std::min<uint32_t>(skb->len, ETH_HLEN + kInnerAt + headers::kIpv6Bytes + headers::kTcpBytes);
  if (load_once(skb->data_end) - load_once(skb->data) < head_bytes)
    call<BPF_FUNC_skb_pull_data>(skb, head_bytes);
  const Word* header = words_in(skb, kHeaderAt, TunnelHeader::kBytes);
  if (header == nullptr || (header[0] & 0xff) != kTunnelMarker) return false;
  __builtin_memcpy(hand.tunnel.data(), header, TunnelHeader::kBytes);
  hand.packet.v4 = kV4;
  hand.packet.transport_at = headers::ip_bytes(kV4);
  hand.packet.total_bytes = seen.size;

  if (!glance_in_place(skb, kInnerAt, seen, hand.flow)) return false;
  Packet& packet = hand.parsed;
  packet.flow = {hand.flow.client, hand.flow.end, Protocol{seen.key.protocol}};
  const uint32_t ip_bytes = headers::ip_bytes(packet.flow.is_v4());
  const auto read = [&](auto reader, uint32_t header_bytes) {
    const auto* start = reinterpret_cast<const uint8_t*>(words_in(skb, kInnerAt + ip_bytes, header_bytes));
    return start != nullptr &&
           reader({start, seen.size - ip_bytes}, headers::ends_of(packet.flow, Direction::kToServer),
                  packet) <= PacketKind::kUdp;
  };
  return seen.key.protocol == headers::kTcp ? read(headers::read_tcp, headers::kTcpBytes)
                                            : read(headers::read_udp, headers::kUdpBytes);
}

// Whether a socket at another of the host's addresses is connected to the client: see own_sockets.h.
inline bool is_connected_elsewhere(__sk_buff* skb, Hand& hand) {
  const bool outer_v4 = std::exchange(hand.packet.v4, hand.flow.client.address.is_v4());
  hand.turn.to = hand.flow.end;
  const bool is_found = find_connected_socket</*kOnlyElsewhere=*/true>(skb, hand);
  hand.packet.v4 = outer_v4;
  return is_found;
}

// Sets `hand.is_routine`. A datagram is routine if it repeats its client's last question.
[[gnu::noinline]] static inline void recognising(__sk_buff* skb, Hand& hand, const HostDevices& host) {
  hand.is_routine = false;
  if (skb->gso_size != 0 || !(skb->protocol == __builtin_bswap16(ETH_P_IP)
                                  ? read_tunnel_in_place<true>(skb, hand, host.fabric)
                                  : skb->protocol == __builtin_bswap16(ETH_P_IPV6) &&
                                        read_tunnel_in_place<false>(skb, hand, host.fabric)))
    return;
  order_loads();  // The verifier need not follow the rest once for each kind of packet.
  const FlowKey& flow = hand.flow;
  if (is_on_targeted_port(flow)) return;
  if (flow.is_tcp != 0) return void(hand.is_routine = dropped.find(flow) == nullptr);

  hand.peer = peer_of(flow.client, flow.end, false, true);
  Question* question = questions.find(hand.peer);
  const uint64_t now_ms = call<BPF_FUNC_ktime_get_coarse_ns, uint64_t>() / 1'000'000;
  const auto now_s = static_cast<uint32_t>(now_ms / 1000);
  if (question == nullptr || !question->is_untroubled || question->is_translated || question->asks_several ||
      now_s > question->used_at_s + kFlowLifeS || question->asked != flow.end ||
      is_connected_elsewhere(skb, hand))
    return;
  question->asked_at_ms = static_cast<uint32_t>(now_ms);
  question->used_at_s = now_s;
  question->is_unanswered = true;
  hand.is_routine = true;
}

// For a routine packet that has been unwrapped. It goes on as in entering().
inline int entering_routinely(__sk_buff* skb, const Hand& hand, const HostDevices& host) {
  const Uplink& uplink = hand.flow.client.address.is_v4() ? host.v4 : host.v6;
  if (skb->ifindex != uplink.device || skb->pkt_type != PACKET_HOST)
    call<BPF_FUNC_skb_store_bytes>(skb, 0, uplink.hardware_address.data(), ETH_ALEN, uint64_t{0});
  skb->tc_index = hand.is_tied ? kRoutineTied : kRoutine;
  return redirect(uplink.device, BPF_F_INGRESS);
}

// For the same at the uplink's ingress.
[[gnu::noinline]] static inline int watching_routinely(__sk_buff* skb) {
  WatchedPacket* watch = watched.find(0);
  Glance seen;
  if (watch == nullptr) return TC_ACT_UNSPEC;
  *watch = {.is_routine = true};
  if (glance_in_place(skb, 0, seen, watch->flow)) watch->buffer = reinterpret_cast<uint64_t>(skb);
  skb->tc_index = kAsIs | watch->flow.end.port;
  return TC_ACT_UNSPEC;
}

// In place of that, for a datagram that must not reach a device which has no program yet. Linux forwards no
// packet that has a socket, whatever the host's NAT says.
[[gnu::noinline]] static inline int tying(__sk_buff* skb, Hand& hand) {
  watching_routinely(skb);
  const WatchedPacket* watch = watched.find(0);
  if (watch == nullptr || watch->buffer == 0) return TC_ACT_SHOT;
  hand.flow = watch->flow;
  hand.packet.v4 = hand.flow.end.address.is_v4();
  set_tuple(hand, hand.flow.end);
  bpf_sock* socket = find_socket<BPF_FUNC_sk_lookup_udp>(
      skb, hand, hand.packet.v4 ? sizeof(hand.tuple.ipv4) : sizeof(hand.tuple.ipv6));
  if (socket == nullptr) return TC_ACT_SHOT;
  const long error = call<BPF_FUNC_sk_assign>(skb, socket, uint64_t{0});
  call<BPF_FUNC_sk_release>(socket);
  return error == 0 ? TC_ACT_UNSPEC : TC_ACT_SHOT;
}

}  // namespace ff::bpf
