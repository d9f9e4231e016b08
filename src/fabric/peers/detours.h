// To leave a lossy or narrow path gains nothing if every way to the peer is as bad, as when the peer's own
// link is at fault or the whole network is congested. So such a path is left only for a relay that is known
// to do better. These are the relays that are being asked.
#pragma once

#include "fabric/base/clocks.h"
#include "fabric/transport/messages.h"

namespace ff {

// The arguments are losses, as in msg::Way. The margin is wide enough for the errors of both.
constexpr bool is_much_less(unsigned of_way, unsigned of_direct_path) {
  return of_way == 0 || (of_direct_path != msg::kLossUnknown && 4 * of_way <= of_direct_path);
}

// The times are on the awake clock.
struct Detours {
  struct Candidate {
    NodeId relay = NodeId::kNone;
    uint8_t onward_loss = msg::kLossUnknown;  // As the relay last said.
    uint8_t unanswered = 0;
    uint32_t turn = 0;  // How many have been tried in this place.
    Time since{};
  };

  static constexpr Duration kWantedFor = 10s;

  bool is_wanted(Time now) const { return now - wanted_at < kWantedFor; }

  // One beside the peer, one beside this node, and one in a third site, which adds distance.
  std::array<Candidate, 3> candidates;
  Time ask_at{};
  Time wanted_at{};  // When there last was something to send while the path was in doubt.
};

}  // namespace ff
