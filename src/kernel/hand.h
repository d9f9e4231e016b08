// The programs of host.cc take a packet through several steps, and the kernel's verifier would follow each
// step once for every way through those before it. It keeps no account of a map's contents, though. So the
// steps pass what they know to each other in a map, which holds the packet that this processor has in hand.
#pragma once

#include "fabric/offload/lent_hold.h"
#include "fabric/replies/lent_exit.h"
#include "kernel/host_state.h"
#include "kernel/skb.h"
#include "wire/tunnel.h"

namespace ff::bpf {

struct FragmentKey {
  IpAddress source;
  IpAddress destination;
  uint32_t id;
};

enum class Step : uint8_t {
  kNone,       // The packet stays as it is.
  kTracked,    // It gets the other end.
  kUntracked,  // So it does, and netfilter must not track it.
  kAround,     // So it does, and it goes to `device` at once.
  kUnsure,     // The agent must look for its hold.
  kAgain,      // It comes in once more, behind its copy.
  kDrop,
};

// What becomes of a packet, and of its datagram's later fragments.
struct Turn {
  uint32_t device;
  alignas(4) Endpoint to;
  Step step;
  bool is_local;
  uint16_t client_port;  // That it gets too, or 0.
  // For a container's reply: the gateway of `device`, or the way that its mark chooses.
  bpf_redir_neigh gateway;
  uint32_t mark;
  Exit exit;
};

enum class ReplyWay : uint8_t { kDirect, kTunnel, kAgent };

// What one step leaves for the next.
struct Hand {
  SkbHeaders packet;
  alignas(4) IpAddress sender;  // An ICMP error's own source.
  bool has_ends;
  Turn turn;
  FlowKey flow;
  FlowKey peer;
  Target target;  // Where the host's NAT has led it.
  Packet parsed;
  HoldNews news;
  SlotKey slot_key;
  uint32_t slot_version;
  uint32_t service;  // Of that slot's hold.
  uint32_t socket_number;
  int verdict;
  bool has_target;
  bool lacks_target;
  bool is_routine;
  bool is_tied;         // See tying().
  bool has_met_lookup;  // The program at socket lookups has run. It ends with the agent.
  bool is_asking;       // A socket lookup is our own.
  ReplyWay reply_way;
  bool lacks_station;
  LentExit exit;
  SipKey exit_key;
  alignas(8) std::array<uint8_t, TunnelHeader::kBytes> tunnel;
  alignas(8) FragmentKey datagram;
  bpf_sock_tuple tuple;
  bpf_fib_lookup route;
};

BPF_MAP(hands, uint32_t, Hand, BPF_MAP_TYPE_PERCPU_ARRAY, 1);
BPF_MAP(fragments, FragmentKey, Turn, BPF_MAP_TYPE_LRU_HASH, kRecent);

inline bool is_syn(const SkbHeaders& packet) { return (packet.flags & (tcp::kSyn | tcp::kAck)) == tcp::kSyn; }

inline int redirect(uint32_t device, uint64_t flags = 0) {
  return static_cast<int>(call<BPF_FUNC_redirect>(device, flags));
}

inline int redirect_to_neighbour(uint32_t device) {
  return static_cast<int>(call<BPF_FUNC_redirect_neigh>(device, nullptr, 0, uint64_t{0}));
}

[[gnu::noinline]] static inline bool read_ip(__sk_buff* skb, Hand& hand) {
  Skb packet(skb);
  if (!packet.read_ip()) return false;
  hand.packet = packet;
  return true;
}

// False unless it is IP.
[[gnu::noinline]] static inline bool reading(__sk_buff* skb, Hand& hand) {
  if (!read_ip(skb, hand)) return false;
  Skb packet(skb, hand.packet);
  hand.sender = packet.source.address;
  hand.has_ends = packet.read_ends();
  hand.packet = packet;
  return true;
}

// For a fragment: the first one's turn is kept, and the others get it.
[[gnu::noinline]] static inline void share_turn(Hand& hand) {
  const SkbHeaders& packet = hand.packet;
  hand.datagram = {packet.source.address, packet.destination.address, packet.fragment_id};
  if (!packet.is_later_fragment)
    return hand.turn.step != Step::kNone ? fragments.put(hand.datagram, hand.turn)
                                         : fragments.erase(hand.datagram);
  if (const Turn* first = fragments.find(hand.datagram)) hand.turn = *first;
}

[[gnu::noinline]] static inline void turn_client(__sk_buff* skb, Hand& hand, bool is_source) {
  Skb(skb, hand.packet).set_port(hand.turn.client_port, is_source);
  if (!is_source) hand.packet.destination.port = hand.turn.client_port;
}

[[gnu::noinline]] static inline void apply_turn(__sk_buff* skb, Hand& hand, bool is_to_source) {
  Skb(skb, hand.packet).set_end(hand.turn.to, is_to_source);
  if (hand.turn.client_port != 0) turn_client(skb, hand, !is_to_source);
  if (!is_to_source) return;
  hand.packet.source = hand.turn.to;
  hand.sender = hand.turn.to.address;
}

}  // namespace ff::bpf
