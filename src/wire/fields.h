// What the messages of several mechanisms have in common. An `id` in a message ties an answer to its
// question, and is never used twice by one process.
#pragma once

#include <absl/container/inlined_vector.h>

#include "membership/membership.h"
#include "packet/time.h"
#include "wire/channel.h"
#include "wire/codec.h"

namespace ff {

struct Route {
  NodeId host = NodeId::kNone;
  HoldId hold = HoldId::kNone;  // kNone in a vote that the host has not confirmed.

  bool operator==(const Route&) const = default;
};

// The first sequence numbers of a TCP connection, as its host has seen them. A probe repeats them.
struct Isns {
  bool known = false;
  uint32_t client = 0;
  uint32_t server = 0;

  bool operator==(const Isns&) const = default;
};

// The fabric may send a player's UDP datagram by several ways. All copies have one name, which no other
// datagram has, whatever its bytes: see fabric/gate/delivered_names.h.
struct DatagramName {
  uint64_t id = 0;     // 0 for a TCP packet, and for a datagram of which there is no copy.
  uint64_t at_ms = 0;  // On the fabric's clock. No copy left earlier.

  explicit operator bool() const { return id != 0; }
  bool operator==(const DatagramName&) const = default;
};

// How lately a monitor heard from a site or a node. Of several opinions the lowest counts.
enum class Contact : uint8_t {
  kDirect,
  kRelayed,
  kStalled,  // A host whose agent is silent, and whose kernel answers.
  kSuspect,
  kDead,
  kUnheard,  // The monitor has not listened for long enough to say.
};

namespace msg {

struct Numbers {  // Of a TCP packet with an ACK. They tell the tuple's connections apart.
  bool known;
  uint32_t seq;
  uint32_t ack;
};

// In a host's `filtered`, which has the anycast addresses whose replies it cannot get out. Several addresses
// may share a bit, so this only steers.
inline uint32_t bit_of(const IpAddress& anycast) {
  constexpr uint32_t kBits = 28;  // They take four bytes at most.
  uint32_t rest = 0;
  for (const uint8_t byte : anycast.bytes) rest = (rest * 257 + byte) % kBits;
  return 1U << rest;
}

enum class Refusal : uint8_t {
  kNoBackend,
  kTableFull,
  kConflict,
  kDeadHost,
  kBusy,
  kTimeout,
  kLimited,
  kBlocked,
  kUnclaimed,
};

}  // namespace msg
}  // namespace ff
