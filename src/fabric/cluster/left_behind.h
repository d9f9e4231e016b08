// Rule 15. A move of networks goes on without a forwarder that is silent, and the gates then take neither its
// rounds nor its lookups until it has read etcd. So one whose membership lags asks those that have read
// further for their step. If it has been left behind, it lowers its route, and passes every packet for which
// it has no good route to the nearest of them.
#pragma once

#include "fabric/cluster/seats.h"

namespace ff {

class LeftBehind {
 public:
  LeftBehind(const Knowledge& node, Transport& transport, const Seats& seats)
      : node_(node), transport_(transport), seats_(seats) {}

  // Called once a beat.
  void ask();
  void on_ready(const Peer& from, MapStep step);

  bool is_so() const { return is_outrun_by(newest_step_); }
  // Null unless it is, and hears a forwarder that is further. So no packet is passed in a circle.
  Peer* stand_in() const;

 private:
  bool is_outrun_by(MapStep step) const;

  const Knowledge& node_;
  Transport& transport_;
  const Seats& seats_;
  Revision revision_ = Revision::kNone;
  Time ask_at_{};
  size_t turn_ = 0;
  MapStep newest_step_ = MapStep::kNone;  // That another forwarder has named.
  NodeId stand_in_ = NodeId::kNone;       // It has reached that step.
};

}  // namespace ff
