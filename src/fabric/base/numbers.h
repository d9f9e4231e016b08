#pragma once

#include "fabric/messages.h"
#include "packet/parse.h"

namespace ff {

// Unknown unless a RST could answer the packet.
inline msg::Numbers numbers_of(const Packet& packet) {
  if (packet.kind != PacketKind::kTcp || packet.has(tcp::kRst) || !packet.has(tcp::kAck)) return {};
  return {true, packet.seq, packet.ack};
}

}  // namespace ff
