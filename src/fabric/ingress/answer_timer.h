// Promise 4 for a SYN whose opening is slow. A SYN does not say whether it is its client's first, so it is
// answered by the deadline, even if this forwarder fails meanwhile. Quick openings never come here: if one
// dies with the forwarder, the router has most of a second to move the client's next SYN.
#pragma once

#include "fabric/home/recall.h"
#include "table/pacing.h"

namespace ff {

// The answer that a client is owed.
struct Answer {
  uint32_t isn = 0;
  Time received{};
  Time due{};
  NodeId backstop = NodeId::kNone;  // The agent that refuses the client if this forwarder fails.
  bool prompted = false;

  void carry(Archive& archive) { archive(isn, received, due, backstop, prompted); }
};

class AnswerTimer {
 public:
  AnswerTimer(Node& node, const Recall& recall)
      : node_(node), recall_(recall), running_since_(node.clocks.awake()) {}

  // While no round has won. Returns when to call again, at the latest.
  Time while_voting(const Key& key, Answer& answer);
  // `silent_host` has yet to answer its Admit, and may be kNone.
  void leave_with_backstop(const Key& key, Answer& answer, NodeId silent_host);
  // Whether the host could answer an Admit before the refusal is due. In a calm, the refusal waits for it.
  bool make_time_for(const Peer& host, const Key& key, Answer& answer);
  // The backstop has nothing more to do.
  void release(const Key& key, Answer& answer);

 private:
  bool may_be_resend(const Answer& answer) const;
  bool may_send() { return !node_.load.behind() && allowance_.take(node_.now()); }

  Node& node_;
  const Recall& recall_;
  Time running_since_;  // On the awake clock.
  Allowance allowance_{5'000, 2'000};
};

}  // namespace ff
