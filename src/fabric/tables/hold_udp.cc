// A UDP flow has no numbers and no close, so its hold follows only times, and the errors from a closed port.
#include <utility>

#include "fabric/tables/hold.h"

namespace ff {
namespace {

constexpr uint32_t kErrorsOfAClosedPort = 5;

}  // namespace

void Hold::hear_udp_client(Seconds now) {
  // The last datagram drew no error, so the port has been open again.
  if (heard_at > udp.last_error_at + kBetweenErrors) state = State::kNone;
  heard_at = now;
  if (!is_at_closed_port() && !has_lost_server()) keep_until = std::max(keep_until, now + kAfterLastDatagram);
}

void Hold::renew_if_heard(Seconds now) {
  if (may_yet_draw_error() && now > heard_at + kBetweenErrors)
    keep_until = std::max(keep_until, heard_at + kAfterLastDatagram);
}

void Hold::hear_udp_server(Seconds now) {
  udp.replied_at = std::max(udp.replied_at, now);
  keep_until = std::max(keep_until, now + kAfterLastDatagram);
}

void Hold::follow_udp_server(const Packet& packet, Seconds now) {
  if (has_lost_server()) return;
  if (packet.kind == PacketKind::kUdp) {
    state = State::kNone;
    if (attempt == Attempt::kSent) attempt = Attempt::kAnswered;
    hear_udp_server(now);
  } else if (packet.is_port_unreachable()) {
    count_error(now);
  }
}

void Hold::count_error(Seconds now) {
  if (state != State::kAtClosedPort) {
    state = State::kAtClosedPort;
    udp_closes_at = now + kAfterLastPacket;
    udp.errors = 0;
  }
  udp.last_error_at = now;
  ++udp.errors;
}

// A few errors far apart may each be of a brief restart.
void Hold::end_if_given_up(Duration udp_timeout) {
  if (is_at_closed_port() && udp.errors >= kErrorsOfAClosedPort && udp.last_error_at >= heard_at &&
      udp.last_error_at > udp_closes_at + udp_timeout)
    keep_until = udp_closes_at;
}

bool Hold::on_no_socket(Seconds now) {
  const bool has_drawn_error = udp.last_error_at >= heard_at;
  if (has_drawn_error) return false;
  count_error(now);
  return udp.errors > 1;  // The first may be of a brief restart, which is over by now.
}

}  // namespace ff
