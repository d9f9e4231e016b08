// When a connection that is cut off by an even split must have been reset. The drill and the simulator
// share this rule.
#pragma once

#include <algorithm>
#include <optional>

#include "packet/time.h"

namespace ff::lab {

// The perfect fabric, against which excuses are measured.
inline constexpr Duration kPerfectSuspicion = 250ms;
inline constexpr Duration kPerfectReset = 1100ms;

inline constexpr Duration kMostAnswerTime = 2s;  // For a reset, an acceptance or a refusal.

// One that has moved, or was quiet until a perfect fabric would have reset it, is timed from its first
// packet.
inline Time cut_off_since(Time split_at, Time first_packet, bool has_moved) {
  return has_moved || first_packet > split_at + kPerfectReset ? first_packet : split_at;
}

// The deadline that a packet across sets, if any. A TCP client that is seen once the split is suspected can
// be probed. A UDP client's own packets must show that it has stayed, since an error that answers none could
// end its tuple's next flow. `noticeable` is when the last heartbeats had arrived. `first_seen` keeps the
// first packet that surely came in the split, and begins as Time::max().
inline std::optional<Time> reset_due(Time noticeable, Time since, Time packet, bool is_udp,
                                     Time& first_seen) {
  constexpr Duration kHeartbeats = 75ms;
  constexpr Duration kQuietFor = 550ms;
  constexpr Duration kShownStay = 975ms;
  if (packet >= noticeable + kHeartbeats) first_seen = std::min(first_seen, packet);
  const Time counts_from =
      is_udp ? std::max(since, noticeable) + kPerfectReset : noticeable + kPerfectSuspicion;
  if (packet < counts_from || (is_udp && packet - first_seen < kShownStay)) return std::nullopt;
  // A quiet TCP client looks like one that was elsewhere until its first packet.
  return std::max({since, packet - kPerfectReset, is_udp ? since : first_seen - kQuietFor}) + kMostAnswerTime;
}

}  // namespace ff::lab
