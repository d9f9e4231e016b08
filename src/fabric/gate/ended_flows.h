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

  // Many clients ignore errors, so one that still sends to a closed port may be in its old session. Only the
  // operator can say that it is over before the flow's idle time is.
  void end_if_given_up(Hold& hold) const {
    if (!hold.is_at_closed_port()) return;
    if (const std::optional<Duration> timeout = timeout_of(hold)) hold.end_if_given_up(*timeout);
  }

  // In an older copy of the table, a hold that has run out, or may have had its time at a closed port, may be
  // of a tuple that has since opened at another server. It may neither deliver nor answer with errors, so it
  // goes. Its votes are kept, and lead its client back if the flow had not ended after all.
  // No copy of the table has been in use since `last_run`.
  void drop_those_that_may_be_over(Time beaten_at, Time last_run) {
    const Time in_use_at = std::max(beaten_at, last_renewal());
    for (Hold& hold : table_.records()) {
      if (hold.id == HoldId::kNone || hold.flow.is_tcp() || !may_be_over(hold, in_use_at, last_run)) continue;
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
    node_.notifier.hear(packet);
    hold.count_error(to_seconds(node_.now()));
    tell(hold);
  }

  // By the operator's word its client has left, though the tuple keeps its server.
  bool has_timed_out(const Hold& hold) const {
    const std::optional<Duration> timeout = timeout_of(hold);
    const Time last_at{std::max(hold.heard_at, hold.udp.replied_at)};
    return timeout && node_.now() > last_at + *timeout + kLinger + kMargin;
  }

 private:
  // A session may have begun under an earlier and longer one.
  std::optional<Duration> timeout_of(const Hold& hold) const {
    const std::optional<Duration> timeout = udp_timeout_of(node_.settings.services, hold.flow);
    if (!timeout || !node_.services.may_have_older_sessions()) return timeout;
    return std::max(*timeout, node_.settings.service_change.former_udp_timeout);
  }

  // An agent that hears no monitor still renews its flows' idle time, and that dates its table too.
  Time last_renewal() const {
    Seconds kept_until{};
    for (const Hold& hold : table_.records()) {
      if (hold.id != HoldId::kNone && !hold.flow.is_tcp()) kept_until = std::max(kept_until, hold.keep_until);
    }
    return Time{kept_until} - kUdpIdle - 1s;
  }

  bool may_be_over(const Hold& hold, Time in_use_at, Time last_run) const {
    if (to_seconds(node_.now()) > hold.keep_until) return true;
    const std::optional<Duration> timeout = udp_timeout_of(node_.settings.services, hold.flow);
    const Time closed_by = hold.is_at_closed_port() ? Time{hold.udp_closes_at} : Time::max();
    return timeout && std::min(node_.now(), last_run) >= std::min(closed_by, in_use_at + kLinger) + *timeout;
  }

  void tell(Hold& hold) {
    hold.udp_flags.owes_error = false;
    node_.notifier.reset(hold.flow, 0, Proof::kReleased, node_.self.id);
  }

  Node& node_;
  HoldTable& table_;
  const LentHolds& lent_;
};

}  // namespace ff
