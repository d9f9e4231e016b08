#pragma once

#include "packet/parse.h"
#include "wire/messages.h"

namespace ff {

// Unknown unless a RST could answer the packet.
inline msg::Numbers numbers_of(const Packet& packet) {
  if (packet.kind != PacketKind::kTcp || packet.has(tcp::kRst) || !packet.has(tcp::kAck)) return {};
  return {true, packet.seq, packet.ack};
}

}  // namespace ff
