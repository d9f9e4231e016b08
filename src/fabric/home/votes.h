// A home's copy of the flow table. A vote leaves only by release or acquittal, or once its host is forgotten.
#pragma once

#include <optional>

#include "table/flow_table.h"
#include "wire/messages.h"

namespace ff {

struct [[gnu::packed]] Vote {
  NodeId host;
  HoldId hold;
  uint32_t isn;
  uint32_t server_isn;
  uint64_t ballot_ms : 48;
  bool has_isn : 1;
  bool has_server_isn : 1;  // The host has answered `isn` with it, and no other SYN has come since.
  bool finished : 1;        // The host has seen that client close.
  bool looked_up : 1;       // Its host is in trouble, and an ingress has taken up the client's case.
  bool closed : 1;          // And the client has no connection left to reset.
  bool elsewhere : 1;       // See msg::Votes.
  bool shared : 1;          // Another site has proposed this UDP tuple, whether for this host or a rival.

  Ballot ballot() const { return Ballot{ballot_ms}; }
  Route route() const { return {host, hold}; }
  // Whether a TCP packet may be of a later connection than the route: it is far from an old SYN, or none is
  // known.
  bool may_be_stale_for(uint32_t seq, Ballot now) const;
  Isns isns() const { return {has_server_isn, isn, server_isn}; }
  msg::Listed listed(const Flow& flow) const {
    return {flow, route(), ballot(), has_isn, isn, has_server_isn, server_isn, finished};
  }
};
static_assert(sizeof(PackedFlow<4>) + sizeof(Vote) == 36);

class Votes {
 public:
  Votes(const Hasher& hasher, size_t limit) : table_(hasher), limit_(limit) {}

  struct Outcome {
    bool granted = false;
    NodeId rival = NodeId::kNone;  // With neither, the table is full.
  };
  // Rule 3.
  Outcome vote(const Key& key, NodeId host, Ballot ballot, uint32_t isn);
  // Rule 6. True if a vote went.
  bool release(const Key& key, NodeId host, Ballot floor);
  // Rule 7. A home that missed the round gains a vote, which can only make it stricter. False if full.
  bool set_route(const Key& key, Route route, Isns isns = {});
  void finish(const Key& key, NodeId host, uint32_t isn);
  // Rules 8 and 9. It may pass the limit, since no vote may be lost. True if the host or route is news.
  bool merge(const Key& key, const msg::Listed& listed);

  // The tuple's route if it has one, or else any of its votes, or else a Route to no host.
  Route best(const Key& key) const;
  const Vote* best_vote(const Key& key) const;
  bool full() const { return table_.size() >= limit_; }
  bool nearly_full() const { return table_.size() >= limit_ - limit_ / 4; }
  FlowTable<Vote>& table() { return table_; }
  const FlowTable<Vote>& table() const { return table_; }

  // The tuples whose votes may have changed since the last call. None are noted before the first.
  std::vector<Flow> take_changes() {
    return std::exchange(changes_, std::vector<Flow>()).value_or(std::vector<Flow>());
  }
  void ignore_changes() { changes_.reset(); }

 private:
  void note_change(const Key& key) {
    if (changes_) changes_->push_back(key.flow);
  }
  Vote* find(const Key& key, NodeId host) const {
    return table_.find(key, [&](const Vote& vote) { return vote.host == host; });
  }

  FlowTable<Vote> table_;
  size_t limit_;
  std::optional<std::vector<Flow>> changes_;
};

}  // namespace ff
