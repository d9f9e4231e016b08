// Brings one packet's fragments together. If they all come to one ingress, it joins them, and the packet
// keeps its place in its flow. But only the first has ports, so routers may spread them over several
// forwarders, and even sites. They then meet at a home chosen by their addresses and id: first in the site
// where they came, and if that leaves the packet unfinished, in one site that all agree on.
//
// A piece is in one place at a time. A copy that stayed behind would be joined to the next packet with its
// id, and the players behind a NAT choose their ids apart. For the same reason no piece waits needlessly.
#pragma once

#include "fabric/cluster/seats.h"
#include "packet/reassembly.h"
#include "table/recent_names.h"

namespace ff {

class Joiner {
 public:
  // The forwarder at which a shard's pieces meet, in the first site from that one on that has one.
  using MeetingPlace = std::function<NodeId(ShardId shard, size_t first_site)>;

  Joiner(Node& node, MeetingPlace joiner_of) : node_(node), joiner_of_(std::move(joiner_of)) {}
  Joiner(Node& node, const Seats& seats);

  // These take a fragment from the router, and one that was passed on to this forwarder. The whole packet is
  // valid until the next call.
  std::optional<Bytes> take(const Packet& piece, Time received);
  std::optional<Bytes> join(const msg::Fragment& fragment);
  Time tick();
  void serialize(Archive& archive);

 private:
  static constexpr size_t kPlaceBytes = size_t{8} << 20;

  // How one address's pieces come here. One that has come alone waits, unless several like it have in vain.
  struct Habit {
    uint32_t firsts_in_vain;
    uint32_t others_in_vain;
    std::optional<uint32_t> lacks_first;  // The id of the last packet whose first piece was not ahead.
  };

  bool may_be_a_copy(const msg::Fragment& fragment) const;
  std::optional<Bytes> add(Reassembly& place, const Packet& piece, Ballot received);
  void pass_to_local_home(const Reassembly::Piece& piece);
  void pass_to_last_home(const Reassembly::Piece& piece);
  void send(NodeId home, const Reassembly::Piece& piece);
  ShardId shard_of(const Packet& piece) const;
  Habit& habit_of(const Packet& piece);

  Node& node_;
  MeetingPlace joiner_of_;
  std::optional<Time> started_at_ = node_.now();  // A successor has the replay windows, and needs none.
  // Of the router's pieces: those whose rest may be right behind them, and the others, until the next tick.
  Reassembly begun_{kPlaceBytes, kDeadline, Reassembly::AgeFrom::kLatestPiece};
  Reassembly leaving_{kPlaceBytes, kDeadline};
  Reassembly as_local_home_{kPlaceBytes, kDeadline};
  Reassembly as_last_home_{kPlaceBytes, kDeadline};
  RecentNames<Habit> habits_;
  TokenBucket between_sites_{32'000'000, 1'000'000};  // Bytes. It bounds what a flood sends there.
  std::vector<uint8_t> marked_;
};

}  // namespace ff
