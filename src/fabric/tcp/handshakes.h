// Times each handshake of a Linux client, since it takes its first timeout from it: see client_timer.h.
#pragma once

#include "fabric/tables/hold.h"
#include "fabric/tcp/ways.h"
#include "table/zeroed_array.h"

namespace ff {

inline bool is_beyond_a_hole(const Hold& hold, const Packet& packet) {
  return static_cast<int32_t>(packet.seq - hold.client_acked) > 0;
}

class Handshakes {
 public:
  Handshakes(const Knowledge& node, const Ways& ways) : node_(node), ways_(ways) {}

  // For the first SYN of a connection.
  void on_admitted(Hold& hold, const msg::Admit& admit, Stack stack) {
    hold.client_is_not_linux = stack == Stack::kOther;
    of(hold) = {.hold = stack == Stack::kLinux ? hold.id : HoldId::kNone,
                .admitted_ms = ClientTimer::clock_ms(node_.now()),
                .votes = ClientTimer::span_of(
                    1ms * static_cast<int64_t>(std::min(admit.waited_ms, to_ms(kAnswerDue))))};
  }

  void on_syn_ack(const Hold& hold, const Packet& packet) {
    Handshake& handshake = of(hold);
    if (handshake.hold != hold.id) return;
    handshake.window = scaled_window(packet);
    if (leaves_out_sack(packet)) handshake.hold = HoldId::kNone;  // It has no probe to stop.
  }

  void on_last_ack(Hold& hold, const Packet& last, Time at) {
    ClientTimer timer = reckoned(hold);
    if (!timer.is_known()) return;
    of(hold).hold = HoldId::kNone;
    timer.round_began_ms = ClientTimer::clock_ms(at);
    // If the handshake's own last ACK was lost, we would time something else.
    if (is_bare_ack(last) && !is_beyond_a_hole(hold, last)) {
      const Duration trip = 1ms * std::max<uint16_t>(timer.round_began_ms - of(hold).admitted_ms, 1);
      if (trip > kLongestRoundTrip) return;
      timer.trip = ClientTimer::span_of(trip);
    }
    hold.set_timer(timer);
  }

  // If a gap has taken the handshake's last ACK, the client is open all the same.
  ClientTimer timer_of(const Hold& hold) { return hold.connecting() ? reckoned(hold) : hold.timer(); }

 private:
  static constexpr Duration kLongestRoundTrip = kClientRetriesAfter / 2;  // A longer one may be a resend's.
  static constexpr Duration kUsualAccessTrip = 30ms;

  // What the timer will start from. The hold has no room for it yet.
  struct Handshake {
    HoldId hold;
    uint16_t admitted_ms;
    uint16_t window;
    ClientTimer::Span votes;
  };

  Handshake& of(const Hold& hold) { return ring_[static_cast<uint32_t>(hold.id)]; }
  ClientTimer reckoned(const Hold& hold) {
    const Handshake& handshake = of(hold);
    if (handshake.hold != hold.id) return {};
    return {.trip = ClientTimer::span_of(2 * ways_.from(hold.via_site()) + kUsualAccessTrip),
            .votes = handshake.votes,
            .window = handshake.window};
  }

  const Knowledge& node_;
  const Ways& ways_;
  ZeroedArray<Handshake, size_t{1} << 15> ring_;  // Ids are given in order.
};

}  // namespace ff
