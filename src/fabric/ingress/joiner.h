// Brings one packet's fragments together. Only the first has ports, so routers may spread them over several
// forwarders, and even sites. They meet at a home chosen by their addresses and id: first in the site where
// they came, and if that leaves the packet unfinished, in one site that all agree on.
#pragma once

#include <deque>

#include "fabric/home/seats.h"
#include "packet/reassembly.h"

namespace ff {

class Joiner {
 public:
  Joiner(Node& node, const Seats& seats);

  // Takes a fragment from the router.
  void pass_on(const Packet& piece, Time received);
  // Takes one that was passed on to this forwarder. The whole packet is valid until the next call.
  std::optional<Bytes> join(const msg::Fragment& fragment);
  Time tick();

 private:
  struct Waiting {
    Time due;
    Ballot received;
    std::vector<uint8_t> bytes;
  };

  ShardId shard_of(const Packet& piece) const;

  Node& node_;
  const Seats& seats_;
  Reassembly reassembly_;
  std::deque<Waiting> waiting_;
  size_t waiting_bytes_ = 0;
};

}  // namespace ff
