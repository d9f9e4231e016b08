// The source ports by which one forwarder's tunnels have come in one round. The kernel and the gate both note
// them, so this file compiles for both. A note that is lost only rests a sound port for a while.
#pragma once

#include "table/shared_slots.h"
#include "wire/tunnel.h"

namespace ff {

struct HeardPorts {
  static constexpr uint32_t kPlaces = 1 << 15;
  static uint32_t place_of(NodeId from, uint16_t round) {
    return (static_cast<uint32_t>(from) * 2 + round % 2) % kPlaces;
  }
  static uint64_t key_of(NodeId from, uint16_t round) { return static_cast<uint64_t>(from) << 16 | round; }

  PortSet of(NodeId from, uint16_t round) const {
    const uint64_t seen = load_once(word);
    return seen >> kTunnelPorts == key_of(from, round) ? static_cast<PortSet>(seen) : 0;
  }
  void note(const TunnelHeader& header) {
    const uint64_t before = load_once(word);
    const uint64_t key = key_of(header.from, header.round);
    const uint64_t after =
        (before >> kTunnelPorts == key ? before : key << kTunnelPorts) | 1U << header.port % kTunnelPorts;
    if (after != before) __sync_val_compare_and_swap(&word, before, after);
  }

  uint64_t word;  // The key, and then the set.
};

}  // namespace ff
