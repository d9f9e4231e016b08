// What a forwarder's kernel sends in place of a sealed datagram with a Data message. It has the same
// addresses and ports as those, and no UDP checksum.
//
//   0 kTunnelMarker   1 channel   2 sender's site   3 DSCP (these three only for those who watch the network)
//   4 sender (32 bits)   8 hold id (32)   12 token (64)   20 the player's packet
#pragma once

#include "membership/ids.h"
#include "packet/bytes.h"
#include "wire/channel.h"

namespace ff {

// In the place of a sealed datagram's version.
constexpr uint8_t kTunnelMarker = 0x80 | kWireVersion;

struct TunnelHeader {
  static constexpr size_t kBytes = 20;

  static bool begins(Bytes datagram) { return datagram.size() >= kBytes && datagram[0] == kTunnelMarker; }
  static TunnelHeader read(const uint8_t* at) {
    return {NodeId{load_be<uint32_t>(at + 4)}, HoldId{load_be<uint32_t>(at + 8)}, load_be<uint64_t>(at + 12)};
  }
  void write(uint8_t* at, SiteId site = 0, uint8_t dscp = 0) const {
    store_be(at, uint32_t{kTunnelMarker} << 24 | uint32_t{site} << 8 | dscp);
    store_be(at + 4, static_cast<uint32_t>(from));
    store_be(at + 8, static_cast<uint32_t>(hold));
    store_be(at + 12, token);
  }

  NodeId from = NodeId::kNone;
  HoldId hold = HoldId::kNone;
  uint64_t token = 0;  // See tunnel_tokens.h.
};

}  // namespace ff
