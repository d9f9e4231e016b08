// One tuple whose route is missing or leads to a host in trouble: its lookup, and its waiting client.
#pragma once

#include "fabric/ingress/attempt.h"
#include "fabric/ingress/backlog.h"
#include "fabric/ingress/lookup_limits.h"
#include "fabric/ingress/stranded.h"

namespace ff {

struct Case : Lookup {
  Time opened_at{};
  Backlog backlog;
  Sightings client;
  // A reset may rest only on a packet that came before the lookup went wide. A later one waits for the next.
  std::optional<Evidence> evidence;
  std::optional<Evidence> later_evidence;
  std::optional<msg::Young> young;
  uint16_t packets_scattered = 0;
  Unvouched unvouched;   // A successor judges afresh.
  bool waiting = false;  // It is on the list of cases that a change in liveness may settle.
  bool briefed = false;  // A deputy has the evidence.

  // What ends the wait if the lookup does not.
  Stranded stranded;
  std::optional<Attempt> attempt;  // Of a UDP flow that came with no route.

  bool has_evidence() const { return evidence || later_evidence; }
  bool may_be_new() const { return attempt && !has_route(); }

  void carry(Archive& archive, BacklogBudget& budget) {
    Lookup::carry(archive);
    backlog.carry(archive, budget);
    archive(opened_at, client, evidence, later_evidence, young, packets_scattered, waiting, briefed, stranded,
            attempt);
  }
};

}  // namespace ff
