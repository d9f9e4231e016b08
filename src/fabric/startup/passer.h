// Passes a startup forwarder's packets on to the forwarders that it has just heard, those of its own site
// first.
#pragma once

#include <map>
#include <set>

#include "fabric/node.h"

namespace ff {

constexpr Duration kMonitorsSpeakWithin = kBeat + 10ms;

class Passer {
 public:
  Passer(Node& node, Time started_at) : node_(node), started_at_(started_at) {}

  // Returns whether packets can now go to a monitor to which they could not.
  bool hear(const Peer& monitor, Ballot clock, size_t sites_missed);
  bool hears_nobody() const { return monitors_.empty(); }
  // Packets would go to another site that has no quorum in sight. It may have no way to a host that we reach,
  // and would take them for proof that their client is cut off.
  bool may_strand() const;
  // False if it hears nobody.
  bool pass_on(Bytes packet, const Key& key, Time received);
  void tick();

 private:
  struct Heard {
    SiteId site = 0;
    Ballot clock{};
    Time at{};
    bool has_quorum = true;
  };

  Node& node_;
  Time started_at_;
  std::map<NodeId, Heard> monitors_;
  std::set<NodeId> greeted_;
};

}  // namespace ff
