// A container's replies skip netfilter. But a firewall may ask that a UDP flow has been answered, and a host
// may choose their route by a mark that netfilter sets. So netfilter is shown a copy of a reply once a
// second.
//
// The copy counts as a multicast frame, which the kernel drops before netfilter has kept a new entry for it.
// On a host that routes by marks, a rule of the agent's lets it go on if it makes no entry. It is then caught
// at its device, and its flow's replies take the same way.
#pragma once

#include <linux/if_packet.h>

#include "kernel/hand.h"
#include "kernel/targets.h"
#include "kernel/watched_packets.h"

namespace ff::bpf {

inline uint32_t routed_marks() {
  const HostState* host = state.find(0);
  return host != nullptr ? load_once(host->routed_marks) : 0;
}

// For a container's reply to a player, after choosing().
[[gnu::noinline]] static inline void showing(__sk_buff* skb, Hand& hand) {
  const SkbHeaders& packet = hand.packet;
  const bool routes_by_marks = routed_marks() != 0;
  Question* question = routes_by_marks || !packet.is_tcp() ? questions.find(hand.peer) : nullptr;
  if (question == nullptr) return;
  hand.turn.mark = routes_by_marks ? question->mark : 0;
  hand.turn.exit = question->exit;
  const uint32_t now = seconds_now();
  if (packet.is_error || packet.is_fragment || question->shown_at_s == now) return;
  const bool has_rested = std::exchange(question->shown_at_s, now) + 1 < now;
  // Netfilter tracks only what its own NAT has led, and TCP only through the handshake.
  const FlowTarget* known = flow_targets.find(hand.flow);
  const bool is_tracked = known != nullptr && known->target.origin == Origin::kLearnt &&
                          (!packet.is_tcp() || (packet.flags & tcp::kSyn) != 0);
  const uint32_t mark = skb->mark;
  skb->mark = is_tracked ? mark : kUntrackedMark;
  skb->tc_index = kToShow;
  call<BPF_FUNC_clone_redirect>(skb, skb->ifindex, uint64_t{BPF_F_INGRESS});
  skb->tc_index = 0;
  skb->mark = mark;
  if (!routes_by_marks || !has_rested) return;
  question->owed = hand.turn.to;
  hand.turn.step = Step::kAgain;
}

[[gnu::noinline]] static inline int copy_arriving(__sk_buff* skb, Hand& hand) {
  if (!read_ip(skb, hand)) return TC_ACT_SHOT;
  // If the firewall rejects the copy, its server must not hear of that.
  if (WatchedPacket* in_hand = watched.find(0)) {
    in_hand->flow.client = hand.packet.source;
    in_hand->kind = Watch::kMisled;
  }
  call<BPF_FUNC_skb_change_type>(skb, PACKET_MULTICAST);
  skb->priority = kShownPriority;
  skb->tc_index = kShown;
  skb->tc_classid = kShown;  // It ends the search with that class, or a later filter's would replace it.
  return TC_ACT_OK;
}

// The host's NAT has given a tracked copy its anycast source. Tcx would let a stolen packet go on.
[[gnu::noinline]] static inline int copy_leaving(__sk_buff* skb, Hand& hand) {
  const SkbHeaders& packet = hand.packet;
  hand.peer = {packet.destination, packet.source, packet.is_tcp()};
  const FlowTarget* tracked = flow_targets.find(hand.peer);
  if (tracked != nullptr) hand.peer.end = tracked->target.server;
  Question* question = questions.find(hand.peer);
  const uint32_t mark = (skb->mark & routed_marks()) != 0 ? skb->mark : 0;
  // A mark that comes from the tracked connection shows on no untracked copy.
  if (question == nullptr || (mark == 0 && tracked == nullptr && question->is_marked_if_tracked))
    return TC_ACT_SHOT;
  question->exit.device = skb->ifindex;
  question->exit.is_ethernet = Skb(skb, packet).read_hardware_addresses(question->exit.addresses.data());
  question->mark = mark;
  question->is_marked_if_tracked = tracked != nullptr;
  return TC_ACT_SHOT;
}

[[gnu::noinline]] static inline int leave_as_marked(__sk_buff* skb, const Hand& hand) {
  const Exit& exit = hand.turn.exit;
  if (exit.is_ethernet != 0) Skb(skb, hand.packet).write_hardware_addresses(exit.addresses.data());
  skb->mark = hand.turn.mark;
  return redirect(exit.device);
}

}  // namespace ff::bpf
