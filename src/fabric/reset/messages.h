// A client whose host is dead, or cannot answer it, must be told.
#pragma once

#include "wire/fields.h"

namespace ff::msg {

struct Closed {  // A client of a host in trouble has sent a RST, as a closed one does when it is probed.
  Flow flow;
  uint32_t seq;
};
struct Told {  // A dead host's client has been reset. Several nodes may do that, so one home counts.
  Flow flow;
  NodeId host;
};

// The clients of a dead host: see fabric/reset/witnesses.h.
struct Witness {
  uint64_t id;
  Flow flow;
  NodeId host;
  Revision epoch;
  uint32_t ack;
  NodeId owner;     // The forwarder that will reset the client.
  SiteSet counter;  // The site whose home counts that, if any.
  Shift shift;
};
struct Witnessed {
  uint64_t id;
  bool voted;  // The home has a vote for the host.
  bool rival;  // It has one for another.
  Isns isns;
};
struct Brief {  // What it takes to reset a client of a host in trouble, should the sender fail first.
  Flow flow;
  Route route;
  uint32_t ack;
};
struct NoWayBack {  // The host has no route to this client, which is to be reset at `seq`.
  Flow flow;
  uint32_t seq;
  Ballot sent;
};
struct ForPlayer {  // A notice or a probe, from a node whose own may not get out.
  Flow flow;
  Bytes packet;
};
struct ProbeHeard {  // Answers a host's probe: see wire/reply_probe.h.
  uint64_t nonce;
  Endpoint sender;  // As the forwarder saw it, with no port.
};

}  // namespace ff::msg
