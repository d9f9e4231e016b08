// A UDP flow that no host is known to hold, on its way to an answer: a round if one can win, or a refusal.
//
// The refusal is an ICMP error, which names only the tuple. It would also end the flow if that is open after
// all, or is opening through another ingress. So each refusal passes the same three steps:
//   1. It is nearly due, no round is to be hoped for, and the local home knows of none that may win.
//   2. The tuple is barred (common/bars.h): at the homes and each host that they name, or else at every host.
//   3. The error leaves while those bars stand. If a host that may hold the flow is out of reach, it must
//      have been so for long enough, the client must still be routed here, and the local home speaks last.
#pragma once

#include "fabric/ingress/lookup.h"
#include "fabric/ingress/openings.h"
#include "fabric/ingress/sightings.h"

namespace ff {

class Attempt {
 public:
  enum class Action : uint8_t { kWait, kBar, kRefuse, kRefuseIfHomeConsents };
  struct Step {
    Action action = Action::kWait;
    Time until = Time::max();  // When to ask for the next step, if no message or packet comes first.
  };

  Attempt() = default;
  explicit Attempt(Time since) : since_(since) {}
  Attempt(const Node& node, const Openings::Failure& failure);

  void on_hint(const msg::Votes& hint) { home_sure_ = hint.sure; }
  void observe(const Node& node, const Lookup& lookup);

  // Whether a round should follow, once a quorum has found that nobody holds the tuple.
  bool wants_round(const Lookup& lookup) const;
  // An older packet begins no round, since that would most likely end in a refusal.
  Duration oldest_packet(const Node& node, const Sightings& client) const;
  Step next(const Node& node, const Lookup& lookup, const Sightings& client) const;
  // Whether to wait for a round that another site may have won.
  bool home_may_object(const Node& node, const Lookup& lookup, const Sightings& client) const;

  Time since() const { return since_; }
  bool has_failed() const { return failure_.has_value(); }
  msg::Refusal refusal() const { return failure_.value_or(msg::Refusal::kTimeout); }

  void carry(Archive& archive) {
    archive(since_, failure_, looked_up_, lost_, home_sure_, held_up_, was_isolated_);
  }

 private:
  Step before_bar(const Node& node, const Lookup& lookup, const Sightings& client) const;
  Step behind_bar(const Node& node, const Lookup& lookup, const Sightings& client) const;
  Time refusal_due(const Node& node, const Lookup& lookup) const;
  bool may_be_here(const Node& node, const Lookup& lookup, const Sightings& client) const;
  bool may_win_round(const Node& node, const Lookup& lookup) const;
  bool next_packet_will_do(const Node& node, const Lookup& lookup, const Sightings& client) const;
  bool hosts_have_denied(const Node& node, const Lookup& lookup) const;
  bool is_surely_new(const Node& node, const Lookup& lookup) const;
  Time latest() const;
  bool met_trouble() const { return held_up_ || failure_ == msg::Refusal::kTimeout; }

  Time since_{};  // Its first packet here. It lasts through rounds.

  // Its last round.
  std::optional<msg::Refusal> failure_;
  bool looked_up_ = false;  // Before that round.
  bool lost_ = false;       // No host has its first packet, or we would have heard.

  bool home_sure_ = false;     // The local home believed that it had missed nothing.
  bool held_up_ = false;       // By a cut, a lag or a host in trouble.
  bool was_isolated_ = false;  // So the local home heard no proposals, and the router is taking clients away.
};

}  // namespace ff
