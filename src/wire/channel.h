// The first bytes of every fabric datagram, which a network may read to classify it.
#pragma once

#include <cstddef>
#include <cstdint>

namespace ff {

constexpr uint8_t kWireVersion = 6;

enum class Channel : uint8_t {
  kTunnel,    // Players' packets, and the gate's answers.
  kTable,     // Flow-table messages.
  kLiveness,  // Heartbeats.
};
constexpr size_t kChannels = 3;

constexpr size_t kVersionOffset = 0;
constexpr size_t kChannelOffset = 1;
constexpr size_t kSiteOffset = 2;  // The sender's.
constexpr size_t kDscpOffset = 3;  // That of the players' packets inside.

// A datagram cut to this length is a knock: it ends its receiver's rest, and is not read.
constexpr size_t kKnockBytes = 4;

}  // namespace ff
