// Virtual time makes a storm of messages free, so only a count finds an answer that causes a question with no
// pause. There is a ceiling on each kind of message that one node sends to another in a second.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/sim/eavesdrop.h"
#include "lab/sim/timeline.h"

namespace ff::lab::sim {

class Ceilings {
 public:
  // Throws a Violation if the datagram, which goes from one machine to another, exceeds one.
  void count(size_t from, size_t to, Bytes datagram, Time now);

 private:
  struct Pair {
    size_t datagrams = 0;
    absl::flat_hash_map<std::pair<size_t, Flow>, size_t> messages;
  };

  Time second_ends_{};
  absl::flat_hash_map<std::pair<size_t, size_t>, Pair> pairs_;
};

}  // namespace ff::lab::sim
