// A host behind a source check sends its replies to a forwarder in tunnels: see
// fabric/replies/reply_sender.h.
#pragma once

#include "kernel/hand.h"
#include "packet/dscp.h"

BPF_SHARED_ARRAY(exit_table, ff::ExitTable, 1);

namespace ff::bpf {

// What the packet will be on the wire, or each of its segments. A virtual link may pass a long packet uncut,
// and Linux could not cut a UDP one once it has been in a tunnel. So that goes to the agent, in pieces.
inline uint32_t wire_bytes(__sk_buff* skb, const SkbHeaders& packet) {
  if (skb->gso_size == 0) return packet.total_bytes;
  std::array<uint8_t, 1> words{};
  if (!packet.is_tcp() || !Skb(skb, packet).load_whole(packet.transport_at + 12, words)) return UINT32_MAX;
  return packet.transport_at + (words[0] >> 4) * 4 + skb->gso_size;
}

// Sets `hand.reply_way`, and for a tunnel `hand.exit`.
[[gnu::noinline]] static inline void choosing_way(__sk_buff* skb, Hand& hand) {
  const ExitTable* table = exit_table.find(0);
  hand.reply_way = ReplyWay::kDirect;
  if (table == nullptr || load_once(table->is_on) == 0) return;
  const uint32_t version = load_once(table->version);
  order_loads();
  const uint32_t place = load_once(table->of_share[share_of(hand.packet.destination.address)]);
  hand.exit = table->exits[place % ExitTable::kMost];
  hand.exit_key = table->key;
  order_loads();
  const bool fits = wire_bytes(skb, hand.packet) <= hand.exit.largest_packet &&
                    hand.packet.total_bytes <= UINT16_MAX - ReplyWrapping::bytes(false);
  hand.reply_way =
      fits && load_once(table->version) == (version & ~1U) ? ReplyWay::kTunnel : ReplyWay::kAgent;
}

[[gnu::noinline]] static inline void sign_reply(__sk_buff* skb, Hand& hand) {
  ReplyWrapping& wrapping = hand.exit.wrapping;
  wrapping.header.token = wrapping.header.token_for(hand.parsed.flow, hand.exit_key);
  wrapping.port = hand.exit.port_for(hand.parsed.flow.client.address);
  std::array<uint8_t, 2> start{};
  Skb(skb, hand.packet).load_whole(0, start);
  wrapping.dscp = dscp_of(start);
}

// Linux gives each segment of a long packet a copy of the wrapping.
template <bool kV4>
[[gnu::noinline]] static bool wrap_reply(__sk_buff* skb, const Hand& hand) {
  constexpr uint64_t kFlags = BPF_F_ADJ_ROOM_FIXED_GSO | BPF_F_ADJ_ROOM_ENCAP_L4_UDP |
                              (kV4 ? BPF_F_ADJ_ROOM_ENCAP_L3_IPV4 : BPF_F_ADJ_ROOM_ENCAP_L3_IPV6);
  alignas(8) std::array<uint8_t, ReplyWrapping::bytes(kV4)> bytes;
  hand.exit.wrapping.write<kV4>(bytes.data(), hand.packet.total_bytes,
                                static_cast<uint16_t>(call<BPF_FUNC_get_prandom_u32>()));
  return Skb(skb, hand.packet).address_to({}) &&
         call<BPF_FUNC_skb_adjust_room>(skb, bytes.size(), BPF_ADJ_ROOM_MAC, kFlags) == 0 &&
         call<BPF_FUNC_skb_store_bytes>(skb, ETH_HLEN, bytes.data(), bytes.size(), BPF_F_RECOMPUTE_CSUM) == 0;
}

// For a parsed reply that may pass without the agent.
[[gnu::noinline]] static inline int sending_to_exit(__sk_buff* skb, Hand& hand, uint32_t tun) {
  sign_reply(skb, hand);
  const bool v4 = hand.exit.wrapping.to.address.is_v4();
  if (!(v4 ? wrap_reply<true>(skb, hand) : wrap_reply<false>(skb, hand))) return redirect(tun);
  return redirect_to_neighbour(hand.exit.device);
}

// The device for a tunnel that the agent has made, or 0 for any other packet.
[[gnu::noinline]] static inline uint32_t device_to_exit(__sk_buff* skb, Hand& hand, const Endpoint& agent) {
  const ExitTable* table = exit_table.find(0);
  const Skb packet(skb, hand.packet);
  static_assert(ReplyHeader::kBytes == TunnelHeader::kBytes);
  if (table == nullptr || packet.source.address != agent.address ||
      (packet.source.port ^ agent.port) >= kReplyPorts ||
      !packet.load_whole(packet.udp_payload_at(), hand.tunnel) || !ReplyHeader::begins(hand.tunnel))
    return 0;
  const NodeId named = ReplyHeader::read(hand.tunnel.data()).exit;
  for (const LentExit& exit : table->exits) {
    if (exit.wrapping.header.exit == named) return load_once(exit.device);
  }
  return 0;
}

}  // namespace ff::bpf
