// Tells whether this forwarder's flow-table messages are held up although the other sites are alive. Its new
// players are then better served elsewhere. It pings from a slow round on, until all is well.
#pragma once

#include "fabric/cluster/own_route.h"
#include "fabric/cluster/seats.h"
#include "table/pacing.h"

namespace ff {

class TableDelay {
 public:
  TableDelay(const Knowledge& node, Transport& transport, Seats& seats, OwnRoute& own_route)
      : node_(node), transport_(transport), seats_(seats), own_route_(own_route) {}

  void on_slow_round(ShardId shard);
  void on_pong(Peer& from, const msg::Pong& pong);
  Time tick();

 private:
  const Knowledge& node_;
  Transport& transport_;
  Seats& seats_;
  OwnRoute& own_route_;
  ShardId shard_ = 0;
  Periodic timer_{100ms};
  Time ping_until_{};  // These times are on the awake clock.
  Time near_at_ = node_.clocks.awake();
  std::array<Time, kMaxSites> answered_{};  // When the last ping that each site answered was sent.
};

}  // namespace ff
