// A client's packet may have to reach its server at another address or port than it has asked: a target's, or
// that of a connected socket. These steps give it that destination, and note what it has asked.
#pragma once

#include "kernel/own_sockets.h"
#include "kernel/targets.h"
#include "kernel/watched_packets.h"

namespace ff::bpf {

// What a packet has asked, for when NAT has changed it.
struct Ticket {
  Endpoint asked;
  uint16_t is_new;  // None of its flow's packets has been watched.
};

// By player and `tc_index`.
BPF_MAP(tickets, FlowKey, Ticket, BPF_MAP_TYPE_LRU_HASH, 8 * kRecent);

// Whether only the agent knows where the packet in `hand.parsed` must go.
[[gnu::noinline]] static inline bool lacks_target(Hand& hand) {
  const Flow& flow = hand.parsed.flow;
  hand.flow = {flow.client, flow.service, flow.is_tcp()};
  if (!is_on_targeted_port(hand.flow)) return false;
  const FlowTarget* known = flow_targets.find(hand.flow);
  if (known == nullptr || known->is_doubted || known->is_displaced) return true;
  // If the firewall drops untracked packets, the agent reminds the host's NAT of the flow.
  return known->is_mapped && known->target.is_redirect() && dropped.find(hand.flow) != nullptr;
}

// Sets `hand.socket_number` for `hand.flow`. It is 0 unless that is by UDP, and for the host itself.
[[gnu::noinline]] static inline void numbering(__sk_buff* skb, Hand& hand) {
  hand.socket_number = 0;
  if (hand.flow.is_tcp != 0) return;
  const FlowTarget* known = find_flow_target(hand.flow);
  const bool has_target = known != nullptr && known->target.origin != Origin::kNone;
  if (has_target && !known->target.is_local) return;
  hand.target.server = hand.flow.end;
  const uint16_t own_port = hand.flow.client.port;
  if (has_target) {
    hand.target.server = known->target.server;
    hand.flow.client = as_seen(hand.flow.client, known->seen_port);
  }
  number_socket(skb, hand, hand.target.server);
  hand.flow.client.port = own_port;
}

// The next container may have its address before the agent knows that.
[[gnu::noinline]] static inline bool has_lost_link(__sk_buff* skb, const Target& target) {
  constexpr long kNoDevice = -19;
  const uint32_t* link = target_links.find(target.server.address);
  uint32_t bytes = 1;
  return link != nullptr && call<BPF_FUNC_check_mtu>(skb, *link, &bytes, 0, uint64_t{0}) == kNoDevice;
}

// For a player's packet, whose ends are in `hand.flow`. The host's NAT and firewall see each SYN for a
// published port. `hand.flow` gets the client as its server sees it.
[[gnu::noinline]] static inline void find_target(__sk_buff* skb, Hand& hand, bool is_syn, bool is_error) {
  const FlowTarget* known = find_flow_target(hand.flow);
  if (known == nullptr) return;
  const Target& target = known->target;
  const bool is_learnt = target.origin == Origin::kLearnt;
  if (target.origin == Origin::kNone || (is_learnt && is_syn)) return;
  if (has_lost_link(skb, target)) return void(hand.turn.step = Step::kDrop);
  if (target.hides_player()) return;
  hand.turn = {target.device, target.server, Step::kNone, target.is_local,
               static_cast<uint16_t>(known->seen_port)};
  hand.flow.client = as_seen(hand.flow.client, known->seen_port);
  hand.has_target = true;
  hand.lacks_station = !is_learnt && hand.flow.is_tcp == 0 && (!known->is_settled || known->station == 0);
  if (!known->is_mapped && !(is_error && !target.is_local)) return;
  // Netfilter would track one direction alone, or still has the flow as its own NAT has made it.
  hand.turn.step = is_learnt == target.is_local ? Step::kUntracked
                   : is_learnt                  ? Step::kAround
                                                : Step::kTracked;
}

[[gnu::noinline]] static inline void follow_connected_socket(__sk_buff* skb, Hand& hand) {
  Turn& turn = hand.turn;
  if (hand.flow.is_tcp != 0 || !turn.is_local || turn.step == Step::kDrop) return;
  if (find_connected_socket(skb, hand) && turn.step == Step::kNone)
    turn.step = hand.has_target ? Step::kUntracked : Step::kTracked;
}

inline Ticket* find_ticket(const __sk_buff* skb, Hand& hand, const Endpoint& player, uint16_t is_tcp) {
  hand.peer = {player, {.port = static_cast<uint16_t>(skb->tc_index)}, is_tcp};
  return tickets.find(hand.peer);
}

// Notes what a packet that we have turned has asked. Any other gets a ticket.
[[gnu::noinline]] static inline void note_turn(__sk_buff* skb, Hand& hand, bool is_reset) {
  const FlowKey& flow = hand.flow;
  Turn& turn = hand.turn;
  if (turn.step == Step::kDrop) return;
  if (turn.step == Step::kNone) {
    if (const Ticket* known = find_ticket(skb, hand, hand.packet.source, flow.is_tcp);
        !known || known->asked != flow.end)
      tickets.put(hand.peer, {flow.end, true});
    return;
  }
  hand.peer = peer_of(flow.client, turn.to, flow.is_tcp != 0, turn.is_local);
  const uint16_t own_port = turn.client_port != 0 ? hand.packet.source.port : 0;
  if (note_question(hand.peer, flow.end, hand.has_target, own_port) == Noted::kTaken)
    return void(turn.step = Step::kDrop);
  if (Question* question = is_reset ? questions.find(hand.peer) : nullptr) question->is_open = false;
}

// Gives a player's packet its server's address and port, if they are not those that it has asked.
[[gnu::noinline]] static inline void turning(__sk_buff* skb, Hand& hand) {
  const SkbHeaders& packet = hand.packet;
  hand.turn = {.is_local = true};
  hand.has_target = hand.lacks_station = false;
  if (hand.has_ends) {
    hand.flow = {packet.source, packet.destination, packet.is_tcp()};
    hand.turn.to = packet.destination;
    skb->tc_index = kAsIs | packet.destination.port;
    find_target(skb, hand, is_syn(packet), packet.is_error);
    follow_connected_socket(skb, hand);
    if (!packet.is_error && (!packet.is_tcp() || is_syn(packet) || hand.turn.step != Step::kNone))
      note_turn(skb, hand, (packet.flags & tcp::kRst) != 0);
    hand.flow.client.port = packet.source.port;
  }
  if (packet.is_fragment) share_turn(hand);
  if (hand.turn.step == Step::kNone) return;
  skb->tc_index = hand.turn.is_local ? kTurnedLocally : hand.lacks_station ? kTurnedAwayAtFirst : kTurnedAway;
  apply_turn(skb, hand, false);
}

// A player's packet, at some device's ingress, goes on at the uplink's.
[[gnu::noinline]] static inline int entering(__sk_buff* skb, const Hand& hand) {
  const HostDevices* host = devices.find(0);
  Skb packet(skb, hand.packet);
  if (host == nullptr || hand.turn.step == Step::kDrop) return TC_ACT_SHOT;
  const Uplink& uplink = packet.v4 ? host->v4 : host->v6;
  if (!packet.address_to(uplink.hardware_address)) return TC_ACT_SHOT;
  if (hand.turn.step == Step::kAround) return redirect_to_neighbour(hand.turn.device);
  // Also from the uplink itself: only a redirect makes the packet forget what netfilter has made of its
  // tunnel, as it does on a bridge.
  skb->mark = hand.turn.step == Step::kUntracked ? kUntrackedMark : skb->mark;
  return redirect(uplink.device, BPF_F_INGRESS);
}

inline bool is_players_packet(const __sk_buff* skb) {
  return skb->tc_index >= kAsIs || skb->tc_index == kTurnedLocally || skb->tc_index == kTurnedAway ||
         skb->tc_index == kTurnedAwayAtFirst;
}

inline bool has_had_server(const FlowKey& flow) {
  const FlowTarget* known = find_flow_target(flow);
  return known != nullptr && (known->is_settled || known->target.origin != Origin::kNone);
}

// For a player's packet at the uplink's ingress.
[[gnu::noinline]] static inline void watching(__sk_buff* skb, Hand& hand) {
  const SkbHeaders& packet = hand.packet;
  if (packet.is_later_fragment) return watch_later_fragment(skb, packet.source.address, packet.fragment_id);
  if (!hand.has_ends || packet.is_error) return;
  const bool is_turned = skb->tc_index < kAsIs;
  hand.flow = {packet.source, packet.destination, packet.is_tcp()};
  hand.peer = peer_of(packet.source, packet.destination, packet.is_tcp(),
                      !is_turned || skb->tc_index == kTurnedLocally);
  Question* question = is_turned || !packet.is_tcp() ? find_question(hand.peer) : nullptr;
  if (is_turned && question == nullptr) return;
  if (is_turned) {
    hand.flow.end = question->asked;
    if (question->own_port != 0) hand.flow.client.port = question->own_port;
  }
  bool is_first = question != nullptr && std::exchange(question->is_new, false) && is_turned;
  if (Ticket* ticket =
          question == nullptr && !packet.is_tcp() ? find_ticket(skb, hand, packet.source, 0) : nullptr)
    is_first = std::exchange(ticket->is_new, 0) != 0 && !has_had_server(hand.flow);
  const Watch usual = is_turned ? Watch::kTurned : Watch::kAsIs;
  const Watch kind = !is_syn(packet) ? usual : is_turned ? Watch::kTurnedSyn : Watch::kSyn;
  watch(skb, hand.flow, kind, is_first && !packet.is_tcp(), packet.fragment_id);
  if (question != nullptr && !is_turned) question->is_untroubled = dropped.find(hand.flow) == nullptr;
}

// For a datagram to one of the host's own addresses. The server's socket may have got an anycast address from
// the routing rule, and netfilter knows the flow by that.
[[gnu::noinline]] static inline void following(__sk_buff* skb, Hand& hand) {
  const SkbHeaders& packet = hand.packet;
  hand.turn = {.is_local = true};
  if (packet.protocol != headers::kUdp || packet.is_error) return;
  if (hand.has_ends) {
    hand.flow = {packet.source, packet.destination};
    hand.peer = peer_of(packet.source, packet.destination, false, true);
    watch(skb, hand.flow, Watch::kDirect, false, packet.fragment_id);
    const Question* question = find_question(hand.peer);
    if (question != nullptr && question->asked == packet.destination) {
      hand.turn.to = {question->turns_to, packet.destination.port};
      if ((has_agent() && !question->asks_several && question->turns_to != IpAddress{} &&
           socket_state(skb, hand, hand.turn.to) != kNoSocket) ||
          (find_connected_socket(skb, hand) && is_anycast(hand.turn.to.address)))
        hand.turn.step = Step::kTracked;
    }
  } else {
    watch_later_fragment(skb, packet.source.address, packet.fragment_id);
  }
  if (packet.is_fragment) share_turn(hand);
  if (hand.turn.step == Step::kNone) return;
  skb->tc_index = kSeen;
  apply_turn(skb, hand, false);
}

}  // namespace ff::bpf
