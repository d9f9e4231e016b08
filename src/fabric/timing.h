// The protocol's times. docs/protocol.md says what rests on each; tuning values live beside their users.
#pragma once

#include "packet/time.h"

namespace ff {

// Assumptions about clients.
constexpr Duration kLinger = 15s;  // A packet reaches an ingress within this.
constexpr Duration kSpan = 140s;   // Every copy of a SYN does, within this of the first.

constexpr Duration kDeadline = 850ms;  // An ingress tunnels a packet within this, or never.
// Promise 4, from a client's first SYN: its second comes after a second.
constexpr Duration kSynAnsweredWithin = 1s + kDeadline;
constexpr Duration kFloorLag = 2s;
constexpr Duration kMargin = 5s;
constexpr Duration kRetirementWait = 160s;
static_assert(kRetirementWait >= kSpan + kLinger + kMargin);
constexpr Duration kIsnKeptFor = kSpan + kMargin;  // By a home, from the last proposal with it or later.

constexpr Duration kBeat = 50ms;
// Of silence: with the links and the beat, about 250 ms after the fault.
constexpr Duration kSuspectAfter = 200ms;
constexpr Duration kFailureKnownWithin = 500ms;  // By every node, on the longest links.
// From the suspicion of a forwarder: the rest of the router's gap, and the client's second.
constexpr Duration kResendsFollowFor = 1750ms;
constexpr Duration kDeadAfter = 1150ms;  // A stall of 1 s, a beat on each side of it, and some slack.
constexpr Duration kUnseatAfter = 2s;
// With no verdict, a connection that is still routed here is reset once its host has been suspect this long.
constexpr Duration kStrandedAfter = 1300ms;
// The last moment before that at which the client must have been seen here: a second into the fault.
constexpr Duration kStillHereAfter = 850ms;
constexpr Duration kBetweenProbes = 510ms;  // A client answers one in 500 ms.
constexpr Duration kFenceAfter = 90s;       // A host that is out of touch this long stops for good...
constexpr Duration kRetireAfter = 120s;     // ...well before it is retired for silence.
static_assert(kFenceAfter < kRetireAfter);

constexpr Duration kUdpIdle = 300s;

}  // namespace ff
