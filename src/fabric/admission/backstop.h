// A SYN that waits at an ingress dies with it, and the client's next one may go the same way before the
// router has noticed. So an ingress that is slow to answer one tells an agent, which outlives it and all
// other forwarders, when the answer is due. The agent refuses the client then, unless it has been told that
// the answer was given, or the ingress lives: that word can be lost. That RST names the SYN's number, so it
// ends no other attempt, and an open connection ignores it.
#pragma once

#include "fabric/base/notifier.h"
#include "fabric/knowledge.h"
#include "table/pending.h"

namespace ff {

class Backstop {
 public:
  Backstop(const Knowledge& node, Notifier& notifier) : node_(node), notifier_(notifier) {}

  void on_owed(const Peer& ingress, const msg::Owed& owed);
  Time tick(bool fresh_view);
  void serialize(Archive& archive) {
    answers_.serialize(archive,
                       [&](OwedAnswer& answer) { archive(answer.isn, answer.ingress, answer.overdue); });
  }

 private:
  struct OwedAnswer : PendingItem {
    uint32_t isn = 0;
    NodeId ingress = NodeId::kNone;
    bool overdue = false;  // It is kept until a failure just before it was due would be known.
  };

  bool has_failed(NodeId ingress) const;

  const Knowledge& node_;
  Notifier& notifier_;
  Pending<OwedAnswer, true> answers_{node_.hasher};
};

}  // namespace ff
