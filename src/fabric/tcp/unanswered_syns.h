// Refuses a client whose SYN and whose next try have drawn nothing from the host, not even a RST: a firewall
// drops them, or the server accepts no more. The host stays in service, since a firewall may be meant to drop
// this one port or sender.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "fabric/node.h"
#include "fabric/tables/hold_table.h"

namespace ff {

class UnansweredSyns {
 public:
  UnansweredSyns(Node& node, const HoldTable& table) : node_(node), table_(table) {}

  void on_admitted(const Hold& hold) {
    if (!is_waiting(hold) || waits_.size() >= kMostWaits) return;
    const Time now = node_.clocks.awake();
    const Wait fresh{hold.flow, hold.attempt_isn, now, Time::max()};
    Wait& wait = waits_.try_emplace(hold.id, fresh).first->second;
    if (wait.isn != fresh.isn) wait = fresh;
    // An earlier copy may be the fabric's own.
    if (now - wait.since >= kClientRetriesAfter / 2) wait.retried_at = std::min(wait.retried_at, now);
  }

  // Before the hold follows it. A RST or an ICMP error leaves no trace there.
  void on_server_packet(const Hold& hold) {
    if (is_waiting(hold)) waits_.erase(hold.id);
  }

  void tick() {
    const Time now = node_.clocks.awake();
    if (waits_.empty() || now < looked_at_ + kBeat) return;
    looked_at_ = now;
    std::map<HoldId, Wait> refused;  // In an order that a seed repeats.
    absl::erase_if(waits_, [&](const auto& entry) {
      const auto& [id, wait] = entry;
      if (wait.retried_at == Time::max()) return now - wait.since >= kHandshakeOverAfter;
      if (now - wait.retried_at < kPatience || now - wait.since < kClientRetriesAfter) return false;
      const Hold* hold = table_.find(node_.hasher.key(wait.flow));
      if (hold != nullptr && hold->id == id && is_waiting(*hold) && hold->attempt_isn == wait.isn)
        refused.insert(entry);
      return true;
    });
    for (const auto& [id, wait] : refused)
      node_.notifier.refuse(wait.flow, wait.isn, Counter::kRefusedUnanswered);
  }

  void serialize(Archive& archive) { archive(waits_); }

 private:
  static constexpr Duration kPatience = 4 * kBeat;
  static_assert(kClientRetriesWithin + kPatience + kBeat + 3 * kLongestTrip <= kAnswerDue);
  static constexpr size_t kMostWaits = size_t{1} << 15;

  struct Wait {
    Flow flow;
    uint32_t isn;
    Time since;  // Both are on the awake clock.
    Time retried_at;
  };

  static bool is_waiting(const Hold& hold) {
    return hold.attempt == Hold::Attempt::kSent && hold.flow.is_tcp() && !hold.open();
  }

  Node& node_;
  const HoldTable& table_;
  absl::flat_hash_map<HoldId, Wait> waits_;
  Time looked_at_{};
};

}  // namespace ff
