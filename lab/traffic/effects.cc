#include "lab/traffic/effects.h"

namespace ff::lab {

std::optional<Message> answer_unknown(const Message& message, Time now) {
  if (message.kind != Message::Kind::kData || message.is_damaged || message.has(tcp::kRst)) {
    return std::nullopt;
  }
  if (message.tuple.is_udp)
    return Message{.tuple = message.tuple, .kind = Message::Kind::kPortUnreachable, .seq = message.tag.conn};
  Message reset{.tuple = message.tuple,
                .flags = tcp::kRst,
                .tag = {.conn = message.tag.conn, .written = now, .sent = now, .retry = message.tag.retry}};
  if (message.has(tcp::kAck)) {
    reset.seq = message.ack;
  } else {
    reset.flags |= tcp::kAck;
    reset.ack = message.end_seq();
  }
  return reset;
}

}  // namespace ff::lab
