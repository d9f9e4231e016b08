// Replies go straight to the players, so the fabric never sees whether they arrive. TCP clients show it,
// though: one that acknowledges new bytes has got them, and one that repeats bytes which its server has
// acknowledged has missed that answer.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "fabric/base/clocks.h"
#include "fabric/tables/hold.h"
#include "fabric/tables/window.h"

namespace ff {

class Receipts {
 public:
  explicit Receipts(const Clocks& clocks) : clocks_(clocks) {}

  // Both before the hold follows the packet.
  void on_client_packet(const Hold& hold, const Packet& packet) {
    if (packet.kind != PacketKind::kTcp || !packet.has(tcp::kAck)) return;
    if (!sent_.empty()) look_for_proof(hold, packet);
    const bool is_current = hold.open() && window::between(packet.ack, hold.server_acked, hold.server_next);
    if (is_current ? packet.ack != hold.server_acked : hold.is_confirmed_by(packet)) {
      acknowledged_at_ = clocks_.now();
    } else if (is_current && !packet.payload.empty() && packet.seq + 1 != hold.client_acked &&
               window::between(packet.end_seq(), hold.client_acked - window::kNear, hold.client_acked)) {
      // A keepalive, which may have one old byte, does not count.
      missed_at_ = missed_from_[hold.flow.service.address] = clocks_.now();
    }
  }
  void on_server_packet(const Hold& hold, const Packet& packet) {
    if (!awaits_proof(hold.flow.service.address) || packet.kind != PacketKind::kTcp) return;
    const bool is_new = packet.has(tcp::kSyn)
                            ? hold.attempt == Hold::Attempt::kSent
                            : hold.open() && !hold.lagging && packet.seq == hold.server_next;
    if (!is_new || packet.end_seq() == packet.seq) return;
    if (sent_.size() == kMostWatched) sent_.clear();
    sent_.try_emplace(hold.id, packet.seq);
  }

  // Where to look for proofs.
  void watch(absl::flat_hash_set<IpAddress> anycast) {
    if (anycast == watched_) return;
    if (!std::ranges::all_of(watched_, [&](const IpAddress& one) { return anycast.contains(one); }))
      sent_ = {};
    watched_ = std::move(anycast);
    absl::erase_if(proven_, [&](const IpAddress& one) { return !watched_.contains(one); });
  }
  // The kernel must pass none of this address's packets meanwhile.
  bool awaits_proof(const IpAddress& anycast) const {
    return !watched_.empty() && watched_.contains(anycast) && !has_proof(anycast);
  }
  // A client has acknowledged bytes that first left this address during the watch.
  bool has_proof(const IpAddress& anycast) const { return proven_.contains(anycast); }
  // Of those that the agent has seen itself.
  Time acknowledged_at() const { return acknowledged_at_; }
  Time missed_at() const { return missed_at_; }
  bool has_missed_since(const IpAddress& anycast, Time since) const {
    const auto found = missed_from_.find(anycast);
    return found != missed_from_.end() && found->second > since;
  }

 private:
  static constexpr size_t kMostWatched = 4096;

  void look_for_proof(const Hold& hold, const Packet& packet) {
    const auto first = sent_.find(hold.id);
    if (first == sent_.end() ||
        !window::between(packet.ack, first->second + 1, first->second + window::kNear))
      return;
    proven_.insert(hold.flow.service.address);
    sent_.erase(first);
  }

  const Clocks& clocks_;
  Time acknowledged_at_{};
  Time missed_at_{};
  absl::flat_hash_map<IpAddress, Time> missed_from_;
  absl::flat_hash_set<IpAddress> watched_;
  absl::flat_hash_map<HoldId, uint32_t> sent_;  // The first new number of each.
  absl::flat_hash_set<IpAddress> proven_;
};

}  // namespace ff
