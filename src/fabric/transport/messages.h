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

struct Parcel {  // Between two forwarders of a site: see fabric/transport/grid.h.
  NodeId from;
  NodeId to;
  uint64_t sequence;  // On the flow-table channel, which siblings have no other use for.
  bool urgent;
  Bytes messages;

  static constexpr Channel channel = Channel::kTunnel;  // NOLINT(readability-identifier-naming): as above.
};
struct Receipt {  // For the parcels of one of the asker's flushes.
  uint64_t flush;
  bool is_answer;
};

struct Outdated {  // To a startup forwarder: your id's numbers on this channel have been used up to here.
  uint64_t next;
  Channel channel;
};

// Checking paths: see fabric/transport/path_watch.h. Each of these is alone in its datagram.
enum class Ask : uint8_t {
  kNothing,
  kForTally,
  kForSize,
  kIfReached,  // The path has no pongs, so the answer is to come through relays too.
};
struct Probe {
  Ask asks;
};
struct Tally {           // Of one peer's datagrams, since the process began.
  uint64_t of_liveness;  // Those that have come on that channel, on which none is sent twice.
  uint64_t of_others;
  uint64_t missing;
};
struct Arrivals {
  uint64_t sent;
  Tally tally;
  Ask answers;
  uint32_t question_bytes;
  bool is_overloaded;  // So its pongs are late or lost, whichever way a datagram takes to it.
};
// A path's loss is in percent. It is 0 if a trial has shown that the path is sound and carries every size.
constexpr uint8_t kUseless = 100;  // The path is broken or narrow.
constexpr uint8_t kLossUnknown = 127;
struct Way {  // To a forwarder: how much does your path to this node lose?
  NodeId to;
  bool is_answer;
  uint8_t loss;
};

}  // namespace ff::msg
