// An earlier agent's kernel may have ended a handshake, and the news has gone with that agent. The next
// packet shows it, but both ends may be silent, and a firewall may drop the client's probes. So the server is
// asked too. Its answer is the same for a socket that is half open as for one that is unused, and a server
// that keeps only a SYN cookie answers with a RST. Those two prove something only once both are over.
#pragma once

#include "fabric/tables/hold.h"

namespace ff::unseen_handshakes {

constexpr Seconds kHalfOpenLasts{120};  // Linux keeps a cookie good for that long, and a socket for 63 s.
static_assert(kHalfOpenLasts + kAfterLastPacket <= kAfterLastSyn, "there is time for many questions");

inline bool is_in_doubt(const Hold& hold) { return hold.lagging && hold.is_first_answered(); }
inline bool is_overdue(const Hold& hold, Seconds now) { return now > hold.last_syn_at() + kHalfOpenLasts; }

inline bool proves_nothing(const Hold& hold, const Packet& reply, Seconds now) {
  if (!is_in_doubt(hold) || reply.kind != PacketKind::kTcp || is_overdue(hold, now)) return false;
  const Segment question = hold.question_for_server();
  if (reply.has(tcp::kRst)) return !reply.has(tcp::kAck) && reply.seq == question.ack;
  return is_bare_ack(reply) && reply.ack == hold.attempt_isn + 1 &&
         (reply.seq == question.ack || reply.seq == hold.attempt_server_next);
}

// The RST would end a connection that its cookie can still open, and a server that defers its accept would
// refuse the echo of the ACK's timestamp. But a later SYN's client needs the ACK, to end the old socket.
inline bool is_kept_from_client(const Hold& hold, const Packet& reply, Seconds now) {
  return hold.one_isn && proves_nothing(hold, reply, now);
}

// A closed client answers a probe with a RST one short of the number that an open server needs. This ACK
// draws the exact one, and a client that is still connecting ignores it.
inline std::optional<Segment> reply_to_reset(const Hold& hold, const Packet& packet) {
  if (!is_in_doubt(hold) || !packet.has(tcp::kRst) || packet.seq != hold.attempt_isn) return std::nullopt;
  return Segment{hold.attempt_server_isn + 1, hold.attempt_isn + 1, tcp::kAck, UINT16_MAX};
}

}  // namespace ff::unseen_handshakes
