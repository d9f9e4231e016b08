// Where two nodes cannot talk directly, a third relays. These messages enclose the others, and test paths.
// An envelope travels on the channel of the messages inside.
#pragma once

#include "wire/fields.h"

namespace ff::msg {

struct Address {
  NodeId id;
  SiteId site;
  Endpoint endpoint;
};
struct Relay {  // Messages for a forwarder to pass on.
  Address to;
  Address from;
  uint8_t hops;  // How many have passed them on so far.
  Channel channel;
  bool urgent;
  Bytes messages;
};
struct Relayed {  // Their last hop.
  Address from;
  Channel channel;
  Bytes messages;
};
struct Reach {  // Asked directly on a path that has no pongs, and answered through relays: do my datagrams
                // arrive?
  bool is_answer;
};
struct MtuProbe {  // Alone in its datagram, and never relayed: see fabric/peers/size_check.h.
  bool is_long;
  bool is_answer;
  NodeId onward;  // The receiver is to ask this node in turn.
  NodeId third;   // A question's first asker, who gets the answer; in that, the node that passed it on.
};

}  // namespace ff::msg
