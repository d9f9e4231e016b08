// Refuses a client whose SYN and whose next try have drawn nothing from the host, not even a RST: a firewall
// drops them, or the server accepts no more. The host stays in service, since a firewall may be meant to drop
// this one port or sender.
//
// It also refuses a client that hears neither answer, unless others have lately connected to that address.
// The network then drops replies in a way that reply_test.h cannot find. A forged SYN looks the same, so
// nothing follows for any other player.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "fabric/base/notifier.h"
#include "fabric/knowledge.h"
#include "fabric/tables/hold_table.h"
#include "fabric/transport/transport.h"

namespace ff {

class UnansweredSyns {
 public:
  UnansweredSyns(const Knowledge& node, Transport& transport, Notifier& notifier, const HoldTable& table)
      : node_(node), transport_(transport), notifier_(notifier), table_(table) {}

  void on_admitted(const Hold& hold) {
    if (const auto found = is_answered(hold) ? waits_.find(hold.id) : waits_.end(); found != waits_.end())
      found->second.note_copy(node_.clocks.awake());
    if (!is_waiting(hold) || waits_.size() >= kMostWaits) return;
    const Time now = node_.clocks.awake();
    const Wait fresh{hold.flow, hold.attempt_isn, now, Time::max()};
    Wait& wait = waits_.try_emplace(hold.id, fresh).first->second;
    if (wait.isn != fresh.isn) wait = fresh;
    wait.note_copy(now);
  }

  // Before the hold follows it. A RST or an ICMP error leaves no trace there.
  void on_server_packet(const Hold& hold, const Packet& reply) {
    if (!is_waiting(hold)) return;
    if (!reply.has(tcp::kSyn) || is_proven(hold) || waits_.size() > kMostWaits / 8) waits_.erase(hold.id);
  }
  void on_handshake(const Hold& hold) { connected_at_[hold.flow.service.address] = node_.clocks.awake(); }

  void tick() {
    const Time now = node_.clocks.awake();
    if (waits_.empty() || now < looked_at_ + kBeat) return;
    looked_at_ = now;
    std::map<HoldId, const Hold*> refused;  // In an order that a seed repeats.
    absl::erase_if(waits_, [&](const auto& entry) {
      const auto& [id, wait] = entry;
      if (wait.retried_at == Time::max()) return now - wait.since >= kHandshakeOverAfter;
      if (now - wait.retried_at < kPatience || now - wait.since < kClientRetriesAfter) return false;
      const Hold* hold = table_.find(node_.hasher.key(wait.flow));
      if (hold == nullptr || hold->id != id || hold->attempt_isn != wait.isn) return true;
      const bool is_unheard = is_answered(*hold) && !is_proven(*hold);
      if (is_unheard && now - wait.retried_at < kPatience + kLongestTrip) return false;
      if (is_waiting(*hold) || is_unheard) refused.emplace(id, hold);
      return true;
    });
    for (const auto& [id, hold] : refused) refuse(*hold);
  }

  void serialize(Archive& archive) { archive(waits_, connected_at_); }

 private:
  static constexpr Duration kPatience = 4 * kBeat;
  static_assert(kClientRetriesWithin + kPatience + kBeat + 3 * kLongestTrip <= kAnswerDue);
  static constexpr Duration kProofLasts = 1min;
  static constexpr size_t kMostWaits = size_t{1} << 15;

  struct Wait {
    // An early one may be the fabric's own.
    void note_copy(Time now) {
      if (now - since >= kClientRetriesAfter / 2) retried_at = std::min(retried_at, now);
    }

    Flow flow;
    uint32_t isn;
    Time since;  // Both are on the awake clock.
    Time retried_at;
  };

  static bool is_waiting(const Hold& hold) {
    return hold.attempt == Hold::Attempt::kSent && hold.flow.is_tcp() && !hold.open();
  }
  static bool is_answered(const Hold& hold) {
    return hold.attempt == Hold::Attempt::kAnswered && hold.flow.is_tcp() && !hold.open();
  }
  bool is_proven(const Hold& hold) const {
    const auto found = connected_at_.find(hold.flow.service.address);
    return found != connected_at_.end() && node_.clocks.awake() - found->second < kProofLasts;
  }

  // A client that has heard the server after all ignores it.
  void refuse(const Hold& hold) {
    if (is_answered(hold)) {
      if (!node_.peers.alive(hold.via) || !node_.peers.has_quorum()) return;
      std::array<uint8_t, kMaxHeaderBytes> buffer;
      const Segment reset{.ack = hold.attempt_isn + 1, .flags = tcp::kRst | tcp::kAck};
      transport_.send(hold.via,
                      msg::ForPlayer{hold.flow, build_tcp(buffer, hold.flow, Direction::kToClient, reset)});
    }
    notifier_.refuse(hold.flow, hold.attempt_isn, Counter::kRefusedUnanswered);
  }

  const Knowledge& node_;
  Transport& transport_;
  Notifier& notifier_;
  const HoldTable& table_;
  absl::flat_hash_map<HoldId, Wait> waits_;
  absl::flat_hash_map<IpAddress, Time> connected_at_;  // By anycast address.
  Time looked_at_{};
};

}  // namespace ff
