// One client must not use up what all share. Whatever is set here, no address gets the last of a table (see
// fabric/limits/crowding.h). These are an operator's tighter bounds for one service.
#pragma once

#include <cstdint>

namespace ff {

// Each bounds what one client can do to a game server, which the tables' own defence does not. They are off,
// with 0, since any figure that would help is met by some carrier's NAT, load test or download. Set them if
// the game's clients are known: see journal/limits-and-blocks.md.
struct Limits {
  static constexpr uint32_t kHighest = 1'000'000'000;

  uint32_t flows_per_address = 0;     // At each host.
  uint32_t new_flows_per_second = 0;  // For each address, at each host.
  uint32_t packets_per_second = 0;    // For each flow.
  double table_share = 1;             // Of each host's and home's table.

  bool operator==(const Limits&) const = default;
};

}  // namespace ff
