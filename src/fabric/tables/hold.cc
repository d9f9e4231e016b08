#include "fabric/tables/hold.h"

#include <utility>

#include "fabric/tables/window.h"

namespace ff {
namespace {

constexpr uint32_t kLargestSyn = 1U << 16;

using namespace window;

}  // namespace

void Hold::hear_client(Seconds now) {
  if (!flow.is_tcp()) return hear_udp_client(now);
  heard_at = now;
  keepalives = 0;
  if (!is_sealed()) keep_until = std::max(keep_until, now + kAfterLastPacket);
}

void Hold::on_unseen_packets(Seconds client, Seconds server) {
  if (client > heard_at) hear_client(client);
  if (!flow.is_tcp()) hear_udp_server(server);
}

void Hold::on_admit(const Packet& packet, Seconds now) {
  hear_client(now);
  one_isn = (state == State::kNone && attempt == Attempt::kNone) || (one_isn && packet.seq == latest_isn());
  if (!flow.is_tcp() || (open() && packet.seq == isn)) return;
  if (attempt == Attempt::kAnswered && packet.seq != attempt_isn) {
    // This may be a straggler, while the client is about to finish the answered handshake.
    keep_until = std::max(keep_until, now + kAfterLastSyn);
    return;
  }
  if (attempt == Attempt::kNone || packet.seq != attempt_isn) follow_attempt(packet.seq);
  attempt_until = now + kAfterLastSyn;
}

void Hold::on_lookup(Seconds now) {
  if (is_sealed()) return hear_client(now);
  if (!is_at_closed_port()) keep_until = std::max(keep_until, now + kAfterLastPacket);
}

void Hold::follow_attempt(uint32_t client_isn) {
  if (attempt != Attempt::kNone) keep_until = std::max(keep_until, attempt_until);
  attempt = Attempt::kSent;
  attempt_isn = client_isn;
}

// The second test is for a client that answers an earlier SYN-ACK than the last.
bool Hold::completes_attempt(const Packet& packet) const {
  if (attempt != Attempt::kAnswered || !packet.has(tcp::kAck) || packet.has(tcp::kRst | tcp::kSyn))
    return false;
  return (between(packet.ack, attempt_server_isn + 1, attempt_server_next) &&
          between(packet.seq, attempt_isn + 1, attempt_isn + kNear)) ||
         packet.seq == attempt_isn + 1;
}

// A half-open socket takes any RST in its window, and its client may be open by then. So the earlier
// connection's RST must not pass if the two happen to have nearby numbers.
bool Hold::endangers_attempt(const Packet& packet) const {
  return packet.has(tcp::kRst) && connecting() &&
         between(packet.seq, attempt_isn + 2, attempt_isn + 1 + kNear);
}

// The numbers move in steps too short to come round unseen.
void Hold::grow_up() {
  client_is_young = client_is_young && client_acked - isn <= kLargestWindow;
  server_is_young = server_is_young && server_acked - attempt_server_isn <= kNear;
}

// Only numbers that this connection's client can have sent fit, since the tuple's last connection may have
// had another server.
bool Hold::fits(uint32_t seq, uint32_t ack) const {
  const uint32_t oldest_seq = client_is_young ? isn : client_acked - kLargestWindow;
  uint32_t oldest_ack = server_is_young ? attempt_server_isn + 1 : server_acked - kNear;
  if (attempt == Attempt::kAnswered) oldest_ack = server_acked;  // Its socket has gone, and its ISN too.
  const uint32_t lag = lagging ? kMostLag : static_cast<uint32_t>(lags_by_one);
  return between(seq, oldest_seq, client_next + kLargestWindow) &&
         between(ack, oldest_ack, server_next + lag);
}

bool Hold::in_window(const Packet& packet) const {
  if (state == State::kNone)
    return attempt == Attempt::kTurnedDown && packet.has(tcp::kRst) && packet.seq == client_acked;
  // TCP judges a RST by its sequence number alone, and some firewalls put nothing sensible in its ack.
  // A NAT may answer a probe with one that has the ISN, which a long upload comes round to.
  if (packet.has(tcp::kRst))
    return between(packet.seq, client_acked, client_next) && (client_is_young || packet.seq != isn);
  return packet.has(tcp::kAck) && fits(packet.seq, packet.ack);
}

// A blind sender can hit the windows. Only one who knows an end's present number may move ours.
bool Hold::is_verified(const Packet& packet) const {
  return between(packet.ack, server_acked, server_next) || between(packet.seq, client_acked, client_next);
}

bool Hold::is_near_reset(const Packet& packet) const {
  const uint32_t reach = kNear + (lagging ? kMostLag : 0);
  return open() && !connecting() && packet.has(tcp::kRst) &&
         between(packet.seq, client_acked - reach, client_next + reach);
}

bool Hold::may_have_opened(uint32_t client, uint32_t server) const {
  return lagging && is_first_answered() && between(client, attempt_isn + 1, attempt_isn + kLargestWindow) &&
         between(server, attempt_server_isn + 1, attempt_server_next + kMostLag);
}

bool Hold::disowns(const msg::Numbers& numbers) const {
  if (!numbers.known || may_have_opened(numbers.seq, numbers.ack)) return false;
  const auto [known, seq, ack] = numbers;
  if (attempt != Attempt::kNone && between(seq, attempt_isn, attempt_isn + 1)) return false;
  if (attempt == Attempt::kAnswered && between(ack, attempt_server_isn + 1, attempt_server_next))
    return false;
  return state == State::kNone || !(fits(seq, ack) || between(ack, server_acked, server_next));
}

bool Hold::is_confirmed_by(const Packet& packet) const {
  if (attempt != Attempt::kAnswered) return false;
  return packet.kind == PacketKind::kUdp ||
         (completes_attempt(packet) && between(packet.ack, attempt_server_isn + 1, attempt_server_next));
}

bool Hold::on_client_packet(const Packet& packet, Seconds now) {
  if (packet.kind == PacketKind::kIcmpError) return true;
  if (packet.kind == PacketKind::kUdp) {
    hear_client(now);
    if (attempt == Attempt::kAnswered) attempt = Attempt::kNone;
    return true;
  }
  if (endangers_attempt(packet) || (is_sealed() && ended(now))) return false;
  if (completes_attempt(packet)) {
    const bool latest = between(packet.ack, attempt_server_isn + 1, attempt_server_next);
    isn = attempt_isn;
    client_next = client_acked = attempt_isn + 1;
    if (!latest) attempt_server_isn = packet.ack - 1;
    server_acked = packet.ack;
    server_next = latest ? attempt_server_next : packet.ack;
    client_fin = false;
    client_is_young = server_is_young = true;
    lagging = lags_by_one = false;
    server_fin = latest && attempt_server_fin;
    attempt = Attempt::kNone;
    state = State::kOpen;
  }
  grow_up();
  if (!in_window(packet)) {
    // An ACK that does not complete the handshake is of another connection. It is disowned, so its ingress
    // resets it.
    const bool of_attempt = attempt != Attempt::kNone && packet.has(tcp::kRst) &&
                            between(packet.seq, attempt_isn, attempt_isn + 1);
    if (of_attempt) hear_client(now);
    return of_attempt;
  }
  // After minutes of silence, nothing that the kernel passed is still in flight.
  if (keepalives > 0 && packet.ack == server_next) lagging = false;
  hear_client(now);
  if (packet.has(tcp::kRst)) {
    // Only the server's own number is proof. After any other, the gate asks whether its socket has gone.
    if (packet.seq == client_acked) follow_reset();
    return true;
  }
  if (!is_verified(packet)) return true;
  if (between(packet.ack, server_acked, server_next)) client_window_shut = packet.window_is_shut;
  follow_client(*this, packet);
  client_fin |= packet.has(tcp::kFin);
  finish_if_both_closed();
  return true;
}

void Hold::follow_reset() {
  if (open()) state = State::kAborted;
  if (attempt == Attempt::kTurnedDown) attempt = Attempt::kSent;  // The next copy of its SYN will be taken.
}

void Hold::on_server_packet(const Packet& packet, Seconds now) {
  if (!flow.is_tcp()) return follow_udp_server(packet, now);
  if (packet.kind != PacketKind::kTcp) return;
  if (packet.has(tcp::kSyn)) return follow_syn_ack(packet, now);
  if (attempt == Attempt::kAnswered && packet.has(tcp::kAck) &&
      between(packet.ack, attempt_isn + 1, attempt_isn + kNear) &&
      between(packet.seq, attempt_server_isn + 1, attempt_server_next)) {
    // With TCP Fast Open, data and even the FIN may go before the handshake ends.
    advance(attempt_server_next, packet.end_seq());
    attempt_server_fin |= packet.has(tcp::kFin);
    return;
  }
  if (state != State::kNone) return follow_server(packet, now);
  // A socket in TIME_WAIT outlives its hold, and answers a SYN with its own ACK. Only the RST that this draws
  // from the client ends it. That has this very server's number, so it is not meant for another.
  if (is_bare_ack(packet) && (attempt == Attempt::kSent || attempt == Attempt::kTurnedDown)) {
    attempt = Attempt::kTurnedDown;
    client_acked = packet.ack;
  }
}

// Of several SYNs, the server decides which one counts, however near their ISNs are.
void Hold::follow_syn_ack(const Packet& packet, Seconds now) {
  if (!packet.has(tcp::kAck) || is_sealed()) return;
  one_isn = one_isn && packet.ack - 1 == latest_isn();
  if (attempt == Attempt::kNone || !between(packet.ack, attempt_isn + 1, attempt_isn + kLargestSyn)) {
    if (open() && between(packet.ack, isn + 1, client_next)) return;
    follow_attempt(packet.ack - 1);
    attempt_until = now + kAfterLastSyn;
  }
  if (attempt != Attempt::kAnswered || packet.seq != attempt_server_isn) {
    attempt_server_next = packet.end_seq();
    attempt_server_fin = false;
  }
  attempt = Attempt::kAnswered;
  attempt_isn = packet.ack - 1;
  attempt_server_isn = packet.seq;
}

void Hold::on_server_reset(Seconds now) {
  if (!open()) return;
  state = State::kAborted;
  keep_until = std::max(keep_until, now + kAfterLastPacket);
}

void Hold::follow_server(const Packet& packet, Seconds now) {
  // The server resends from far back, so it discarded an ACK that we believed: a damaged or forged one.
  if (open() && !packet.payload.empty() && between(packet.ack, client_acked, client_next) &&
      between(packet.seq, server_acked - kLargestWindow, server_acked - kNear)) {
    server_acked = packet.seq;
  }
  if (!fits_server(*this, packet)) return;
  if (packet.has(tcp::kRst)) {
    if (between(packet.seq, server_acked, server_next)) on_server_reset(now);
    return;
  }
  if (state == State::kAborted) state = State::kOpen;  // The server did not take the RST.
  if (attempt == Attempt::kSent) attempt = Attempt::kTurnedDown;
  window::follow_server(*this, packet);
  server_window_shut = packet.window_is_shut;
  grow_up();
  // Data may be a resend, but a bare ACK has the server's next number.
  if (lagging && is_bare_ack(packet)) {
    lags_by_one = true;
    lagging = false;
  }
  server_fin |= packet.has(tcp::kFin);
  finish_if_both_closed();
}

void Hold::finish_if_both_closed() {
  if (have_both_closed()) state = State::kFinished;
}

}  // namespace ff
