// What shows whether a TCP client's segment follows on from its last. Linux gives each connected socket IPv4
// ids that count up from a random start.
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
// It has sent a few. Another stack's ids stand still, or jump.
inline bool skips(std::optional<uint16_t> id, std::optional<uint16_t> last) {
  constexpr uint16_t kMostSkipped = 32;
  const auto step = static_cast<uint16_t>(id && last ? *id - *last : 0);
  return step > 1 && step <= kMostSkipped;
}

inline bool has_mark(const Packet& packet) {
  return packet.kind == PacketKind::kTcp && !packet.payload.empty();
}
inline uint16_t mark_of(const Packet& packet) { return static_cast<uint16_t>(packet.seq); }

}  // namespace ff
