// The agent's half of the fetch. When forwarders restart in several sites, it lists their routes to them
// before they ask. That spares their players a wide-area round trip, and the asking repairs what is lost.
#pragma once

#include <map>

#include "fabric/gate/gate_listing.h"

namespace ff {

class RoutePush {
 public:
  RoutePush(Node& node, GateListing& listing) : node_(node), listing_(listing) {}

  void on_membership(const Membership& membership);

 private:
  struct Restart {
    NodeId predecessor;
    SiteId site;
    Time noticed_at;
    bool pushed = false;
  };

  void note_restarts(const Membership& membership);
  void push(NodeId successor, NodeId predecessor, const Seating& seating);

  Node& node_;
  GateListing& listing_;
  std::map<NodeId, Restart> restarts_;  // By successor.
};

}  // namespace ff
