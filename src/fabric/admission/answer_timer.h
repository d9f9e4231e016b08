// Promise 4 for a SYN that is slow to open, or is left for its client to send again. A SYN does not say
// whether it is its client's first, so after an outage an opening is answered by the deadline, even if this
// forwarder fails meanwhile. Quick openings never come here: if one dies with the forwarder, the router has
// most of a second to move the client's next SYN.
#pragma once

#include "fabric/admission/outages.h"
#include "fabric/cluster/own_route.h"
#include "fabric/recovery/route_fetch.h"
#include "table/pacing.h"

namespace ff {

// The answer that a client is owed.
struct Answer {
  uint32_t isn = 0;
  Time received{};
  Time due{};
  bool repeated = false;            // The client is known to have sent its first packet before.
  NodeId backstop = NodeId::kNone;  // The agent that refuses the client if this forwarder fails.
  bool proven = false;              // Its address has answered a challenge. It then counts as repeated too.
  bool patient = false;             // It is taken for a first SYN, and is due only after its repeat.

  void serialize(Archive& archive) { archive(isn, received, due, repeated, backstop, proven, patient); }
};

class AnswerTimer {
 public:
  AnswerTimer(const Knowledge& node, Transport& transport, const RouteFetch& route_fetch,
              const OwnRoute& own_route)
      : node_(node),
        transport_(transport),
        route_fetch_(route_fetch),
        own_route_(own_route),
        running_since_(node.clocks.awake()) {}

  // Whether an outage may have lost a SYN that was sent before one that came then.
  bool follows_an_outage(Time received) const;
  // For a SYN whose opening is slow. Without an outage it has its client's whole two seconds.
  void review_patience(Answer& answer, bool is_resend) const;
  // While no round has won.
  void hurry_if_diverted(Answer& answer) const;
  // `silent_host` has yet to answer its Admit, and may be kNone.
  void leave_with_backstop(const Key& key, Answer& answer, NodeId silent_host);
  // Whether the host could answer an Admit before the refusal is due. In a calm, the refusal waits for it.
  bool make_time_for(const Peer& host, const Key& key, Answer& answer);
  // The backstop has nothing more to do.
  void release(const Key& key, Answer& answer);

  // Whether the client's next SYN would still be in time: nothing has happened that could have lost one.
  bool may_defer(const Answer& answer) const;
  // A failure or a lag has held up what must be the client's first SYN. TCP's timeout would be three times
  // that wait, too long for the next failure, whereas a second SYN measures only the path.
  bool is_better_repeated(const Answer& answer) const;
  // Its client is refused after all, should this forwarder fail before it has answered the next SYN.
  void defer(const Key& key, const Answer& answer);
  // For that next SYN.
  void resume(Answer& answer) const;

  void tick();

  // A successor has not seen the SYNs that were deferred.
  void serialize(Archive& archive) {
    if (archive.loading()) defers_from_ = node_.now() + kResendsFollowFor;
  }

 private:
  bool has_seen_all_syns() const;
  bool follows(Time failure, Time received) const;
  bool may_be_resend(const Answer& answer) const;
  bool may_follow_a_lost_syn(const Answer& answer) const;
  void send_owed(const Peer& agent, const Key& key, uint32_t isn, Time due);

  const Knowledge& node_;
  Transport& transport_;
  const RouteFetch& route_fetch_;
  const OwnRoute& own_route_;
  Outages outages_{node_};
  Time started_at_ = node_.now();
  Time running_since_;  // On the awake clock, like the next three.
  Time any_failure_{};
  Time last_failure_{};   // Of a site, or of a forwarder in this one: it may have lost SYNs.
  Time first_failure_{};  // The first such failure after a calm.
  uint64_t failures_seen_ = 0;
  bool lacks_views_ = false;
  Time defers_from_ = Time::min();
  NodeId deferred_with_ = NodeId::kNone;
  TokenBucket slow_allowance_{5'000, 2'000};
  TokenBucket deferred_allowance_{200'000, 20'000};
};

}  // namespace ff
