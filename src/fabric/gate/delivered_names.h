// A game may act on a datagram twice, and an ingress that has no word of one sends it again, by whatever way
// it can. So the gate remembers the name of each such datagram that it has delivered. Its memory is bounded,
// and a crash empties it. A datagram whose name it may have forgotten is therefore dropped.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "fabric/node.h"

namespace ff {

class DeliveredNames {
 public:
  static constexpr size_t kMostInGeneration = 400'000;

  explicit DeliveredNames(Node& node) : node_(node) {}

  // False if the datagram may have been delivered before. A hold outlives an agent and any copy, so no name
  // that has been forgotten is that of a hold's first datagram.
  bool add(const Key& key, DatagramName name, bool is_first_of_hold = false);
  // An earlier agent may have delivered those that were named by then.
  void forget_until(Ballot ballot);
  void tick();
  void serialize(Archive& archive);

 private:
  struct Generation {
    absl::flat_hash_set<uint64_t> hashes;
    uint64_t latest_ms = 0;

    void serialize(Archive& archive);
  };

  void forget_older();

  Node& node_;
  Generation newer_;
  Generation older_;
  uint64_t forgotten_until_ms_ = 0;
  Time turns_at_{};  // On the awake clock.
};

}  // namespace ff
