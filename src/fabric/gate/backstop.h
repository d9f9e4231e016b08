// A SYN that waits at an ingress dies with it, and the client's next one may go the same way before the
// router has noticed. So an ingress whose opening is slow tells an agent, which outlives it and all other
// forwarders, when the answer is due. Unless told that it was given, the agent refuses the client then.
// That RST names the SYN's number, so it ends no other attempt, and an open connection ignores it.
#pragma once

#include "fabric/common/node.h"
#include "table/pending.h"

namespace ff {

class Backstop {
 public:
  explicit Backstop(Node& node) : node_(node) {}

  void on_owed(const msg::Owed& owed);
  Time tick();

 private:
  struct Debt : PendingItem {
    uint32_t isn = 0;
  };

  Node& node_;
  Pending<Debt, true> debts_;
};

}  // namespace ff
