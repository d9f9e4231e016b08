// UDP has no close, so the clients of a server that has given up its port would reach the next server on that
// port. Their flows keep their holds, and the gate answers each datagram as a closed port would. A hold then
// ends as it does at such a port.
#pragma once

#include <algorithm>

#include "fabric/offload/lent_holds.h"
#include "fabric/tables/hold_table.h"

namespace ff {

class EndedFlows {
 public:
  EndedFlows(Node& node, HoldTable& table, const LentHolds& lent) : node_(node), table_(table), lent_(lent) {}

  // It only marks the holds, since the table may still be in doubt.
  void end(uint16_t backend, std::span<const uint16_t> sorted_ports) {
    if (sorted_ports.empty()) return;
    for (Hold& hold : table_.records()) {
      if (hold.id == HoldId::kNone || hold.flow.is_tcp() || hold.backend != backend ||
          hold.has_lost_server() || !std::ranges::binary_search(sorted_ports, hold.flow.service.port))
        continue;
      lent_.take_back(hold);
      hold.lose_server();
    }
  }

  // In an older copy of the table, a hold that has run out may be of a tuple that has since opened at another
  // server. Nobody is told unless a datagram comes.
  void end_expired() {
    for (Hold& hold : table_.records()) {
      if (hold.id != HoldId::kNone && !hold.flow.is_tcp() && hold.ended(to_seconds(node_.now())))
        hold.udp_flags.has_lost_server = true;
    }
  }

  // So may one that was at a closed port. Errors would end that flow, so it goes. Its votes are kept, and
  // lead its client back if the flow had not ended after all.
  void drop_closed() {
    for (Hold& hold : table_.records()) {
      if (hold.id == HoldId::kNone || !hold.is_at_closed_port() || hold.has_lost_server() ||
          to_seconds(node_.now()) <= hold.udp_closes_at)
        continue;
      table_.index_all();
      table_.erase(node_.hasher.key(hold.flow), hold);
    }
  }

  // A quiet client is told once. The hold outlasts that error, which must not meet the tuple's next flow.
  void tell_if_owed(Hold& hold) {
    if (!hold.has_lost_server() || !hold.udp_flags.owes_error) return;
    hold.on_lookup(to_seconds(node_.now()));
    tell(hold);
  }

  void turn_away(Hold& hold, const Packet& packet) {
    node_.counters.add(Counter::kDropNoRoute);
    if (packet.kind != PacketKind::kUdp) return;
    hold.count_error(to_seconds(node_.now()));
    tell(hold);
  }

 private:
  void tell(Hold& hold) {
    hold.udp_flags.owes_error = false;
    node_.notifier.reset(hold.flow, 0, Proof::kGone, node_.self.id);
  }

  Node& node_;
  HoldTable& table_;
  const LentHolds& lent_;
};

}  // namespace ff
