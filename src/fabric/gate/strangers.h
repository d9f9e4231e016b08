// Rule 13. A datagram that names another server than its hold's is a stranger. Its client may have changed
// matches and kept its port, or it may be a late one of the last match. So it waits here for a moment. If the
// hold's own client is heard meanwhile, it is dropped. Otherwise it goes back to its forwarder, which moves
// the tuple to the server that it names. spec/switching.pml is the model of that.
#pragma once

#include <absl/container/btree_map.h>

#include "fabric/tables/hold.h"
#include "fabric/transport/transport.h"

namespace ff {

class Strangers {
 public:
  Strangers(NodeId self, const Clocks& clocks, Transport& transport, Counters& counters)
      : self_(self), clocks_(clocks), transport_(transport), counters_(counters) {}

  void take(const Hold& hold, NodeId from, NodeId named, Bytes packet, DatagramName name);
  // Its client's datagrams must pass the gate meanwhile, and not the kernel.
  bool wait_at(const Hold& hold) const { return !lines_.empty() && lines_.contains(hold.id); }
  void on_own_client(const Hold& hold);
  Time tick();

 private:
  struct Kept {
    NodeId from;
    std::vector<uint8_t> packet;
    msg::Stranger message;  // But for the packet.
  };
  struct Line {  // Since the hold's own client was last heard.
    Time since;
    NodeId named = NodeId::kNone;
    size_t count = 0;  // Of the latest, which all name that host.
    std::vector<Kept> kept;
  };

  void empty(Line& line, bool sends);

  NodeId self_;
  const Clocks& clocks_;
  Transport& transport_;
  Counters& counters_;
  absl::btree_map<HoldId, Line> lines_;
  size_t bytes_ = 0;
  Periodic reviews_{kBeat / 2};
};

}  // namespace ff
