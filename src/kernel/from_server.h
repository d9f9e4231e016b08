// A server's packet must leave from the address and port that its client has asked, whatever the server knows
// of those. These steps find that source, and a way out for a container's packet that avoids netfilter.
#pragma once

#include "kernel/hand.h"
#include "kernel/shown_replies.h"

namespace ff::bpf {

// By player: how its replies leave, unless that is by the uplink. By container: how its packet came in.
BPF_MAP(exits, IpAddress, Exit, BPF_MAP_TYPE_LRU_HASH, 8 * kRecent);

BPF_MAP(link_sources, uint32_t, LinkSources, BPF_MAP_TYPE_LRU_HASH, kRecent);

[[gnu::noinline]] static inline void note_source(const __sk_buff* skb, const Hand& hand) {
  constexpr uint8_t kLinkLocal = 0xfe;
  LinkSources* sources = link_sources.find(LinkSources::key_of(skb->ifindex, hand.packet.v4));
  if (sources == nullptr || hand.sender.bytes[0] == kLinkLocal) return;
  if (hand.sender == sources->doubted) return store_once(sources->has_that, true);
  sources->has_another = true;
}

// For a packet from a server whose flow the agent does not hold, which is in `hand.peer`.
[[gnu::noinline]] static inline Question* note_stranger(Hand& hand) {
  const SkbHeaders& packet = hand.packet;
  const HostDevices* host = devices.find(0);
  if (host == nullptr) return nullptr;
  hand.turn.to = packet.source;
  if (!packet.is_tcp() && is_anycast(packet.source.address))
    hand.turn.to.address = (packet.v4 ? host->v4 : host->v6).source;
  note_question(hand.peer, hand.turn.to, false);
  return questions.find(hand.peer);
}

// A packet from the agent has the TUN device's.
inline const bpf_sock* socket_of(const __sk_buff* skb) {
  return skb->ingress_ifindex == 0 ? skb->sk : nullptr;
}

// A bound socket chooses its source. But connect() binds a wildcard socket too.
inline bool is_bound(const bpf_sock* socket) {
  return socket != nullptr && socket->src_ip4 != 0 && socket->state != BPF_TCP_ESTABLISHED;
}

// Whether a local socket has itself chosen the source of a datagram to a client that asks several addresses.
inline bool has_chosen(__sk_buff* skb, const SkbHeaders& packet, const Question& question) {
  const bpf_sock* socket = socket_of(skb);
  if (socket == nullptr || socket->src_ip4 != 0) return is_bound(socket);
  if (packet.ttl == kRuleTtl) return false;
  const auto cookie = call<BPF_FUNC_get_socket_cookie, uint64_t>(skb);
  if (choosers.find(cookie) != nullptr) return question.asks_several;
  if (!is_anycast(packet.source.address)) return false;
  choosers.put(cookie, true);
  return question.asks_several;
}

inline bool is_local_datagram(const Hand& hand) {
  return hand.turn.is_local && !hand.packet.is_tcp() && !hand.packet.is_error;
}

// Whether the host's NAT has already given a local server's packet the ends of a flow whose client it had
// given another port. The packet would pass for one of the flow that has the client's own port.
[[gnu::noinline]] static inline bool is_led_back(Hand& hand) {
  const SkbHeaders& packet = hand.packet;
  const bool has_rules_source = packet.ttl == kRuleTtl || packet.ttl == kUnsureTtl;
  const bool has_own_port = hand.peer.end.port == packet.source.port;
  if (has_rules_source && has_own_port) return false;
  hand.flow = {packet.destination, packet.source};
  const FlowTarget* known = flow_targets.find(hand.flow);
  if (known != nullptr) return known->seen_port != 0 && known->target.server.port == hand.peer.end.port;
  // NAT may remember the flow for longer than a full map does.
  if (const uint32_t* port = second_flows.find(hand.flow)) return *port == hand.peer.end.port;
  return !has_rules_source && !has_own_port && is_on_targeted_port(hand.flow);
}

// What a server's packet answers, with its key in `hand.peer`. Null if the packet keeps its source for now.
[[gnu::noinline]] static inline Question* find_answered(__sk_buff* skb, Hand& hand) {
  const SkbHeaders& packet = hand.packet;
  const bool is_datagram = is_local_datagram(hand);
  hand.peer = peer_of(packet.destination, packet.source, packet.is_tcp(), hand.turn.is_local);
  // The host itself may complain of a packet for a container.
  if (packet.is_error && is_known_server({packet.destination, packet.source})) hand.peer.end = packet.source;
  // The host's NAT changes a datagram's port if it knows its flow, and also if it takes it for a second one.
  if (const bpf_sock* socket = socket_of(skb); is_datagram && socket != nullptr)
    hand.peer.end.port = socket->src_port;
  if (hand.turn.is_local && !packet.is_tcp() && has_targets() && is_led_back(hand)) return nullptr;
  Question* question = find_question(hand.peer);
  if (hand.peer.end.port != packet.source.port &&
      (question == nullptr || question->asks_several || question->is_guessed != 0))
    return nullptr;
  if (question == nullptr) {
    const bool may_be_by_rule = is_datagram && is_anycast(packet.source.address) && !is_bound(socket_of(skb));
    if (packet.is_error || (!may_be_by_rule && !is_known_server(hand.peer))) return nullptr;
    // The host's own client of an anycast address sends from that, and its NAT leads the answer back.
    if (may_be_by_rule && is_known_server({packet.source, packet.destination})) return nullptr;
    if (packet.ttl == kUnsureTtl || !has_agent()) return note_stranger(hand);
    hand.turn.step = Step::kUnsure;
    return nullptr;
  }
  if (!hand.turn.is_local) return question;
  skb->tc_index = kSeen;
  question->was_answered = 1;
  if (question->is_translated || (is_datagram && !has_chosen(skb, packet, *question))) return question;
  question->used_at_s = seconds_now();
  question->is_unanswered = false;
  return nullptr;
}

// Sets `hand.turn` to the source that a server's packet must leave with.
[[gnu::noinline]] static inline void find_source(__sk_buff* skb, Hand& hand) {
  const SkbHeaders& packet = hand.packet;
  Turn& turn = hand.turn;
  Question* question = is_local_datagram(hand) || has_targets() ? find_answered(skb, hand) : nullptr;
  if (question == nullptr) return;
  answer(*question, turn.to);
  turn.client_port = question->own_port;
  if ((packet.flags & (tcp::kSyn | tcp::kFin | tcp::kRst)) != 0)
    question->is_open = (packet.flags & tcp::kSyn) != 0;
  if (turn.to == packet.source && turn.client_port == 0) {
    if (!turn.is_local) skb->tc_index = kLeftToHost;
    return;
  }
  if (!is_anycast(turn.to.address)) {
    if (!is_local_datagram(hand) || !is_anycast(packet.source.address)) return;
    if (!question->is_translated) question->turns_to = packet.source.address;
  } else if (turn.is_local && !is_anycast(packet.source.address) && !is_known_server(hand.peer)) {
    servers.put({hand.peer.end, hand.peer.is_tcp}, true);
  }
  turn.step = Step::kTracked;
}

// The host's NAT has forgotten a flow if its local server's packet leaves with the target's own source.
inline void map_if_forgotten(const SkbHeaders& packet, Hand& hand) {
  hand.flow = {packet.destination, hand.turn.to, packet.is_tcp()};
  if (hand.turn.client_port != 0) hand.flow.client.port = hand.turn.client_port;
  FlowTarget* known = find_flow_target(hand.flow);
  if (known != nullptr && hand.turn.is_local && known->target.server == packet.source)
    known->is_mapped = true;
}

// A packet from a server gets the source that its client has asked, unless `hand.turn` then says otherwise.
[[gnu::noinline]] static inline void choosing(__sk_buff* skb, Hand& hand, bool is_local) {
  const SkbHeaders& packet = hand.packet;
  hand.turn = {.is_local = is_local};
  if (hand.has_ends) {
    // A macvlan container's packet leaves by the host's card without having come in, as the host's own do.
    if (is_local && !packet.is_tcp() && !packet.is_error && has_targets() &&
        !is_anycast(packet.source.address)) {
      hand.peer = {packet.destination, packet.source};
      hand.turn.is_local = !is_known_server(hand.peer);
    }
    find_source(skb, hand);
    if (hand.turn.step == Step::kTracked) map_if_forgotten(packet, hand);
  }
  if (packet.is_fragment && is_local) share_turn(hand);
}

[[gnu::noinline]] static inline void applying(__sk_buff* skb, Hand& hand) {
  const bool is_unsure = hand.turn.step == Step::kUnsure;
  if (is_unsure != (hand.packet.ttl == kUnsureTtl)) {
    const uint8_t ttl = is_unsure ? kUnsureTtl : kRuleTtl;
    Skb(skb, hand.packet).set_ttl(ttl);
    hand.packet.ttl = ttl;
  }
  if (hand.turn.step == Step::kTracked) apply_turn(skb, hand, true);
}

inline void note_exit(__sk_buff* skb, const SkbHeaders& packet, const IpAddress& address) {
  Exit exit{.device = skb->ifindex};
  exit.is_ethernet = Skb(skb, packet).read_hardware_addresses(exit.addresses.data());
  if (const Exit* known = exits.find(address); !known || *known != exit) exits.put(address, exit);
}

// Notes in `hand.turn` how the host would forward the packet, and returns the kernel's verdict.
inline long find_route(__sk_buff* skb, Hand& hand) {
  const SkbHeaders& packet = hand.packet;
  constexpr uint8_t kInet = 2;
  constexpr uint8_t kInet6 = 10;
  bpf_fib_lookup& route = hand.route;
  route = {.family = packet.v4 ? kInet : kInet6, .l4_protocol = packet.protocol, .ifindex = skb->ifindex};
  route.tot_len = skb->gso_size == 0 ? static_cast<uint16_t>(packet.total_bytes) : 1;
  __builtin_memcpy(route.ipv6_src, &packet.source.address, sizeof(IpAddress));
  __builtin_memcpy(route.ipv6_dst, &packet.destination.address, sizeof(IpAddress));
  if (packet.v4) {
    route.ipv4_src = route.ipv6_src[3];
    route.ipv4_dst = route.ipv6_dst[3];
  }
  const long found = call<BPF_FUNC_fib_lookup>(skb, &route, sizeof(route), uint64_t{0});
  hand.turn.device = route.ifindex;
  hand.turn.gateway.nh_family = route.family;
  __builtin_memcpy(hand.turn.gateway.ipv6_nh, route.ipv6_dst, sizeof(route.ipv6_dst));
  return found;
}

// The same for the way that showing() has given it.
inline long check_marked_route(__sk_buff* skb, Hand& hand) {
  uint32_t bytes = skb->gso_size == 0 ? hand.packet.total_bytes : 1;
  hand.turn.device = hand.turn.exit.device;
  const long fit = call<BPF_FUNC_check_mtu>(skb, hand.turn.device, &bytes, 0, uint64_t{0});
  return fit > 0 ? long{BPF_FIB_LKUP_RET_FRAG_NEEDED} : fit;
}

// For a packet that may be a container's, after choosing(). A datagram or its fragment that is too long for
// its way out goes to the agent to be split. The host sees to any other such packet.
[[gnu::noinline]] static inline void routing(__sk_buff* skb, Hand& hand) {
  const SkbHeaders& packet = hand.packet;
  Turn& turn = hand.turn;
  if (turn.step == Step::kUnsure) note_exit(skb, packet, packet.source.address);
  if (turn.step == Step::kTracked && hand.has_ends) showing(skb, hand);
  if (turn.step == Step::kTracked) {
    const long found = turn.mark != 0 ? check_marked_route(skb, hand) : find_route(skb, hand);
    if (found == BPF_FIB_LKUP_RET_FRAG_NEEDED && !packet.is_tcp() && !packet.is_error) {
      turn.device = 0;
    } else if (found != BPF_FIB_LKUP_RET_SUCCESS && found != BPF_FIB_LKUP_RET_NO_NEIGH) {
      turn.step = Step::kNone;
    }
  }
  if (packet.is_fragment && (packet.is_later_fragment || turn.step != Step::kNone)) share_turn(hand);
  if (turn.is_local) turn.step = Step::kNone;  // That turn is for following().
}

}  // namespace ff::bpf
