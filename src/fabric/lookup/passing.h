// A packet should not wait for its lookup. This sends it on toward its host, by the best way that is known.
#pragma once

#include "fabric/lookup/cases.h"
#include "fabric/lookup/passed_packets.h"
#include "fabric/lookup/pending_resets.h"

namespace ff {

class Passing {
 public:
  Passing(const IngressParts& parts, Cases& cases, PassedPackets& passed, PendingResets& resets)
      : node_(parts.node),
        seats_(parts.seats),
        cache_(parts.cache),
        cases_(cases),
        passed_(passed),
        resets_(resets) {}

  // Its packets are then left to that.
  bool has_case(const Key& key) const;
  // The rest of this group is for TCP packets with no case.
  void pass_to_home(const Key& key, const Packet& packet, Time received);
  // The packet waits here for its silent host, and its client for the verdict. False if there is no room.
  bool hold(const Key& key, const Packet& packet, Time received, NodeId host);
  // The same if its client waits already. Returns whether it does.
  bool hold_with_earlier(const Key& key, const Packet& packet, Time received);

  // For UDP. False if the local home would know of the flow.
  bool pass_to_region(Case& open_case);
  void pass_to_every_site(Case& open_case);
  // Returns whether the packets are on their way to a live host.
  bool follow_hint(Case& open_case);
  // Returns whether it has closed the case.
  bool follow_cached_route(Case& open_case);
  // Closes the case.
  void resolve(Case& open_case, Route route);
  void report_closed(const Key& key, const Packet& packet);

 private:
  Node& node_;
  Seats& seats_;
  RouteCache& cache_;
  Cases& cases_;
  PassedPackets& passed_;
  PendingResets& resets_;
};

// TCP sends a RST only once, and the host may only be stalled. Its gate checks the number. False if the
// packet is none, or has no way.
bool pass_reset_to_silent_host(Node& node, Route route, const Packet& packet);

}  // namespace ff
