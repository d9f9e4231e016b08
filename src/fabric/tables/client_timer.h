// A gap hurts a TCP client by as much as its retransmission timeout, which no packet shows. Linux derives it
// from the handshake and from the round trips that it has timed since. So a hold keeps just those facts, at
// the cost of a count for each acknowledgement, and the timeout is worked out only when there is a gap.
#pragma once

#include <algorithm>

#include "packet/time.h"

namespace ff {

// Part of the agent's table format. It is only a hint, and all zeros means that nothing is known.
struct ClientTimer {
  using Span = std::chrono::duration<uint8_t, std::ratio<1, 500>>;
  static constexpr uint8_t kMostSamples = 63;  // By then the handshake is forgotten.
  static constexpr Duration kBusyInterval = 100ms;

  struct Estimate {
    Duration smoothed;
    Duration timeout;
  };

  static Span span_of(Duration length) {
    return std::chrono::ceil<Span>(std::min<Duration>(length, Span::max()));
  }
  static uint16_t clock_ms(Time now) { return static_cast<uint16_t>(now.time_since_epoch() / 1ms); }

  bool is_known() const { return trip != Span{}; }
  // The server has acknowledged new bytes so many times since the last call.
  void count_acks(unsigned acks, Time now) {
    if (!is_known() || acks == 0) return;
    samples = std::min<unsigned>(samples + acks, kMostSamples);
    const Duration since = since_round_began(now);
    const unsigned in_round = acks_in_round + acks;
    acks_in_round = since < trip ? std::min(in_round, 3U) : 0;
    if (since < trip) return;
    was_busy = in_round > 1 && in_round * kBusyInterval >= since;
    round_began_ms = clock_ms(now);
    rounds = std::min<unsigned>(rounds + (acks == 1 ? 1 : std::min<unsigned>(acks, since / trip)), samples);
  }
  // It was writing at least ten times a second until a gap that has just been noticed.
  bool is_busy(Time now) const { return was_busy && since_round_began(now) < trip + 300ms; }
  Duration since_round_began(Time now) const {
    return 1ms * static_cast<uint16_t>(clock_ms(now) - round_began_ms);
  }
  Estimate estimate() const;

  Span trip;   // From the host to the client and back.
  Span votes;  // The part of the handshake that no later round trip has.
  uint8_t samples : 6;
  uint8_t acks_in_round : 2;
  uint8_t rounds : 6;
  bool was_busy : 1;    // In the last round.
  bool is_guarded : 1;  // An agent may have told the client that the window is 0, and must open it again.
  uint16_t round_began_ms;
  uint16_t window;  // The server's first.
};
static_assert(sizeof(ClientTimer) == 8);

}  // namespace ff
