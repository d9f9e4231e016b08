// One tuple whose route is missing or leads to a host in trouble: its lookup, and its waiting client.
#pragma once

#include "fabric/base/numbers.h"
#include "fabric/lookup/lookup.h"
#include "fabric/lookup/lookup_limits.h"
#include "fabric/lookup/stay.h"
#include "fabric/tables/backlog.h"

namespace ff {

// What a packet tells about how to reset its sender.
struct Evidence {
  uint32_t seq = 0;
  uint32_t ack = 0;
};

inline std::optional<Evidence> evidence_in(const Packet& packet) {
  if (packet.kind == PacketKind::kUdp) return Evidence{};
  if (!numbers_of(packet).known) return std::nullopt;
  return Evidence{packet.seq, packet.ack};
}

// A UDP flow that came with no route.
struct Attempt {
  Time since{};  // Its first packet here. It lasts through rounds.
  std::optional<msg::Refusal> failure;
  bool looked_up = false;  // Before the round that failed.

  void serialize(Archive& archive) { archive(since, failure, looked_up); }
};

struct Case : Lookup {
  Time opened_at{};
  Time opened_awake_at{};
  // Its handshake ended while its SYN was still being opened here, so its server may have answered across a
  // cut. The connection's own outage is then younger than its host's silence.
  std::optional<Time> shook_hands_at;
  Backlog backlog;
  Stay stay;
  std::optional<Time> probed_at;
  // A reset may rest only on a packet that came before the lookup went wide. A later one waits for the next.
  std::optional<Evidence> evidence;
  std::optional<Evidence> later_evidence;
  std::optional<Attempt> attempt;
  NodeId own_host = NodeId::kNone;  // If that attempt's datagrams name their server.
  // When `evidence` was first asked about. Each new seating makes the homes be asked again, under a new id.
  uint64_t first_id = UINT64_MAX;
  Time first_asked_at{};
  Unvouched unvouched;        // A successor judges afresh.
  bool follows_hints = true;  // Not once a packet has come back from a host's site.
  bool waiting = false;       // It is on the list of cases that a change in liveness may settle.
  bool quiet = false;         // Its UDP flow has most likely ended, so it yields to all other cases.
  bool briefed = false;       // The homes have the evidence.

  Duration spared_for(Time now) const { return shook_hands_at ? *shook_hands_at + kDeadAfter - now : 0s; }
  bool has_evidence() const { return evidence || later_evidence; }
  Evidence latest_evidence() const { return later_evidence.value_or(evidence.value_or(Evidence{})); }

  void serialize(Archive& archive, BacklogBudget& budget) {
    Lookup::serialize(archive);
    backlog.serialize(archive, budget);
    archive(first_id, first_asked_at, quiet, own_host, shook_hands_at);
    archive(opened_at, opened_awake_at, stay, probed_at, evidence, later_evidence, attempt, follows_hints,
            waiting, briefed);
  }
};

}  // namespace ff
