// When a connection that is cut off from its living server must have been reset. A UDP flow is owed an error
// only if most sites have lost its host, and otherwise waits. The drill and the simulator share this rule.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "packet/time.h"

namespace ff::lab {

// The perfect fabric, against which excuses are measured.
inline constexpr Duration kPerfectSuspicion = 250ms;
inline constexpr Duration kPerfectReset = 1100ms;

inline constexpr Duration kMostAnswerTime = 2s;  // For a reset, an acceptance or a refusal.

// With a grace, a UDP flow's refusal waits if its host may have answered it just before a silence.
inline bool was_opening_at(Time silence, Time first_sent) {
  return first_sent > silence - 850ms && first_sent < silence + 100ms;
}

// One that has moved, or was quiet until a perfect fabric would have reset it, is timed from its first
// packet.
inline Time cut_off_since(Time split_at, Time first_packet, bool has_moved) {
  return has_moved || first_packet > split_at + kPerfectReset ? first_packet : split_at;
}

// The deadlines that a client's packets set, during one stay at a site that has no way to its server.
struct ResetDue {
  Time promised = Time::max();
  // A sparse TCP client looks like one that was elsewhere between its packets, which must go on. A reset that
  // misses the promise but comes by this time is a known issue.
  Time at_the_latest = Time::max();
  Time first_seen = Time::max();  // The first packet that surely came in the outage.
  Time last_seen{};
  std::optional<uint32_t> last_ack;

  // A TCP client that is seen once the outage is suspected can be probed. Until then its packets are only
  // tunnelled. `noticeable` is when the last heartbeats had arrived. `ack` is given if it has no IPv4 ids
  // that count up: its ACKs for what it has read in a pause may then have gone elsewhere.
  void note_segment(Time noticeable, Time since, Time packet, std::optional<uint32_t> ack = std::nullopt) {
    constexpr Duration kPause = 200ms;
    constexpr Duration kQuietFor = 550ms;
    if (packet < noticeable + kPerfectSuspicion) return;
    first_seen = std::min(first_seen, packet);
    const Time from = std::max(since, packet - kPerfectReset);
    promised = std::min(promised, from + kMostAnswerTime);
    at_the_latest = std::min(at_the_latest, std::max(from, first_seen - kQuietFor) + kMostAnswerTime);
    const bool has_read_more = std::exchange(last_ack, ack).value_or(ack.value_or(0)) != ack.value_or(0);
    const bool has_paused = packet - std::exchange(last_seen, packet) >= kPause;
    if (has_read_more && has_paused && packet < promised - kQuietFor)
      at_the_latest =
          std::max(at_the_latest, packet - (since > noticeable ? Duration{} : kQuietFor) + kMostAnswerTime);
  }
  // Only one that comes after the verdict on its host shows that the flow is not being served.
  void note_datagram(Time noticeable, Time since, Time packet) {
    constexpr Duration kVerdictWithin = 1275ms;
    if (packet < std::max(since, noticeable) + kVerdictWithin) return;
    at_the_latest = promised = std::min(promised, std::max(since, packet - kVerdictWithin) + kMostAnswerTime);
  }
};

}  // namespace ff::lab
