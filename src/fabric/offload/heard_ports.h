// Tunnels have no sequence numbers, so a host counts them: how many of one forwarder's have come by each
// source port in one round. The kernel and the gate both count, so this file compiles for both. A count that
// is lost only rests a sound port for a while.
#pragma once

#include "table/shared_slots.h"
#include "wire/tunnel.h"

namespace ff {

struct HeardPorts {
  static constexpr uint32_t kPlaces = 1 << 15;
  static constexpr uint32_t kPortsInAWord = 4;
  static uint32_t place_of(NodeId from, uint16_t round) {
    return (static_cast<uint32_t>(from) * 2 + round % 2) % kPlaces;
  }
  // The place tells the rest of the id.
  static uint64_t key_of(NodeId from, uint16_t round) {
    return static_cast<uint32_t>(from) / (kPlaces / 2) << 16 | round;
  }

  PortCounts of(NodeId from, uint16_t round) const {
    const auto counts = [&](size_t index) {
      const uint64_t seen = load_once(words[index]);
      return seen >> 32 == key_of(from, round) ? seen & UINT32_MAX : 0;
    };
    return {counts(0) | counts(1) << 32, counts(2) | counts(3) << 32};
  }
  // A tunnel that its sender has not counted still shows that its port is heard.
  void note(const TunnelHeader& header) {
    uint64_t& word = words[header.port % kTunnelPorts / kPortsInAWord];
    const uint32_t shift = header.port % kPortsInAWord * 8;
    const uint64_t key = key_of(header.from, header.round);
    const uint64_t before = load_once(word);
    if (before >> 32 != key) {
      __sync_val_compare_and_swap(&word, before, key << 32);
    } else if ((before >> shift & UINT8_MAX) >= (header.is_counted ? 2 * PortCounts::kSample : 1)) {
      return;
    }
    __sync_fetch_and_add(&word, uint64_t{1} << shift);
  }

  std::array<uint64_t, kTunnelPorts / kPortsInAWord>
      words;  // Each has the key, and then a byte for each port.
};

}  // namespace ff
