// An ingress may get a packet of a connection that it has never seen. These messages find its host.
#pragma once

#include "wire/fields.h"

namespace ff::msg {

// Each has its own ids. A former home's is the shard that it takes the tuple to have left: see rule 15.
enum class Asker : uint8_t { kHome, kLookup, kSearch, kMovedPacket, kEpochCheck, kFormerHome };
struct Query {
  uint64_t id;
  Flow flow;
  Asker asker;
  uint16_t bar_ms;  // See fabric/tables/bars.h.
  // A host that knows a newer membership than this, if it is given, denies nothing. In an epoch check that
  // goes only for one whose gate demands a later epoch: see fabric/lookup/epoch_check.h.
  Revision relies_on;
  Numbers numbers;  // If they are known, it asks only about that packet's connection.
  MapStep step;     // In an epoch check.
};
struct Mine {
  uint64_t id;
  Flow flow;
  HoldId hold;
  Asker asker;
  Isns isns;
  bool quiet;  // It is a UDP flow that has most likely ended.
};
struct Absent {  // Answers a Query. With a floor, the host does not hold the tuple, and releases it.
  uint64_t id;
  Flow flow;
  Ballot floor;
  Asker asker;
};
struct NotMine {  // Answers Data.
  Flow flow;
  HoldId hold;
  Numbers numbers;
};
struct Read {
  uint64_t id;
  Flow flow;
  Revision epoch;  // kNone asks the local home for a hint.
  uint16_t bar_ms;
  Shift shift;  // Only with an epoch.
};
struct Votes {
  uint64_t id;
  bool sure;  // It counts toward a quorum. In a hint: the home believes that it has missed nothing.
  absl::InlinedVector<Route, 2> votes;
  bool behind;  // It has not caught up, and grants nothing.
  Isns isns;    // To probe the client with, if its host is in trouble.
  // The age of a UDP vote with no route, plus 1. It is 0 if there is none, or no try can follow one so old.
  uint16_t proposed_ms;
};

// A packet whose ingress has no route: see fabric/connection/moved_packets.h.
struct Moved {
  NodeId ingress;
  Ballot received;
  NodeId host;  // kNone: the receiver's vote is to say.
  Bytes packet;
  DatagramName name;
  bool is_copy;  // It went to every site, and only the home in its host's acts on it.
  uint64_t id;   // Of the ingress's copy, or 0 if it has none.
};
struct Returned {
  Ballot received;
  NodeId host;  // It was on its way to this one. If kNone, the local home gives its hint.
  Votes hint;
  Bytes packet;
  DatagramName name;
  uint64_t id;
};
struct Verified {  // The host has given this route since the packet came.
  Flow flow;
  Route route;
  Ballot received;
  uint64_t id;
};
struct Kept {  // Answers a Moved: its host is in trouble, and the local home looks after its client.
  uint64_t id;
  NodeId host;
};
struct Lost {  // Asks a home to have it witnessed that only this silent host can have the client.
  uint64_t id;
  uint8_t tries;
  Flow flow;
  uint32_t ack;
  NodeId host;
};
struct Finding {  // Answers a Lost.
  uint64_t id;
  uint8_t tries;
  bool is_proved;  // Otherwise the client needs a lookup.
  Isns isns;
};
struct GetSilentHosts {};  // See fabric/lookup/grace.h.
struct SilentHost {
  NodeId host;
  uint32_t trouble_ms;
};
struct Found {  // The route that a hint lacked.
  Flow flow;
  Route route;
};

}  // namespace ff::msg
