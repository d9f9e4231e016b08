// A phone gets a new address when it changes networks, and its packets are then a new tuple. A service may
// therefore say where its datagrams carry their server's id. This file compiles for the kernel too.
#pragma once

#include <cstddef>
#include <cstdint>

namespace ff {

// Where a datagram's payload has the id. Its bytes are read as a big-endian number, and 0 is no id.
struct IdPlace {
  static constexpr uint8_t kShortest = 4;
  static constexpr uint8_t kLongest = 8;
  static constexpr uint16_t kLastOffset = 1024;
  static constexpr uint8_t kQuicLongHeader = 0x80;

  // As in QUIC-LB, the id follows the connection id's first byte.
  static constexpr IdPlace of_quic() { return {2, kLongest, kQuicLongHeader}; }

  bool fits(size_t payload_bytes) const { return length != 0 && payload_bytes >= size_t{offset} + length; }
  bool operator==(const IdPlace&) const = default;

  uint16_t offset = 0;
  uint8_t length = 0;       // 0 if the service has no ids.
  uint8_t absent_with = 0;  // A datagram has none if its first byte has one of these bits.
};

// In an id, a rank from this one up is a match's tag, on a host that has only one backend for the service.
constexpr uint8_t kFirstMatchTag = 32;

// For the kernel, which leaves a datagram with any other id to the agent.
struct OwnId {
  IdPlace place;
  uint64_t id = 0;
};

}  // namespace ff
