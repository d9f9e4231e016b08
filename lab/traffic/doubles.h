// A game may act on a datagram twice, so the game servers must notice every one that they are handed again.
// To remember them all would cost a cache miss for each. A session's datagrams are numbered, so only the gaps
// in its numbers are kept. Greetings and goodbyes share their numbers, and are remembered by their hashes.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "lab/scenario/scenario.h"
#include "lab/traffic/message.h"

namespace ff::lab {

// Whether the player's link copies this datagram. It is no random draw, so that its server can tell too.
bool is_copied(const Message& datagram, const Scenario& scenario);

class Doubles {
 public:
  // `next` is the session's highest number plus one, and null if the datagram's connection has no session.
  bool is_again(const Message& datagram, uint32_t* next, Time now);
  void on_session_end(ConnId conn, uint32_t next) { newer_.ended[conn] = next; }

 private:
  struct Gap {
    uint32_t first;
    uint32_t end;
  };
  struct Generation {
    absl::flat_hash_set<uint64_t> hashes;
    absl::flat_hash_map<ConnId, uint32_t> ended;  // Each session's `next`.
  };

  void grow_older(Time now);
  uint32_t* next_of_ended(ConnId conn);
  bool fills_gap(const Message& datagram);
  bool is_remembered(const Message& datagram);

  absl::flat_hash_map<ConnId, std::vector<Gap>> gaps_;
  Generation newer_;
  Generation older_;
  Time turns_at_{};
};

}  // namespace ff::lab
