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
  void carry(Archive& archive);

 private:
  struct Piece {
    Time came;
    Ballot received;
    std::vector<uint8_t> bytes;

    Packet packet() const { return parse_packet(bytes, Direction::kToServer); }
  };
  // Oldest first, in a bounded amount of memory.
  struct Pieces {
    std::deque<Piece> pieces;
    size_t bytes = 0;

    void add(Piece piece);
    std::optional<Piece> take_if_came_by(Time time);
  };

  ShardId shard_of(const Packet& piece) const;
  NodeId joiner_of(ShardId shard, size_t first_site) const;

  Node& node_;
  const Seats& seats_;
  Reassembly reassembly_;
  std::vector<uint8_t> marked_;
  Pieces waiting_;  // For the rest to come to this site.
  Pieces overdue_;  // Kept only for a successor.
};

}  // namespace ff
