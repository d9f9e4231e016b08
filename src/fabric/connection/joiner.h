// Brings one packet's fragments together. If they all come to one ingress, it joins them at once, and the
// packet keeps its place in its flow. But only the first has ports, so routers may spread them over several
// forwarders, and even sites. So they also meet at a home chosen by their addresses and id: first in the site
// where they came, and if that leaves the packet unfinished, in one site that all agree on.
#pragma once

#include <deque>

#include "fabric/cluster/seats.h"
#include "packet/reassembly.h"
#include "table/recent_names.h"

namespace ff {

class Joiner {
 public:
  Joiner(Node& node, const Seats& seats);

  // These take a fragment from the router, and one that was passed on to this forwarder. The whole packet is
  // valid until the next call.
  std::optional<Bytes> take(const Packet& piece, Time received);
  std::optional<Bytes> join(const msg::Fragment& fragment);
  Time tick();
  void serialize(Archive& archive);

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

  void pass_on_fresh();
  void pass_on(const Packet& piece, Ballot received);
  Key key_of(const Packet& piece) const;
  NodeId joiner_of(ShardId shard, size_t first_site) const;

  Node& node_;
  const Seats& seats_;
  // Of the router's pieces alone. The piece that completes a packet is never passed on, so it is joined once.
  Reassembly own_;
  RecentNames<Time> joined_until_;  // Nor is a copy of it, while the home may have the others.
  Pieces fresh_;                    // Until the next tick.
  Reassembly reassembly_;
  std::vector<uint8_t> marked_;
  Pieces waiting_;  // For the rest to come to this site.
  Pieces overdue_;  // Kept only for a successor.
};

}  // namespace ff
