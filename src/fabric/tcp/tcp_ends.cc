#include "fabric/tcp/tcp_ends.h"

namespace ff {

// An open client's answer has its true numbers, and draws an exact RST from a host that has no socket for it.
void TcpEnds::probe_client(const Hold& hold, Counter why) const {
  notifier_.probe(hold.flow, hold.isns(), why);
}

// TCP heeds only an error that quotes its oldest unacknowledged byte.
void TcpEnds::nudge(const Hold& hold, Direction direction) const {
  if (direction == Direction::kToClient) return notifier_.nudge(hold.flow, hold.client_acked);
  std::array<uint8_t, kMaxHeaderBytes> buffer;
  ports_.send_to_server(
      hold.backend, build_unreachable(buffer, hold.flow, direction, Unreachable::kHost, hold.server_acked));
}

// Its ack is old too. A NAT that finds the segment invalid answers with a RST of that number, and Linux takes
// one that is a single number behind once it has had a FIN. A BSD client may take the window from it.
void TcpEnds::ask_client(const Hold& hold, Counter why) const {
  send_to_client(hold, {hold.server_acked - 1, hold.client_acked - 2, tcp::kAck, hold.timer().window}, why);
}

// The client may be open though its handshake's last ACK has not come.
void TcpEnds::tell_window(const Hold& hold, uint16_t window) const {
  if (hold.open()) {
    send_to_client(hold, {hold.server_next, hold.client_acked, tcp::kAck, window},
                   Counter::kProbeYoungClient);
  } else if (hold.attempt == Hold::Attempt::kAnswered) {
    send_to_client(hold, {hold.attempt_server_next, hold.attempt_isn + 1, tcp::kAck, window},
                   Counter::kProbeYoungClient);
  }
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
  counters_.add(why);
  std::array<uint8_t, kMaxHeaderBytes> buffer;
  players_.send_to_player(hold.flow.client.address,
                          build_tcp(buffer, hold.flow, Direction::kToClient, segment));
}

}  // namespace ff
