// A service's `reset_after_ms` gives its silent hosts a grace. Their verdicts come as usual, so new players
// avoid them. But for their clients all that leads up to a reset happens so much later: during the grace
// nothing is prepared, and the second after it runs like the first of any other silence.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "fabric/node.h"

namespace ff {

// It is negative once the grace is over. A host that has left the fabric has none.
Duration grace_left(const Peers& peers, Duration grace, NodeId host);

inline bool is_in_grace(const Node& node, const Flow& flow, NodeId host) {
  return grace_left(node.peers, node.services.grace_of(flow), host) > Duration{};
}

// For how much longer no verdict on the host counts for that client.
inline Duration spared_for(const Node& node, const Flow& flow, NodeId host) {
  return std::max(grace_left(node.peers, node.services.grace_of(flow), host) + kTroubleAtVerdict, Duration{});
}

// A forwarder that has just started, or been cut off, does not know when a silent host was last heard. The
// others tell it, so that the grace is no longer and no shorter than theirs.
class SilenceDates {
 public:
  SilenceDates(const Clocks& clocks, Peers& peers, Transport& transport, const LiveServices& services)
      : clocks_(clocks), peers_(peers), transport_(transport), services_(services) {}

  void ask();
  void on_question(Peer& from);
  void on_answer(const msg::SilentHost& silent);
  // The silent hosts, by when they were last heard.
  std::span<const NodeId> latest_first() const { return silent_; }

  void serialize(Archive& archive) { archive(started_at_); }

 private:
  // It may have been silent before this process began.
  bool is_undated(const Peer& host) const;

  const Clocks& clocks_;
  Peers& peers_;
  Transport& transport_;
  const LiveServices& services_;
  Time started_at_ = clocks_.awake();
  absl::flat_hash_set<NodeId> dated_;
  Periodic questions_{kSuspectAfter};
  uint64_t changes_seen_ = 0;
  std::vector<NodeId> silent_;
};

}  // namespace ff
