// What shows whether a client's packet follows on from its last. Linux gives each connected socket IPv4 ids
// that count up from a random start, and a UDP one an IPv6 flow label.
#pragma once

#include <optional>

#include "packet/parse.h"

namespace ff {

inline std::optional<uint16_t> id_of(const Packet& packet) {
  return packet.flow.is_v4() ? std::optional(load_be<uint16_t>(&packet.bytes[4])) : std::nullopt;
}
// Its socket has sent nothing in between.
inline bool follows(std::optional<uint16_t> id, std::optional<uint16_t> last) {
  return id && last && static_cast<uint16_t>(*id - *last) == 1;
}

inline bool has_mark(const Packet& packet) {
  return packet.kind == PacketKind::kUdp || !packet.payload.empty();
}
inline uint16_t mark_of(const Packet& packet) {
  if (packet.flow.is_tcp()) return static_cast<uint16_t>(packet.seq);
  return id_of(packet).value_or(load_be<uint16_t>(&packet.bytes[2]));
}

}  // namespace ff
