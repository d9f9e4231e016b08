// What a forwarder's kernel sends in place of a sealed datagram with a Data message. It goes to the same
// address and port as those, and has no UDP checksum. One with no hold only tries its source port, and may
// have zeros in place of a packet.
//
//   0 kTunnelMarker   1 channel   2 sender's site   3 DSCP (these three only for those who watch the network)
//   4 sender (32 bits)   8 hold id (32)   12 token (64)   20 round (16)   22 follows_sealed (1),
//   is_counted (1), port's number (14)   24 the player's packet
#pragma once

#include <array>
#include <utility>

#include "membership/ids.h"
#include "packet/bytes.h"
#include "wire/channel.h"

namespace ff {

// In the place of a sealed datagram's version.
constexpr uint8_t kTunnelMarker = 0x80 | kWireVersion;

// A forwarder's source ports are numbered. Number 0 is the port of its sealed datagrams.
constexpr uint16_t kTunnelPorts = 16;
using PortSet = uint16_t;  // A bit for each number.

// How many tunnels have gone by each port in one round, with a byte for each.
struct PortCounts {
  // Only so many are counted, so that the cores of a busy forwarder seldom write to the same memory.
  static constexpr uint32_t kSample = 64;

  static uint32_t shift_for(uint16_t port) { return port % 8 * 8; }
  uint64_t& word_for(uint16_t port) { return port % kTunnelPorts < 8 ? low : high; }
  uint32_t of(uint16_t port) const { return (port < 8 ? low : high) >> shift_for(port) & UINT8_MAX; }
  // Those that have more than in `other`.
  PortSet ports(const PortCounts& other = {}) const {
    PortSet set = 0;
    for (uint16_t port = 0; port < kTunnelPorts; ++port) set |= of(port) > other.of(port) ? 1U << port : 0;
    return set;
  }

  uint64_t low;
  uint64_t high;
};

struct TunnelHeader {
  static constexpr size_t kBytes = 24;

  static bool begins(Bytes datagram) { return datagram.size() >= kBytes && datagram[0] == kTunnelMarker; }
  static TunnelHeader read(const uint8_t* at) {
    return {NodeId{load_be<uint32_t>(at + 4)},
            HoldId{load_be<uint32_t>(at + 8)},
            load_be<uint64_t>(at + 12),
            load_be<uint16_t>(at + 20),
            static_cast<uint16_t>(load_be<uint16_t>(at + 22) & 0x3fff),
            at[22] >= 0x80,
            (at[22] & 0x40) != 0};
  }
  std::array<uint32_t, kBytes / 4> words(SiteId site, uint8_t dscp) const {
    return {uint32_t{kTunnelMarker} << 24 | uint32_t{site} << 8 | dscp,
            static_cast<uint32_t>(from),
            static_cast<uint32_t>(hold),
            static_cast<uint32_t>(token >> 32),
            static_cast<uint32_t>(token),
            uint32_t{round} << 16 | (follows_sealed ? 0x8000 : 0) | (is_counted ? 0x4000 : 0) | port};
  }
  void write(uint8_t* at, SiteId site = 0, uint8_t dscp = 0) const {
    for (const uint32_t word : words(site, dscp)) store_be(std::exchange(at, at + 4), word);
  }

  NodeId from = NodeId::kNone;
  HoldId hold = HoldId::kNone;
  uint64_t token = 0;  // See tunnel_tokens.h.
  uint16_t round = 0;  // The sender asks how many came by each port in each.
  uint16_t port = 0;
  bool follows_sealed =
      false;  // The flow's last packet went in a sealed datagram, which the agent may yet have.
  bool is_counted = false;
};

}  // namespace ff
