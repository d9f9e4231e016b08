// An ingress that asks a home about a TCP packet keeps the packet. A forwarder on its way may not be there,
// and nothing else would show that. And if its host is silent, it waits here for the host's return.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "fabric/base/counters.h"
#include "fabric/lookup/pending_resets.h"
#include "packet/parse.h"
#include "table/pacing.h"
#include "table/packet_queue.h"

namespace ff {

class PassedPackets {
 public:
  enum class State : uint8_t {
    kAsked,  // Its answer is due.
    kHeld,   // Its host is silent.
    kDone,
  };
  struct About {
    Time at{};  // On the awake clock.
    Time received{};
    NodeId host = NodeId::kNone;  // Once it is held.
    State state = State::kDone;
  };
  using Passed = PacketQueue<About>::Entry;
  using Take = absl::FunctionRef<void(const Passed&)>;

  PassedPackets(const Clocks& clocks, const PendingResets& resets, Counters& counters)
      : clocks_(clocks), resets_(resets), counters_(counters) {}

  // Returns the id for answers to quote, or 0 if there is no room. With a `host`, the packet is held.
  uint64_t keep(const Packet& packet, Time received, NodeId host = NodeId::kNone);
  // Null if it was done with.
  const Passed* hold(uint64_t id, NodeId host);
  // A packet's own answer counts, and not its tuple's route: a later packet may have been lost all the same.
  // Null if it was done with. It lasts until the next tick.
  const Passed* settle(uint64_t id);

  void prefetch(uint64_t id) const { passed_.prefetch(id); }

  // Gives `overdue` those that have had no answer in `patience`, and `released` those whose host has returned
  // or can get no verdict. Returns when to call again.
  Time tick(Duration patience, Take overdue, Take released);
  void serialize(Archive& archive);

 private:
  static constexpr size_t kMost = size_t{1} << 21;
  static constexpr size_t kMostBytes = size_t{128} << 20;

  Time take_overdue(Duration patience, Take overdue);
  Time take_released(Take released);
  void drop_old();

  const Clocks& clocks_;
  const PendingResets& resets_;
  Counters& counters_;
  PacketQueue<About> passed_{kMost, kMostBytes};
  absl::flat_hash_set<NodeId> awaited_;  // The hosts of the held packets.
  uint64_t answered_up_to_ = 0;
  uint64_t reviewed_up_to_ = UINT64_MAX;  // Unless a review is under way.
  Time review_at_ = Time::max();
  TokenBucket pace_{400'000, 1'000};  // So that a host's return does not hold up other packets.
};

}  // namespace ff
