#include "fabric/tcp/tcp_ends.h"

namespace ff {

namespace {

// A NAT that finds a segment invalid answers with a RST whose number is that segment's ack, so a question's
// ack is old. Linux takes a RST that is a single number behind once it has had a FIN.
uint32_t old_ack(const Hold& hold) { return hold.client_acked - 2; }

}  // namespace

// An open client's answer has its true numbers, and draws an exact RST from a host that has no socket for it.
void TcpEnds::probe_client(const Hold& hold, Counter why) const {
  Isns isns = hold.isns();
  // The number may include a Fast Open SYN's data, and the client would then take a SYN-ACK for its server's.
  if (hold.attempt == Hold::Attempt::kAnswered && !hold.one_isn)
    return send_to_client(hold, {isns.server, isns.client, tcp::kAck, UINT16_MAX}, why);
  // A long upload comes round to its ISN.
  if (hold.open() && !hold.connecting() && !hold.client_is_young) isns.client = old_ack(hold);
  notifier_.probe(hold.flow, isns, why);
}

// TCP heeds only an error that quotes its oldest unacknowledged byte.
void TcpEnds::nudge(const Hold& hold, Direction direction) const {
  if (direction == Direction::kToClient) return notifier_.nudge(hold.flow, hold.client_acked);
  std::array<uint8_t, kMaxHeaderBytes> buffer;
  ports_.send_to_server(
      hold.backend, build_unreachable(buffer, hold.flow, direction, Unreachable::kHost, hold.server_acked));
}

void TcpEnds::ask_client(const Hold& hold, Counter why) const {
  send_to_client(hold, {hold.server_acked - 1, old_ack(hold), tcp::kAck, hold.timer().window}, why);
}

// The table may be far behind what the client has acknowledged, and a NAT passes no such number.
void TcpEnds::send_as_keepalive(const Hold& hold, const Packet& answer) const {
  std::array<uint8_t, kMaxBareAckBytes> buffer;
  const uint32_t next = hold.lagging || hold.lags_by_one ? answer.seq : hold.server_acked;
  const size_t size = build_bare_ack(buffer, answer, next - 1, Direction::kToClient).size();
  set_tcp_ack(MutableBytes(buffer).first(size), old_ack(hold));
  players_.send_to_player(hold.flow.client.address, Bytes(buffer).first(size));
}

void TcpEnds::hand_over(const Hold& hold, Bytes segment) const {
  if (hold.open() && (hold.server_number == kServerAsAsked || ports_.reaches_server(hold)))
    ports_.send_to_server(hold.backend, segment);
}

void TcpEnds::reset_server(const Hold& hold) const {
  send_to_server(hold, {.seq = hold.client_acked, .flags = tcp::kRst});
}

void TcpEnds::reset_both_ends(Hold& hold, Counter why) const {
  lent_.take_back(hold);
  notifier_.reset_unheard(hold.flow, hold.server_next, why);
  reset_server(hold);
  hold.state = Hold::State::kAborted;
}

void TcpEnds::send_to_server(const Hold& hold, const Segment& segment) const {
  std::array<uint8_t, kMaxHeaderBytes> buffer;
  ports_.send_to_server(hold.backend, build_tcp(buffer, hold.flow, Direction::kToServer, segment));
}

void TcpEnds::send_to_client(const Hold& hold, const Segment& segment, Counter why) const {
  std::array<uint8_t, kMaxHeaderBytes> buffer;
  send_to_client(hold, build_tcp(buffer, hold.flow, Direction::kToClient, segment), why);
}

void TcpEnds::send_to_client(const Hold& hold, Bytes packet, Counter why) const {
  counters_.add(why);
  players_.send_to_player(hold.flow.client.address, packet);
}

}  // namespace ff
