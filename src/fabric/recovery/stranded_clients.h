// Rule 9. A rebuild that waits out unknown UDP flows cannot hear their clients at a silent site, so it may
// forget flows that are in use. If that site is only cut off, it knows so, and knows who still sends to it.
// Those clients are *stranded*. After the repair their ingress marks their rounds, and a home that may have
// forgotten them keeps their tuples closed until they pause.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/node.h"

namespace ff {

// UDP tuples whose clients have not paused for as long as a flow may be idle.
class Senders {
 public:
  void add(const Flow& flow, Time now) {
    if (!renew(flow, now) && heard_at_.size() < kMost) heard_at_[flow] = now;
  }
  bool empty() const { return heard_at_.empty(); }
  // False if it is none of them.
  bool renew(const Flow& flow, Time now);
  void tick(Time now);
  void serialize(Archive& archive) { archive(heard_at_); }

 private:
  static constexpr size_t kMost = 1 << 18;

  absl::flat_hash_map<Flow, Time> heard_at_;
  Time swept_at_{};
};

// The ingress's part.
class StrandedClients {
 public:
  explicit StrandedClients(const Node& node) : node_(node) {}

  void on_unserved(const Packet& packet) {
    if (is_cut_off_ && packet.kind == PacketKind::kUdp) senders_.add(packet.flow, node_.clocks.awake());
  }
  // What a UDP flow's round has in place of an ISN.
  uint32_t mark_for(const Flow& flow) {
    return senders_.renew(flow, node_.clocks.awake()) ? msg::kStranded : 0;
  }
  void tick();
  void serialize(Archive& archive) { archive(senders_, in_touch_at_); }

 private:
  const Node& node_;
  Senders senders_;
  Time in_touch_at_ = node_.clocks.awake();
  bool is_cut_off_ = false;
};

// The home's part.
class ForgottenFlows {
 public:
  explicit ForgottenFlows(const Node& node) : node_(node) {}

  void note_some() { count_until_ = node_.clocks.awake() + kUdpIdle; }
  bool any() const { return node_.clocks.awake() < count_until_; }
  bool is_in_use() const { return any() || !denied_.empty(); }
  // For a UDP tuple that has no vote here.
  bool may_include(const msg::Propose& propose);
  void tick();
  void serialize(Archive& archive) { archive(denied_, count_until_); }

 private:
  const Node& node_;
  Senders denied_;
  Time count_until_{};  // On the awake clock.
};

}  // namespace ff
