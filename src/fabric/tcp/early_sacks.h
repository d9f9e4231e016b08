// A far client that loses two segments in a gap cannot make up for both in time, since each step of TCP's
// recovery takes a round trip to the host. So the first step is taken near the client. When a site falls
// silent, the host asks its far clients how much they have written. If that is more than has come, the home
// in their new site sends a SACK for all but the first missing byte. Linux resends the first segment at once,
// and the rest when the server's ACK shows that the SACK was wrong. A sender keeps what is only SACKed (RFC
// 2018).
#pragma once

#include "fabric/tcp/tcp_ends.h"

namespace ff {

// At a host. A busy client's next write draws the server's own SACK, unless it has closed.
void ask_what_is_missing(const TcpEnds& ends, const Hold& hold, bool is_busy);
// At an ingress: the client's answer shows that it cannot have lost two segments.
bool is_needless_answer(const Packet& packet);
// At a home, for any moved packet. `isns` are its vote's.
void send_early_sack(Ports& ports, Counters& counters, const Packet& packet, Isns isns);

}  // namespace ff
