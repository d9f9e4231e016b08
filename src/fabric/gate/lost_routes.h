// Ends the connections of players to whom the host has lost its route, as when one address family fails. Its
// own notice could not reach them, so a forwarder sends it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/gate/gate.h"

namespace ff {

class LostRoutes {
 public:
  LostRoutes(Node& node, AgentPorts& ports, HoldTable& table, Gate& gate)
      : node_(node), ports_(ports), table_(table), gate_(gate) {}

  // If not, the round gets no answer, and its ingress refuses the player.
  bool can_answer(const msg::Admit& admit) {
    return ports_.reaches(parse_packet(admit.packet, Direction::kToServer).flow.client.address);
  }
  // It looks only while the host's network has a fault, or no default route.
  Time tick(bool has_fault);

 private:
  using Outages = absl::flat_hash_map<HoldId, Time>;

  void look_at(Hold& hold);
  void end(Hold& hold);

  Node& node_;
  AgentPorts& ports_;
  HoldTable& table_;
  Gate& gate_;
  Time due_{};
  size_t next_ = 0;
  // Since when each hold's player has had no route, or Time{} once a UDP one has been told.
  Outages last_lap_;
  Outages this_lap_;
};

}  // namespace ff
