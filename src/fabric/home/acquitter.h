// Rule 6 for a retired host, which can release nothing. A vote that it left at a few homes, by a lost release
// or a lost round, would stand for minutes, and spread to each new home until it blocked its tuple. But if as
// many homes as there are witnesses have no such vote, the host did not hold the tuple when it stopped.
#pragma once

#include "fabric/home/seats.h"
#include "fabric/home/votes.h"
#include "table/pending.h"

namespace ff {

class Acquitter {
 public:
  Acquitter(Node& node, Seats& seats, Votes& votes);

  // The auditor has met a vote for a retired host, in its lap of this number. No vote changes in the call.
  void consider(const Flow& flow, const Vote& vote, uint32_t lap);
  void on_votes(const Peer& from, const msg::Votes& votes);
  Time tick();

 private:
  struct Inquiry : PendingItem {
    NodeId host = NodeId::kNone;
    Revision epoch = Revision::kNone;
    SiteSet clear;
  };

  Node& node_;
  Seats& seats_;
  Votes& votes_;
  // Sets its questions apart from the lookups', and from those of a process that has handed over to this one.
  const uint64_t id_base_;
  Pending<Inquiry, false> inquiries_;
  uint32_t lap_ = 0;
  absl::flat_hash_map<NodeId, uint32_t> first_met_in_;
  Allowance pace_{5'000, 5'000};
};

}  // namespace ff
