// One client worker's part of the floods: packets of no connection, from addresses that never answer.
#pragma once

#include <deque>

#include "lab/traffic/world.h"

namespace ff::lab {

// A message that is marked as damaged becomes garbage.
Bytes encode_for_forwarder(const Message& message, Dice& dice, MutableBytes out);

class Floods {
 public:
  Floods(const Plan& plan, Outlet& outlet, uint64_t seed);

  // Returns how many packets it sent.
  uint64_t advance(const World& world, Time now);

 private:
  bool send(const World& world, const Event& flood, int site, Time now);
  void carry(const World& world, const Transit& transit, Time now);
  Message make(FloodKind kind, Tuple tuple);

  const Plan& plan_;
  Outlet& outlet_;
  Dice dice_;
  std::vector<uint64_t> rounds_;  // For each fault, the packets so far to each of its sites.
  std::deque<std::pair<Time, Transit>> repeats_;
  std::vector<uint8_t> buffer_;
};

}  // namespace ff::lab
