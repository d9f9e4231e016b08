// Only a packet's delivery shows where the host's NAT has led it: at a container's device, or at the lookup
// of a local socket. These steps learn the target there, and note what the client has asked.
#pragma once

#include <bit>

#include "kernel/to_server.h"

namespace ff::bpf {

// For a player's TCP segment that the host forwards as it came. Its NAT may have forgotten a connection of
// its own server's, and have a rule for that port by now. The agent then has the connection pass untracked.
[[gnu::noinline]] static inline bool has_left_own_server(__sk_buff* skb, Hand& hand,
                                                         const WatchedPacket& watch) {
  const FlowKey& flow = watch.flow;
  if (watch.kind != Watch::kAsIs || flow.is_tcp == 0) return false;
  hand.flow = flow;
  const int found = socket_state(skb, hand, flow.end);
  if (found == kNoSocket || found == BPF_TCP_LISTEN) return false;
  hand.target = {.server = flow.end};
  if (add_targeted_port(flow)) tell_agent(flow, hand.target, true);
  return true;
}

// For a player's packet that the host's NAT has also given another source. False if it must be dropped.
[[gnu::always_inline]] inline bool delivering_hidden(__sk_buff* skb, const FlowKey& flow,
                                                     const Target& target) {
  skb->tc_index = kSeen;
  return !is_displaced(flow, target, 0) && learn(flow, target, 0);
}

// For a packet to the server in `hand.peer` that bears no note of ours. We may yet have turned it, if a later
// filter has replaced the note by its class and it has then waited in a queue. Its fresh question shows that.
[[gnu::noinline]] static inline bool is_from_direct_client(const Hand& hand, const WatchedPacket& watch) {
  constexpr uint32_t kLongestWaitMs = 3000;  // For a neighbour's address.
  if (!is_known_server(hand.peer)) return false;
  if (watch.buffer != 0 && watch.kind == Watch::kDirect && watch.flow.client == hand.peer.client) return true;
  const Question* question = questions.find(hand.peer);
  return question == nullptr || !question->is_translated ||
         (hand.peer.is_tcp != 0 && !question->is_unanswered) ||
         milliseconds_now() - question->asked_at_ms > kLongestWaitMs;
}

// For a packet that the host forwards, which its NAT may have led here. False if it must be dropped. Its
// ticket lasts while it waits for a neighbour's address, but another filter may have overwritten that.
[[gnu::noinline]] static inline bool delivering_away(__sk_buff* skb, Hand& hand) {
  const SkbHeaders& packet = hand.packet;
  const WatchedPacket* watch = watched.find(0);
  if (watch == nullptr || (skb->ingress_ifindex == 0 && !has_targets()) || is_anycast(hand.sender) ||
      !hand.has_ends || packet.is_error)
    return true;
  const bool is_watched = watch->buffer != 0 && watch->kind < Watch::kDirect;
  const bool has_other_source = is_watched && (kAsIs | watch->flow.end.port) == skb->tc_index &&
                                watch->flow.is_tcp == packet.is_tcp() && watch->flow.client != packet.source;
  const bool is_in_hand = is_watched && watch->flow.client == packet.source;
  if (packet.is_tcp() && !is_syn(packet) && !has_other_source)
    return !is_in_hand || !has_left_own_server(skb, hand, *watch);
  if (is_anycast(packet.destination.address)) return true;
  const Ticket* ticket = find_ticket(skb, hand, packet.source, packet.is_tcp());
  if (is_in_hand && (watch->kind == Watch::kTurned || watch->kind == Watch::kTurnedSyn)) return true;
  hand.peer.end = packet.destination;
  hand.target = {0, packet.destination, Origin::kLearnt, false};
  if (ticket == nullptr && has_other_source && !delivering_hidden(skb, watch->flow, hand.target))
    return false;
  const bool is_players = ticket != nullptr || is_in_hand;
  if (!is_players && !is_from_direct_client(hand, *watch)) return true;
  skb->tc_index = kSeen;
  hand.flow = {packet.source, packet.destination, packet.is_tcp()};
  if (is_players) hand.flow.end = ticket != nullptr ? ticket->asked : watch->flow.end;
  hand.target.device = skb->ifindex;
  const uint32_t station = Skb(skb, packet).read_station();
  if (is_players && is_displaced(hand.flow, hand.target, station)) return false;
  if (note_question(hand.peer, hand.flow.end, is_players) == Noted::kTaken) return false;
  return !is_players || learn(hand.flow, hand.target, station);
}

// For a datagram to a named target. The agent may not yet know which container is there.
[[gnu::noinline]] static inline int noting_station(__sk_buff* skb, Hand& hand) {
  const SkbHeaders& packet = hand.packet;
  skb->tc_index = kTurnedAway;
  if (!hand.has_ends || packet.is_error) return TC_ACT_UNSPEC;
  hand.peer = peer_of(packet.source, packet.destination, false, false);
  const Question* question = find_question(hand.peer);
  if (question == nullptr) return TC_ACT_UNSPEC;
  hand.flow = {packet.source, question->asked};
  if (FlowTarget* known = find_flow_target(hand.flow)) known->station = Skb(skb, packet).read_station();
  return TC_ACT_UNSPEC;
}

// The host answers a packet that we have kept from a socket as if its port were closed.
[[gnu::noinline]] static inline bool refuses_misled(const SkbHeaders& packet) {
  WatchedPacket* in_hand = watched.find(0);
  if (in_hand == nullptr || in_hand->kind != Watch::kMisled) return false;
  in_hand->kind = Watch::kDirect;
  return packet.destination.address == in_hand->flow.client.address &&
         (packet.is_error || (packet.flags & tcp::kRst) != 0);
}

// The firewall rejects a redirected flow's packet that we have mapped, though its server's socket
// is there. The agent gives the flow back to NAT, and the firewall's answer to the next packet counts.
[[gnu::noinline]] static inline bool rejects_untracked(__sk_buff* skb, Hand& hand) {
  const SkbHeaders& packet = hand.packet;
  if (!packet.is_error && ((packet.flags & tcp::kRst) == 0 || skb->sk != nullptr)) return false;
  const WatchedPacket* in_hand = watched.find(0);
  if (!hand.has_ends || in_hand == nullptr || in_hand->buffer == 0 || in_hand->kind != Watch::kTurned ||
      in_hand->flow.client.address != packet.destination.address)
    return false;
  const FlowTarget* known = find_flow_target(in_hand->flow);
  if (known == nullptr || !known->target.is_redirect()) return false;
  // The answer has other ends if the host's NAT still knows the flow.
  hand.flow = in_hand->flow;
  hand.flow.client = as_seen(hand.flow.client, known->seen_port);
  if (packet.destination.port != hand.flow.client.port &&
      packet.destination.port != in_hand->flow.client.port)
    return false;
  hand.target = known->target;
  const int found = socket_state(skb, hand, hand.target.server);
  return found != kNoSocket && found != BPF_TCP_LISTEN;
}

inline IpAddress address_of(const bpf_sk_lookup& lookup, const uint32_t& v4, const uint32_t (&v6)[4]) {
  constexpr uint32_t kInet = 2;
  const auto once = [](const uint32_t& word) { return *static_cast<const volatile uint32_t*>(&word); };
  if (lookup.family == kInet) return IpAddress::v4(__builtin_bswap32(once(v4)));
  return std::bit_cast<IpAddress>(std::array{once(v6[0]), once(v6[1]), once(v6[2]), once(v6[3])});
}

// The host's NAT has forgotten a flow whose target is local. If it has since seen the server's packet, it
// gives the player's another port, and if it cannot take up the flow again, it leaves the destination.
// A packet that we have mapped gets another port too while a reload has removed our rule against tracking.
inline bool is_misled(const FlowKey& flow, const Endpoint& client, const Endpoint& server, bool is_first) {
  FlowTarget* known = find_flow_target(flow);
  if (known == nullptr || known->target.origin != Origin::kLearnt || !known->target.is_local) return false;
  if (server == known->target.server ? client == as_seen(flow.client, known->seen_port) : is_first)
    return false;
  known->is_mapped = true;
  return true;
}

// For a packet that is not in hand, as when it comes from a shaper that the agent has yet to notice.
// A process's question about a socket comes here too. A packet can interrupt that, so the key must not be in
// `hands`.
inline void guess_question(const Endpoint& client, const Endpoint& server, bool is_tcp) {
  const FlowKey peer = peer_of(client, server, is_tcp, true);
  // An ICMP error is looked up like the datagram that it quotes, so this overrules no note.
  if (client.port == 0 || (is_tcp && !is_known_server(peer)) || find_question(peer) != nullptr) return;
  note_question(peer, server, false);
  if (Question* question = questions.find(peer))
    question->is_guessed = peer.is_tcp == 0 && is_anycast(server.address);
}

// The agent decides when a UDP client is told, since the port's rule may come back.
inline int drop_displaced(WatchedPacket& packet) {
  if (packet.flow.is_tcp == 0) packet.kind = Watch::kMisled;
  return SK_DROP;
}

// For a datagram or a SYN that comes to `target`, with its ends there in `hand.peer`. False if it must be
// dropped.
[[gnu::always_inline]] inline bool note_delivery(Hand& hand, const WatchedPacket& packet,
                                                 const Target& target) {
  const FlowKey& flow = packet.flow;
  const bool is_tcp = flow.is_tcp != 0;
  const bool is_translated = target.server != flow.end;
  const bool is_redirected = is_translated && packet.kind != Watch::kDirect;
  const bool has_other_port = hand.peer.client.port != flow.client.port;
  const uint16_t seen_port = is_redirected && !is_tcp && has_other_port ? hand.peer.client.port : 0;
  if (seen_port == 0) hand.peer.client = flow.client;
  Noted noted = Noted::kNew;
  if (!is_tcp || is_translated || is_known_server(hand.peer))
    noted = note_question(hand.peer, flow.end, is_translated, seen_port != 0 ? flow.client.port : 0);
  if (Question* question = is_tcp ? nullptr : questions.find(hand.peer))
    question->is_players = packet.kind != Watch::kDirect;
  const bool shows_target = is_redirected && !(is_tcp && has_other_port) && noted != Noted::kTaken;
  return !shows_target || learn(flow, target, 0, seen_port);
}

// Returns the verdict on the socket lookup.
inline int delivering_locally(bpf_sk_lookup* lookup) {
  Hand* hand = hands.find(0);
  WatchedPacket* packet = watched.find(0);
  if (hand != nullptr) hand->has_met_lookup = true;
  if (hand == nullptr || hand->is_asking || packet == nullptr) return SK_PASS;
  const bool is_tcp = lookup->protocol == headers::kTcp;
  const Endpoint client{address_of(*lookup, lookup->remote_ip4, lookup->remote_ip6),
                        __builtin_bswap16(lookup->remote_port)};
  const Target target{
      .server = {address_of(*lookup, lookup->local_ip4, lookup->local_ip6),
                 static_cast<uint16_t>(*static_cast<volatile uint32_t*>(&lookup->local_port))},
      .origin = Origin::kLearnt,
      .is_local = true};
  const FlowKey& flow = packet->flow;
  const bool is_in_hand =
      packet->buffer != 0 && flow.client.address == client.address && flow.is_tcp == is_tcp;
  if (is_in_hand && packet->is_routine && target.server == flow.end) return SK_PASS;
  if (!is_in_hand) {
    guess_question(client, target.server, is_tcp);
    return SK_PASS;
  }
  hand->peer = peer_of(client, target.server, is_tcp, true);
  if (packet->kind == Watch::kTurnedSyn) return SK_PASS;
  const bool is_first = !is_tcp || packet->kind == Watch::kSyn;
  if (packet->kind != Watch::kDirect && is_misled(flow, client, target.server, is_first)) {
    packet->kind = Watch::kMisled;
    return SK_DROP;
  }
  if (!is_first || packet->kind == Watch::kTurned) return SK_PASS;
  if (packet->kind != Watch::kDirect && is_displaced(flow, target, 0)) return drop_displaced(*packet);
  return note_delivery(*hand, *packet, target) ? SK_PASS : SK_DROP;
}

}  // namespace ff::bpf
