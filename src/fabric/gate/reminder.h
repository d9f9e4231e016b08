// The agent's half of the recall. When forwarders restart in several sites, it lists their routes to them
// before they ask. That spares their players a wide-area round trip, and the asking repairs what is lost.
#pragma once

#include <map>

#include "fabric/gate/gate.h"

namespace ff {

class Reminder {
 public:
  Reminder(Node& node, Gate& gate) : node_(node), gate_(gate) {}

  void on_membership(const Membership& membership);

 private:
  struct Restart {
    NodeId predecessor;
    SiteId site;
    Time noticed_at;
    bool reminded = false;
  };

  void note_restarts(const Membership& membership);
  void remind(NodeId successor, NodeId predecessor, const Seating& seating);

  Node& node_;
  Gate& gate_;
  std::map<NodeId, Restart> restarts_;  // By successor.
};

}  // namespace ff
