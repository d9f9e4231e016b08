// What a forwarder's kernel sends in place of a sealed datagram with a Data message. It goes to the same
// address and port as those, and has no UDP checksum. One with no packet only tries its source port.
//
//   0 kTunnelMarker   1 channel   2 sender's site   3 DSCP (these three only for those who watch the network)
//   4 sender (32 bits)   8 hold id (32)   12 token (64)   20 round (16)   22 follows_sealed (1), port's
//   number (15) 24 the player's packet
#pragma once

#include "membership/ids.h"
#include "packet/bytes.h"
#include "wire/channel.h"

namespace ff {

// In the place of a sealed datagram's version.
constexpr uint8_t kTunnelMarker = 0x80 | kWireVersion;

// A forwarder's source ports are numbered. Number 0 is the port of its sealed datagrams.
constexpr uint16_t kTunnelPorts = 16;
using PortSet = uint16_t;  // A bit for each number.

struct TunnelHeader {
  static constexpr size_t kBytes = 24;

  static bool begins(Bytes datagram) { return datagram.size() >= kBytes && datagram[0] == kTunnelMarker; }
  static TunnelHeader read(const uint8_t* at) {
    return {NodeId{load_be<uint32_t>(at + 4)},
            HoldId{load_be<uint32_t>(at + 8)},
            load_be<uint64_t>(at + 12),
            load_be<uint16_t>(at + 20),
            static_cast<uint16_t>(load_be<uint16_t>(at + 22) & 0x7fff),
            at[22] >= 0x80};
  }
  void write(uint8_t* at, SiteId site = 0, uint8_t dscp = 0) const {
    store_be(at, uint32_t{kTunnelMarker} << 24 | uint32_t{site} << 8 | dscp);
    store_be(at + 4, static_cast<uint32_t>(from));
    store_be(at + 8, static_cast<uint32_t>(hold));
    store_be(at + 12, token);
    store_be(at + 20, uint32_t{round} << 16 | (follows_sealed ? 0x8000 : 0) | port);
  }

  NodeId from = NodeId::kNone;
  HoldId hold = HoldId::kNone;
  uint64_t token = 0;  // See tunnel_tokens.h.
  uint16_t round = 0;  // The sender asks which ports were heard in each.
  uint16_t port = 0;
  bool follows_sealed =
      false;  // The flow's last packet went in a sealed datagram, which the agent may yet have.
};

}  // namespace ff
