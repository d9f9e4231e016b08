// When a connection that is cut off from its living server must have been reset. The drill and the
// simulator share this rule.
#pragma once

#include <algorithm>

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

// The deadlines that a client's packets set, during one stay at a site that has no way to its server.
struct ResetDue {
  Time promised = Time::max();
  // A sparse client looks like one that was elsewhere between its packets, which must go on. A reset that
  // misses the promise but comes by this time is a known issue.
  Time at_the_latest = Time::max();
  Time first_seen = Time::max();  // The first packet that surely came in the outage.

  // A TCP client that is seen once the outage is suspected can be probed. A UDP client's error must answer a
  // packet, or it could end its tuple's next flow. `noticeable` is when the last heartbeats had arrived.
  void note_packet(Time noticeable, Time since, Time packet, bool is_udp) {
    constexpr Duration kHeartbeats = 75ms;
    constexpr Duration kQuietFor = 550ms;
    constexpr Duration kShownStay = 975ms;
    constexpr Duration kNewcomersStay = 1275ms;
    // Until the suspicion a TCP client's packets are only tunnelled, and it cannot be probed.
    if (packet >= noticeable + (is_udp ? kHeartbeats : kPerfectSuspicion))
      first_seen = std::min(first_seen, packet);
    if (packet < (is_udp ? std::max(since, noticeable) + kPerfectReset : noticeable + kPerfectSuspicion))
      return;
    const Time from = std::max(since, packet - kPerfectReset);
    promised = std::min(promised, from + kMostAnswerTime);
    if (is_udp && packet - first_seen < (since > noticeable ? kNewcomersStay : kShownStay)) return;
    at_the_latest =
        std::min(at_the_latest, (is_udp ? from : std::max(from, first_seen - kQuietFor)) + kMostAnswerTime);
  }
};

}  // namespace ff::lab
