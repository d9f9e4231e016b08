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
    samples = static_cast<uint8_t>(std::min<unsigned>(samples + acks, kMostSamples));
    const Duration since = 1ms * static_cast<uint16_t>(clock_ms(now) - round_began_ms);
    if (since < trip) return;
    round_began_ms = clock_ms(now);
    rounds = std::min<unsigned>(rounds + (acks == 1 ? 1 : std::min<unsigned>(acks, since / trip)), samples);
  }
  Estimate estimate() const;

  Span trip;   // From the host to the client and back.
  Span votes;  // The part of the handshake that no later round trip has.
  uint8_t samples;
  uint8_t rounds : 7;
  bool is_guarded : 1;  // An agent may have told the client that the window is 0, and must open it again.
  uint16_t round_began_ms;
  uint16_t window;  // The server's first.
};
static_assert(sizeof(ClientTimer) == 8);

}  // namespace ff
