#include "fabric/tcp/tcp_ends.h"

namespace ff {

// An open client's answer has its true numbers, and draws an exact RST from a host that has no socket for it.
void TcpEnds::probe_client(const Hold& hold) const {
  notifier_.probe(hold.flow, hold.isns(), Counter::kProbeKeepalive);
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

}  // namespace ff
