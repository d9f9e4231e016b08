// Rule 15. A steward asks every node whether it is ready for a move's next step, and then writes that step.
// Safety rests on the hosts' answers alone. The forwarders are asked so that none is left two steps behind.
#pragma once

#include <absl/container/btree_set.h>

#include "fabric/transport/transport.h"

namespace ff {

class MoveWatch {
 public:
  MoveWatch(const Peers& peers, Transport& transport, ForwarderPorts& ports)
      : peers_(peers), transport_(transport), ports_(ports) {}

  // It leaves each step to other stewards for as long as it `stands_back`.
  void tick(Time now, Duration stands_back);
  void on_ready(NodeId node, const msg::Ready& ready) {
    if (ready.step >= step_) awaited_.erase(node);
  }
  std::vector<NodeId> awaited() const;

 private:
  void begin(const Membership& membership);
  bool is_excused(NodeId node) const;

  const Peers& peers_;
  Transport& transport_;
  ForwarderPorts& ports_;
  MapStep step_ = MapStep::kNone;
  Revision since_ = Revision::kNone;
  Time began_at_{};
  std::optional<Time> ask_at_;  // Nothing until it has asked.
  std::optional<Time> all_ready_at_;
  absl::btree_set<NodeId> awaited_;
};

}  // namespace ff
