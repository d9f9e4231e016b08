// A process may run several forwarders, each on a thread with a queue of the TUN device. One set of programs
// serves them all, so it must know whose routes a packet is among. It therefore chooses the queue too.
#pragma once

#include "table/shared_slots.h"

namespace ff::bpf {

struct ThreadChoice {
  static constexpr uint32_t kMostThreads = 64;

  // A slot is chosen by the low bits.
  uint32_t queue_of(uint32_t hash) const { return (uint64_t{hash} * threads >> 32) % kMostThreads; }

  uint64_t seed;  // Of every thread's table too.
  uint32_t threads;
  // Linux numbers the queues as they come and go, so each thread notes here which one it finds itself
  // reading.
  std::array<uint16_t, kMostThreads> readers;
};

// Routing a packet to the TUN device costs Linux several times as much as receiving it. So a flood is shed at
// the cards that it comes by.
struct Cards {
  uint64_t flooded_threads;                // A bit for each.
  uint32_t with_xdp;                       // Its index, or 0.
  std::array<uint32_t, 256> with_players;  // The programs note an index at its remainder.
};

// A table of routes is a run of maps of one size, since only then does Linux inline their lookups. A thread
// has room for two tables, so that a larger one can be filled beside the old.
constexpr uint32_t kSlotsOfAPiece = 1 << 16;
constexpr uint32_t kPiecesOfATable = 64;
constexpr uint32_t kPiecesOfAThread = 2 * kPiecesOfATable;

// A call of a helper takes as long as a tenth of the rest, so each core makes these once a jiffy. Linux's own
// coarse clock stands still in a suspend, and a lease must not.
struct Readings {
  uint64_t jiffy;
  uint64_t ns;
  uint32_t next_ip_id;
};

}  // namespace ff::bpf
