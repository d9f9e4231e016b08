// Whatever an ingress has heard of a UDP flow is a trip old, and another ingress may have opened it since. So
// the ICMP error is left to the host that would have the flow. That host sends none if it holds the tuple,
// and if it admits the flow later, its first reply follows the error.
#pragma once

#include "fabric/ingress/lookup.h"

namespace ff {

class Spokesman {
 public:
  // Null if no host that could have the flow is within reach.
  Peer* choose(Node& node, const Lookup& lookup) const;

  // Asks `host` to refuse the flow, unless its answer is still awaited. Returns when that will be overdue, or
  // nothing if it has been asked often enough: then the ingress must speak for itself.
  std::optional<Time> ask(Node& node, Peer& host, const Flow& flow);
  bool was_asked() const { return asks_ > 0; }

  void carry(Archive& archive) { archive(asked_, overdue_at_, asks_); }

 private:
  NodeId asked_ = NodeId::kNone;
  Time overdue_at_{};
  uint8_t asks_ = 0;
};

}  // namespace ff
