// When forwarders restart in several sites at once, the other homes may be as empty as this one, and a
// rebuild is several wide-area round trips away. Routes are only hints, so they are fetched from the agents
// meanwhile. Nothing that comes this way counts toward a catch-up or a rebuild, and what is lost is not asked
// for again.
#pragma once

#include "fabric/recovery/transfers.h"

namespace ff {

// Asks every host for some shards' routes, once, at a pace that suits the largest fabric.
class FetchSweep {
 public:
  Time run(const Knowledge& node, Transport& transport, absl::FunctionRef<bool(ShardId)> wanted,
           Time date = {});

 private:
  uint32_t next_shard_ = 0;
  Periodic timer_{20ms};
};

class RouteFetch {
 public:
  RouteFetch(const Knowledge& node, Transport& transport, const Seats& seats, Transfers& transfers)
      : node_(node), transport_(transport), seats_(seats), transfers_(transfers), started_at_(node.now()) {}

  void on_membership(const Membership& membership);
  Time tick();

  bool begun() const { return begun_; }
  // Whether the shard is still seated on the process whose number this one took.
  bool inherits(ShardId shard) const;

 private:
  const Knowledge& node_;
  Transport& transport_;
  const Seats& seats_;
  Transfers& transfers_;
  Time started_at_;
  NodeId predecessor_ = NodeId::kNone;
  bool begun_ = false;
  FetchSweep sweep_;
};

}  // namespace ff
