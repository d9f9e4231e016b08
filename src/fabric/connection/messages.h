// A connection opens by a round among its homes, is admitted by its host's gate, and is released when it has
// ended. With `spread`, a home passes a message on to the other sites.
#pragma once

#include "wire/fields.h"

namespace ff::msg {

struct Data {
  HoldId hold;
  Bytes packet;
};
struct NamedData {  // As Data, for a datagram that may reach its gate by several ways.
  HoldId hold;
  Bytes packet;
  DatagramName name;
};
struct Fragment {  // To the forwarder that joins this packet's pieces.
  Ballot received;
  Bytes packet;
};
struct Open {  // Asks the local home to run a round.
  uint64_t id;
  Flow flow;
  uint32_t isn;
  bool persist;    // False: give up at the first conflict.
  NodeId named{};  // The host that the datagram names, if any. No other may be chosen.
};
struct Chosen {
  uint64_t id;
  NodeId host;
  Ballot ballot;
  Revision epoch;  // Its shards have had no later one up to here.
  bool may_be_old;
  MapStep step;  // By which the round has found its shards.
};
struct Refused {
  uint64_t id;
  Refusal why;
};
struct Propose {
  Serial<Series::kProposals> id;
  Flow flow;
  NodeId host;
  Ballot ballot;
  uint32_t isn;
  Revision epoch;
  SiteSet collectors;   // The site whose home is to be sent a Vouch, if any.
  bool overrides;       // The witnesses have granted it.
  EtcdRevision claims;  // The host was chosen by the claims up to here.
  Shift shift;
};
struct Grant {
  Serial<Series::kGrants> id;
  bool may_be_old;  // This UDP tuple had the vote before this round: see fabric/recovery/kept_votes.h.
  uint64_t more;    // A bit for each of the next 64 rounds of which the same holds.
};
void each_round(uint64_t first, uint64_t more, auto&& visit) {
  for (visit(first); more != 0; more &= more - 1) visit(first + 1 + std::countr_zero(more));
}
struct Deny {
  uint64_t id;
  NodeId rival;  // kNone: the table is full.
  bool of_override;
  bool is_racing;  // The rival's vote has no route, and its round may still be running.
};
struct Yield {  // From a runner whose round is tied, to one of the two hosts: see fabric/gate/yields.h.
  uint64_t id;
  Flow flow;
};
struct Yielded {
  uint64_t id;
  Flow flow;
  Ballot floor;
};

// The short way to admit: see fabric/connection/collector.h.
struct Stamp {  // A home's own time, for offers to quote.
  uint64_t sent;
  Ballot ballot;  // Of the proposal that drew it, which shows how long it has been on its way.
};
struct Proposed {  // Tells the ingress of a round, before its outcome.
  uint64_t id;
  uint64_t round;
  NodeId host;
  Ballot ballot;
  Revision epoch;
  Quorum panel;  // At that epoch.
  NodeId collector;
  uint64_t stamp;
  bool resent;  // The home had a vote for this very SYN. The other fields are then empty.
  MapStep step;
};
struct Reused {  // The runner has the route of an earlier connection with this SYN's tuple.
  uint64_t id;
};
struct Offer {
  uint64_t id;
  NodeId runner;
  uint64_t round;
  NodeId host;
  Ballot ballot;
  Revision epoch;
  Quorum panel;
  uint64_t stamp;
  Bytes packet;
  bool repeated;
  bool proven;
  DatagramName name;
  MapStep step;
};
struct Vouch {  // A copy of a Grant.
  NodeId runner;
  Serial<Series::kVouches> round;
  bool may_be_old;
  uint64_t more;
};
struct Admit {
  NodeId ingress;  // Who is answered.
  uint64_t id;
  Ballot ballot;
  Revision epoch;
  Bytes packet;
  bool repeated;  // The client has sent its first packet before.
  bool proven;    // Its address has answered a challenge.
  DatagramName name;
  bool may_be_old;         // As in a Grant of its round.
  uint64_t waited_ms = 0;  // For the votes. The ballot does not show that, since two sites' clocks differ.
  MapStep step{};
};
struct Admitted {
  uint64_t id;
  Flow flow;
  HoldId hold;
};
struct Rejected {  // The Admit's ballot or epoch was too low.
  Flow flow;
  Ballot floor;
};
struct Routed {
  Flow flow;
  Route route;
  bool spread;
  Isns isns;
};
struct Seal {  // The hold ends within that time, unless a round with another ISN or a later ballot renews it.
  uint8_t lasts_s;  // 0 if the host makes no such promise.
  Ballot ballot;
};
struct Finished {  // The TCP client that began with `isn` has closed, and needs no reset.
  Flow flow;
  NodeId host;
  uint32_t isn;
  bool spread;
  Seal seal;
};
struct HalfOpen {  // Whether that hold's handshake is overdue: see fabric/connection/half_open_holds.h.
  Flow flow;
  Route route;
  bool is_so;
  bool spread;
};
struct Release {
  Flow flow;
  NodeId host;
  Ballot floor;
  bool spread;
};
struct Passed {     // A player's packet, from a forwarder that is not registered or whose round is overdue.
  Ballot received;  // On the receiver's clock, or earlier.
  Bytes packet;
  DatagramName name;
};

}  // namespace ff::msg
