// A wide case ends in a route, a round or a reset. This gathers its facts whenever they may have changed, and
// carries out what lookup/decision.h makes of them.
#pragma once

#include "fabric/connection/openings.h"
#include "fabric/lookup/grace.h"
#include "fabric/lookup/passing.h"

namespace ff {

class Decider {
 public:
  Decider(Node& node, Seats& seats, Openings& openings, Cases& cases, Passing& passing, LookupLimits& limits,
          const SilenceDates& dates)
      : node_(node),
        seats_(seats),
        openings_(openings),
        cases_(cases),
        passing_(passing),
        limits_(limits),
        dates_(dates) {}

  // These may close the case. Whatever a wide lookup learns leads to advance().
  void advance(Case& open_case);
  // Goes wide first, if it is not yet.
  void pursue(Case& open_case);
  // A wide case's timer has run out.
  void retry(Case& open_case);
  // For a case whose time is over. False if it is to be closed.
  bool prolong_if_owed(Case& open_case);
  // Returns whether it has closed the case.
  bool drop_unanswerable(Case& open_case);
  // Closes the case.
  void open(Case& open_case, bool looked_up);

  // A change in liveness may settle the cases that wait. They take turns.
  void recheck_waiting();
  void recheck_some();
  Time next_recheck() const;

  void serialize(Archive& archive) { archive(waiting_, recheck_, changes_seen_); }

 private:
  Facts facts_of(const Case& open_case) const;
  Duration spared_for(const Case& open_case, const Facts& facts) const;
  Duration spared_for_unknown_host(const Case& open_case) const;
  bool needs_hosts(const Case& open_case) const;
  void do_without_homes(Case& open_case);
  void wait(Case& open_case, Duration at_most);
  void brief_homes(Case& open_case);
  void end(Case& open_case, Proof proof);
  void end_cut(Case& open_case);

  Node& node_;
  Seats& seats_;
  Openings& openings_;
  Cases& cases_;
  Passing& passing_;
  LookupLimits& limits_;
  const SilenceDates& dates_;
  std::vector<uint64_t> waiting_;
  std::deque<uint64_t> recheck_;
  TokenBucket rechecks_{400'000, 4'000};  // So that a verdict's resets do not all go in one burst.
  uint64_t changes_seen_ = 0;
};

}  // namespace ff
