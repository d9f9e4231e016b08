// Nearly every packet of a drill has a tag, no SACK and no IP option, and the general builder and parser take
// several times as long over it as it needs. These functions translate only such plain packets, a word at a
// time. They give the same bytes as encode() and the same Message as decode(), and check just as much.
#pragma once

#include "lab/traffic/message.h"

namespace ff::lab {

inline bool is_plain(const Message& message) {
  return message.kind == Message::Kind::kData && message.tag.conn != kNoConn && !message.has_sack &&
         !message.is_damaged;
}

size_t plain_size(const Message& message);
// Writes plain_size() bytes.
void encode_plain(const Message& message, Direction direction, uint8_t* out);
// Returns whether the packet is plain and intact. If not, `message` is spoilt, and decode() must judge it.
bool decode_plain(Bytes bytes, Direction direction, Time now, Message& message);

}  // namespace ff::lab
