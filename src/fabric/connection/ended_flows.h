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

  // In an older copy of the table, a hold that has run out, or may have had its time at a closed port, may be
  // of a tuple that has since opened at another server. It may neither deliver nor answer with errors, so it
  // goes. Its votes are kept, and lead its client back if the flow had not ended after all.
  void drop_those_that_may_be_over(Time in_use_at) {
    const Seconds now = to_seconds(node_.now());
    const bool drops_all = may_any_be_over(in_use_at);
    for (Hold& hold : table_.records()) {
      if (hold.id == HoldId::kNone || hold.flow.is_tcp()) continue;
      if (!drops_all && !hold.ended(now) && !(hold.is_at_closed_port() && now > hold.udp_closes_at)) continue;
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
  // Whether the table has UDP flows, and is so old that any of them may since have ended at a closed port.
  // An agent that hears no monitor still renews its flows' idle time, and that dates its table too.
  bool may_any_be_over(Time in_use_at) const {
    Seconds kept_until{};
    for (const Hold& hold : table_.records()) {
      if (hold.id != HoldId::kNone && !hold.flow.is_tcp()) kept_until = std::max(kept_until, hold.keep_until);
    }
    const Time renewed_at = Time{kept_until} - kUdpIdle - 1s;
    return kept_until != Seconds{} && node_.now() - std::max(in_use_at, renewed_at) >= kLinger;
  }

  void tell(Hold& hold) {
    hold.udp_flags.owes_error = false;
    node_.notifier.reset(hold.flow, 0, Proof::kGone, node_.self.id);
  }

  Node& node_;
  HoldTable& table_;
  const LentHolds& lent_;
};

}  // namespace ff
