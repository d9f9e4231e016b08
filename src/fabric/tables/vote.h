// A vote is a home's record that a tuple may belong to a host. A home has millions, so they are packed.
#pragma once

#include "fabric/messages.h"
#include "table/key.h"

namespace ff {

struct [[gnu::packed]] Vote {
  static constexpr bool kInBuckets = true;  // See table/flow_table.h.

  NodeId host;
  HoldId hold;
  uint32_t isn;
  uint32_t server_isn;  // For UDP, the low bits of the vote's first ballot.
  uint64_t ballot_ms : 42;
  uint64_t copies : 6;  // While its shard is being copied: how many homes have listed it.
  bool disputed : 1;    // Another home lacks it, so it is audited next.
  bool superseded : 1;  // The home has since granted another host.
  bool has_isn : 1;
  bool has_server_isn : 1;  // The host has answered `isn` with it, and no other SYN has come since.
  bool finished : 1;        // That client has closed or, for UDP, has long been quiet.
  bool heard : 1;           // Its host is in trouble, and this home knows what it takes to reset the client.
  bool counted : 1;         // As a reset.
  bool of_one_round : 1;    // A proposal made it here, and no other round or copy has touched it.
  bool lap : 1;             // The parity of the auditor's lap in which that happened.
  bool ahead : 1;           // The auditor has found its ballot in the future, and no round has come since.

  Ballot ballot() const { return Ballot{ballot_ms}; }
  Duration udp_age(Ballot now) const { return 1ms * (static_cast<uint32_t>(now) - server_isn); }
  Route route() const { return {host, hold}; }
  Isns isns() const { return {has_server_isn, isn, server_isn}; }
  void describe(msg::Listed& listed) const {
    listed.route = route();
    listed.ballot = ballot();
    listed.has_isn = has_isn;
    listed.isn = isn;
    listed.has_server_isn = has_server_isn;
    listed.server_isn = server_isn;
    listed.finished = finished;
    listed.superseded = superseded;
  }
  static Vote of(const msg::Listed& listed) {
    return {.host = listed.route.host,
            .hold = listed.route.hold,
            .isn = listed.isn,
            .server_isn = listed.server_isn,
            .ballot_ms = static_cast<uint64_t>(listed.ballot),
            .superseded = listed.superseded,
            .has_isn = listed.has_isn,
            .has_server_isn = listed.has_server_isn,
            .finished = listed.finished};
  }
};
static_assert(sizeof(PackedFlow<4>) + sizeof(Vote) == 37);
static_assert(kMaxSites < 1 << 6, "a vote counts its copies");

// What has happened to a vote. The ledger stores these numbers.
enum class VoteEvent : uint8_t {
  kChanged,
  kFirst,  // It is new, and its tuple has no other.
  kGone,
  kEarlierIsn,  // Only `host` and `isn` are given: see seen_isns.h.
  kAnyIsn,
  kEnding,  // Its TCP connection has closed, or been released. A copy that misses this is only stricter.
  kBuried,  // A tombstone, under its tuple's stand-in. `server_isn` has the seconds that it lasts.
};

}  // namespace ff
