// A UDP flow that no host is known to hold, on its way to an answer: a round if one can win, or a refusal.
//
// The refusal is an ICMP error, which names only the tuple. It would also end the flow if that is open after
// all, or is opening through another ingress. So each refusal passes the same four steps:
//   1. It is due, and the client is still routed here. Or it has left, and its time is nearly up.
//   2. The homes are read afresh. If too few answer, every host is asked.
//   3. Each host that is named denies the flow, or has been out of reach for long enough.
//   4. The local home has the last word.
// The error then leaves from the flow's likeliest host, if that is within reach: see spokesman.h.
#pragma once

#include "fabric/ingress/lookup.h"
#include "fabric/ingress/openings.h"
#include "fabric/ingress/sightings.h"

namespace ff {

class Attempt {
 public:
  enum class Action : uint8_t { kWait, kLookAgain, kSearch, kRefuse };
  struct Step {
    Action action = Action::kWait;
    Time until = Time::max();  // When to ask for the next step, if no message or packet comes first.
  };

  Attempt() = default;
  explicit Attempt(Time since) : since_(since) {}
  explicit Attempt(const Openings::Failure& failure);

  void on_hint(const msg::Votes& hint) { home_sure_ = hint.sure; }
  void observe(const Node& node, const Lookup& lookup);

  // Whether a round should follow, once a quorum has found that nobody holds the tuple.
  bool wants_round(const Lookup& lookup) const;
  // An older packet begins no round, since that would most likely end in a refusal.
  Duration oldest_packet(const Node& node, const Sightings& client) const;
  // Steps 1 to 3. `spokesman` is the host that is to send the error, if any.
  Step next(const Node& node, const Lookup& lookup, const Sightings& client, const Peer* spokesman) const;
  // Step 4: whether to wait for a round that another site may have won.
  bool home_may_object(const Node& node, const Lookup& lookup, const Sightings& client) const;

  Time since() const { return since_; }
  bool has_failed() const { return failure_.has_value(); }
  msg::Refusal refusal() const { return failure_.value_or(msg::Refusal::kTimeout); }

  void carry(Archive& archive) {
    archive(since_, failure_, looked_up_, admitted_, home_sure_, held_up_, was_isolated_);
  }

 private:
  Time refusal_due(const Node& node, const Lookup& lookup) const;
  bool may_be_here(const Node& node, const Lookup& lookup, const Sightings& client) const;
  bool next_packet_will_do(const Node& node, const Lookup& lookup, const Sightings& client) const;
  bool is_credible(const Node& node, const Lookup& lookup) const;
  Time latest() const;
  bool met_trouble() const { return held_up_ || failure_ == msg::Refusal::kTimeout; }

  Time since_{};  // Its first packet here. It lasts through rounds.

  // Its last round.
  std::optional<msg::Refusal> failure_;
  bool looked_up_ = false;  // Before that round.
  bool admitted_ = false;   // A host may have its first packet.

  bool home_sure_ = false;     // The local home believed that it had missed nothing.
  bool held_up_ = false;       // By a cut, a lag or a host in trouble.
  bool was_isolated_ = false;  // So the local home heard no proposals, and the router is taking clients away.
};

}  // namespace ff
