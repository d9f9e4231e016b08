// Where fragments meet while no monitor says which forwarders live. Startup forwarders agree on the
// membership, and each finds out for itself who of it runs.
#pragma once

#include <map>

#include "fabric/node.h"
#include "table/pacing.h"

namespace ff {

class MeetingPlaces {
 public:
  explicit MeetingPlaces(Node& node) : node_(node) {}

  // See Joiner::MeetingPlace.
  NodeId of(ShardId shard, size_t first_site) const;

  // These two need a membership.
  bool hears_every_site() const;
  void ask_around(bool reprieves);
  void forget_all() { unanswered_since_.clear(); }
  void on_present(Peer& from, const msg::Present& present);

 private:
  bool runs(NodeId forwarder) const;

  Node& node_;
  Periodic questions_{kSuspectAfter};
  std::map<NodeId, Time> unanswered_since_;  // On the awake clock.
};

}  // namespace ff
