#include "fabric/gate/gate_delivery.h"

#include "fabric/base/numbers.h"
#include "fabric/gate/unseen_handshakes.h"
#include "fabric/placement/named_servers.h"
#include "packet/fragment.h"
#include "packet/offload.h"

namespace ff {
namespace {

constexpr size_t kFewHandshakes = 4096;

// A connecting client answers a probe or a challenge with a RST, which may come after its handshake has
// ended.
bool may_have_closed(const Hold& hold, const Packet& packet, Seconds now) {
  if (!hold.is_near_reset(packet)) return false;
  return !hold.is_unused() || !hold.is_being_heard(now) || static_cast<int32_t>(packet.seq - hold.isn) > 0;
}

// A late copy of a closed connection's bytes may answer a SYN cookie, and the server would then read them
// again. A question draws the same ACK or RST from any other server.
bool would_reopen(const Hold& hold, const Packet& packet) {
  const bool is_over = hold.open() ? hold.have_both_closed() : !hold.unconfirmed();
  return is_over && packet.kind == PacketKind::kTcp && !packet.payload.empty() && !packet.has(tcp::kRst) &&
         hold.attempt != Hold::Attempt::kAnswered && hold.fits_cookie(packet.seq, packet.ack);
}

// A closed server's RST takes its number from the question, and the hold may not know how far the client has
// read.
Hold as_its_client_knows(Hold hold, const Packet& packet) {
  hold.server_acked = packet.ack;
  return hold;
}

// After a rest its ingress has no route, so the packet comes by a forwarder of our own site. Its client has
// most likely not moved, and must get help if its own site is lost.
bool may_hide_its_way(const Knowledge& node, const Hold& hold, const NodeInfo& from) {
  return from.id != hold.via && from.site == node.self.site && hold.open() &&
         node.now() + 1s >= Time{hold.heard_at} + kLinger && node.peers.alive(hold.via);
}

void mend_syn_ack(MutableBytes bytes, size_t largest_packet, bool is_for_player) {
  clamp_mss(bytes, largest_packet);
  if (is_for_player) decline_multipath(bytes);
}

}  // namespace

GateDelivery::GateDelivery(const GateParts& parts, GateExpiry& expiry)
    : node_(parts.node),
      ports_(parts.ports),
      table_(parts.table),
      lent_(parts.lent),
      homes_(parts.homes),
      tcp_(parts.tcp),
      ended_flows_(parts.ended_flows),
      backends_(parts.backends),
      expiry_(expiry) {
  lent_.open_holds_with(std::bind_front(&GateDelivery::open_as_answered, this));
}

void GateDelivery::take(const NodeInfo& from, HoldId route, const ComingPackets::Coming& coming) {
  const Packet& packet = coming.packet;
  if (!packet.has_tuple() || packet.is_syn()) return node_.counters.add(Counter::kDropMalformed);
  Hold* hold = coming_.hold_of(coming);
  const auto not_mine = [&] {
    node_.transport.send(from.id, msg::NotMine{packet.flow, route, numbers_of(packet)});
  };
  if (hold == nullptr || hold->id != route) {
    node_.counters.add(expiry_.has_ended_early(route) ? Counter::kDropNoRoute : Counter::kDropStray);
    return not_mine();
  }
  HoldGuard guard(lent_, *hold);
  if (node_.rules.blocks(hold->flow)) return node_.counters.add(Counter::kDropBlocked);
  if (node_.services.have_ids() && turns_away_stranger(*hold, packet)) return;
  const bool was_connecting = hold->connecting();
  const bool hides_way = may_hide_its_way(node_, *hold, from);
  if (hold->lagging) catch_up_if_opened(*hold, packet, Direction::kToServer);
  const bool belongs = follow_client(from.id, *hold, packet, node_.now());
  if (belongs) {
    guard.offer();
    pass(from, *hold, packet, was_connecting && hold->flow.is_tcp() && !hold->connecting(), hides_way);
  }
  // A socket that has taken the RST answers with its own. One that has not sends an ACK, which draws an exact
  // RST from a client that has closed (RFC 5961, 3.2).
  if (may_have_closed(*hold, packet, to_seconds(node_.now()))) tcp_.ends.prompt_server(*hold);
  if (const std::optional<Segment> ack = unseen_handshakes::reply_to_reset(*hold, packet))
    tcp_.ends.send_to_client(*hold, *ack, Counter::kProbeHalfOpen);
  if (belongs) return;
  node_.counters.add(Counter::kDropOutOfWindow);
  // The route of a client that is being heard must not be lost to a straggler.
  if (!hold->is_being_heard(to_seconds(node_.now())) && hold->disowns(numbers_of(packet)) &&
      checksums_hold(packet))
    not_mine();
}

bool GateDelivery::follow_client(NodeId from, Hold& hold, const Packet& packet, Time at) {
  tcp_.lost_resets.on_client_packet(hold);
  const bool was_open = hold.open();
  const bool was_connecting = hold.connecting();
  const bool was_unconfirmed = hold.unconfirmed();
  const uint32_t server_isn = hold.attempt_server_isn;
  if (hold.is_confirmed_by(packet)) {
    node_.transport.send(from, msg::Confirmed{packet.flow});
    homes_.announce_resident(hold);
    expiry_.on_confirmed(hold);
  }
  tcp_.deaf_servers.on_client_packet(hold, packet);
  tcp_.receipts.on_client_packet(hold, packet);
  const bool belongs = hold.on_client_packet(packet, to_seconds(node_.now()));
  if (was_unconfirmed && !hold.unconfirmed()) table_.note_confirmed(hold);
  if (!belongs) return false;
  if (hold.attempt_server_isn != server_isn) homes_.announce(hold);
  if (was_open && !hold.open()) homes_.announce_close(hold);
  if (was_connecting && hold.flow.is_tcp() && !hold.connecting()) {
    node_.counters.add(Counter::kOpened);
    tcp_.unanswered_syns.on_handshake(hold);
    tcp_.handshakes.on_last_ack(hold, packet, at);
  }
  return true;
}

void GateDelivery::open_as_answered(Hold& hold, Time at) {
  std::array<uint8_t, kMaxHeaderBytes> buffer;
  const Segment last{hold.attempt_isn + 1, hold.attempt_server_next, tcp::kAck, UINT16_MAX};
  const Bytes bytes = build_tcp(buffer, hold.flow, Direction::kToServer, last);
  follow_client(hold.via, hold, parse_packet(bytes, Direction::kToServer), at);
}

// See unseen_handshakes.h.
void GateDelivery::catch_up_if_opened(Hold& hold, const Packet& packet, Direction direction) {
  if (packet.kind != PacketKind::kTcp || !packet.has(tcp::kAck) || packet.has(tcp::kSyn | tcp::kRst)) return;
  if (direction == Direction::kToServer ? !hold.may_have_opened(packet.seq, packet.ack)
                                        : !hold.may_have_opened(packet.ack, packet.seq))
    return;
  open_as_answered(hold, node_.now());
  hold.lagging = true;
}

// A hold is sealed as of its last packet, so the kernel must pass no more by then.
void GateDelivery::on_news(const HoldNews& news) {
  Hold* hold = table_.find(news.flow, node_.hasher.hash(news.flow));
  if (hold == nullptr) return;
  const HoldGuard guard(lent_, *hold);
  if (news.direction == Direction::kToServer) tcp_.ways.on_client_packet(hold->via_site());
  if (!hold->open() || !hold->have_both_closed()) return;
  lent_.take_back(*hold);
  hold->state = Hold::State::kFinished;
  homes_.announce_close(*hold);
}

bool GateDelivery::turns_away_stranger(const Hold& hold, const Packet& packet) {
  if (!names_another_server(node_, backends_, hold.backend, packet)) return false;
  node_.notifier.hear(packet);
  if (checksums_hold(packet)) node_.notifier.refuse(hold.flow, 0, Counter::kRefusedConflict);
  return true;
}

void GateDelivery::pass(const NodeInfo& from, Hold& hold, const Packet& packet, bool ends_handshake,
                        bool hides_way) {
  const NodeInfo way = hides_way ? NodeInfo{.id = hold.via, .site = hold.via_site()} : from;
  const bool hides_loss = tcp_.shut_windows.on_client_packet(hold, packet, way);
  if (packet.kind != PacketKind::kIcmpError)
    hold.came_through(way, hides_loss ? hold.client_next : packet.seq);
  tcp_.ways.on_client_packet(from.site);
  tcp_.brake.on_client_packet(hold);
  if (would_reopen(hold, packet)) return tcp_.ends.prompt_server(as_its_client_knows(hold, packet));
  if (spares_cookie(hold, packet, ends_handshake) || tcp_.shut_windows.keeps_back(hold, packet))
    return node_.counters.add(Counter::kDelivered);
  deliver(hold, packet);
}

// A server that has answered with a SYN cookie keeps no socket. It makes one for a segment that begins right
// after the SYN, and resets the client for any other. So the answer to a probe gets that number, and bytes
// that have overtaken the handshake's last ACK follow one. Returns whether the packet itself is done with.
bool GateDelivery::spares_cookie(const Hold& hold, const Packet& packet, bool ends_handshake) {
  if (packet.kind != PacketKind::kTcp || !hold.open() || !hold.is_unused() || packet.has(tcp::kRst) ||
      packet.ack != hold.server_next || static_cast<int32_t>(packet.seq - hold.client_acked) <= 0)
    return false;
  if (!(is_bare_ack(packet) || ends_handshake) || !checksums_hold(packet)) return false;
  std::array<uint8_t, kMaxBareAckBytes> buffer;
  ports_.send_to_server(hold.backend, build_bare_ack(buffer, packet, hold.client_acked));
  return is_bare_ack(packet);
}

void GateDelivery::deliver(Hold& hold, const Packet& packet) {
  if (hold.has_lost_server() || (hold.server_number != kServerAsAsked && !ports_.reaches_server(hold)))
    return ended_flows_.turn_away(hold, packet);
  node_.counters.add(Counter::kDelivered);
  meter_.count<Direction::kToServer>(hold.backend, packet);
  if (!packet.is_syn() || node_.settings.exit_sites.empty())
    return ports_.send_to_server(hold.backend, packet.bytes);
  // The server's segments must fit the way to its exit.
  mended_.assign(packet.bytes.begin(), packet.bytes.end());
  clamp_mss(mended_, node_.transport.largest_packet());
  ports_.send_to_server(hold.backend, mended_);
}

// A copy that has come by a stale route is not delivered, and so must not stand in the next copy's way.
void GateDelivery::on_named_data(Peer& from, const msg::NamedData& data) {
  const ComingPackets::Coming& coming = coming_.take(data.packet, Direction::kToServer);
  const Hold* hold = coming_.hold_of(coming);
  if (hold == nullptr || hold->id != data.hold || delivered_.add(node_.hasher.key(hold->flow), data.name))
    take(from.info, data.hold, coming);
}

// It may have been sent by anybody who has seen the flow, so it does not show that the forwarder lives.
void GateDelivery::on_tunnelled(Bytes datagram) {
  const TunnelHeader header = TunnelHeader::read(datagram.data());
  const Bytes inside = datagram.subspan(TunnelHeader::kBytes);
  const bool only_tries_port = inside.empty() || header.hold == HoldId::kNone;
  const Packet packet = parse_packet(only_tries_port ? inside.first(0) : inside, Direction::kToServer);
  if ((packet.kind > PacketKind::kUdp && !only_tries_port) ||
      !node_.transport.tokens().accepts(header, packet.flow, node_.self.id))
    return node_.counters.add(Counter::kDatagramUnauthenticated);
  const bool tries_width = only_tries_port && !inside.empty();
  if (!tries_width) lent_.heard_ports(header.from, header.round).note(header);
  if (inside.empty()) return;
  if (node_.peers.retired(header.from)) return node_.counters.add(Counter::kDatagramRetiredSender);
  if (tries_width) return node_.transport.send(header.from, msg::PortsHeard::for_padded(header.port));
  // An agent that has just restarted may not know the forwarder yet.
  const Peer* known = node_.peers.find(header.from);
  const auto site = static_cast<SiteId>(datagram[kSiteOffset] % node_.settings.sites);
  take(known != nullptr ? known->info : NodeInfo{.id = header.from, .site = site}, header.hold,
       coming_.take(with_finished_checksum(packet, mended_), Direction::kToServer));
}

void GateDelivery::on_ports_used(Peer& from, const msg::PortsUsed& used) {
  const NodeId id = from.info.id;
  node_.transport.send(from, msg::PortsHeard{used.sent, lent_.heard_ports(id, used.round).of(id, used.round),
                                             node_.transport.watch().is_overloaded()});
}

void GateDelivery::on_server_packet(MutableBytes bytes) {
  const ComingPackets::Coming& coming = coming_.take(bytes, Direction::kToClient);
  const Packet& packet = coming.packet;
  if (packet.kind >= PacketKind::kTruncated) return node_.counters.add(Counter::kDropMalformed);
  Hold* hold = packet.has_tuple() ? coming_.hold_of(coming) : nullptr;
  // A fragmented reply keeps its flow too.
  const std::optional<Packet> datagram = datagram_begun_by(packet, Direction::kToClient);
  const Packet& reply = datagram ? *datagram : packet;
  if (datagram) hold = table_.find(node_.hasher.key(datagram->flow));
  const bool was_open = hold != nullptr && hold->open();
  const bool was_asked = was_open && tcp_.lost_resets.answers_question(*hold, packet);
  if (hold != nullptr) {
    if (!follow_server(*hold, reply)) return;
    if (tcp_.lost_resets.keeps_reset(*hold, packet, was_asked)) return;
    meter_.count<Direction::kToClient>(hold->backend, packet);
  } else if (reply.kind == PacketKind::kUdp && ports_.is_for_former_player(reply.flow)) {
    return node_.counters.add(Counter::kDropNoRoute);  // The tuple may have another server by now.
  }
  if (packet.has(tcp::kSyn)) mend_syn_ack(bytes, node_.transport.largest_packet(), hold != nullptr);
  if (hold != nullptr) tcp_.shut_windows.on_server_packet(*hold, packet, bytes);
  node_.counters.add(Counter::kReplies);
  // Only players' packets go to an exit. A later fragment follows its first.
  if (datagram) stranger_ = hold == nullptr ? packet.flow.client.address : IpAddress{};
  const bool is_for_player =
      hold != nullptr || (!packet.has_tuple() && packet.flow.client.address != stranger_);
  (is_for_player ? node_.ports : ports_).send_to_player(packet.flow.client.address, packet.bytes);
  if (hold != nullptr && hold->keepalives > 0 && is_bare_ack(packet))
    tcp_.ends.send_as_keepalive(*hold, packet);
  if (was_open) tcp_.lost_resets.probe_if_ignored(*hold, packet);
  if (packet.is_port_unreachable()) expiry_.on_closed_port(packet.flow, hold);
}

bool GateDelivery::follow_server(Hold& hold, const Packet& reply) {
  // A datagram changes only times, and its slot knows of the replies that are still to come.
  HoldGuard guard(lent_, hold, reply.kind == PacketKind::kUdp ? HoldGuard::kShared : HoldGuard::kAlone);
  if (hold.lagging) {
    const Seconds now = to_seconds(node_.now());
    if (unseen_handshakes::is_kept_from_client(hold, reply, now)) return false;
    if (!unseen_handshakes::proves_nothing(hold, reply, now))
      catch_up_if_opened(hold, reply, Direction::kToClient);
  }
  tcp_.deaf_servers.on_server_packet(hold, reply);
  tcp_.receipts.on_server_packet(hold, reply);
  if (tcp_.brake.holds_back(hold, reply)) {
    node_.counters.add(Counter::kDropCutOff);
    return false;
  }
  const bool was_open = hold.open();
  const bool may_change_isns = reply.has(tcp::kSyn);
  const Isns before = may_change_isns ? hold.isns() : Isns{};
  tcp_.unanswered_syns.on_server_packet(hold, reply);
  const uint32_t acked = hold.client_acked;
  const bool stays_lagging = hold.lagging && replies_may_be_old_;
  hold.on_server_packet(reply, to_seconds(node_.now()));
  hold.lagging |= stays_lagging;
  if (hold.client_acked != acked) hold.count_acks(1, node_.now());
  if (may_change_isns) tcp_.handshakes.on_syn_ack(hold, reply);
  if (may_change_isns && hold.isns() != before) homes_.announce(hold);
  if (was_open && reply.has(tcp::kRst)) follow_reset(hold, reply);
  if (!was_open && reply.has(tcp::kRst) && reply.has(tcp::kAck) && hold.attempt == Hold::Attempt::kSent)
    node_.notifier.note_ended(hold.flow, Counter::kEndedClosedPort);  // It refuses the SYN.
  if (was_open && hold.finished()) homes_.announce_close(hold);
  // Forged SYNs must not fill the kernel's table.
  if (!reply.has(tcp::kSyn) || table_.unconfirmed(hold.flow) < kFewHandshakes + table_.size() / 16)
    guard.offer();
  return true;
}

void GateDelivery::follow_reset(Hold& hold, const Packet& reset) {
  if (hold.open() && tcp_.brake.has_spoilt(hold, reset)) {
    tcp_.ends.send_to_client(hold, {.seq = hold.server_next, .flags = tcp::kRst}, Counter::kReplies);
    hold.on_server_reset(to_seconds(node_.now()));
  }
  if (hold.open()) return;
  node_.notifier.note_ended(hold.flow, Counter::kEndedServerReset);
  if (reset.has(tcp::kAck)) lent_.note_reset(hold);  // Any other answers a segment, which will come again.
}

}  // namespace ff
