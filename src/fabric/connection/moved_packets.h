// Takes a packet that its ingress has no route for toward its host, with no wait for a wide-area round trip.
// It goes to the local home, and by that home's vote to a forwarder in the host's site. A vote may be stale,
// so that forwarder asks the host next door before it tunnels the packet, and sends the ingress the route.
// A home outside the shard's panel, with no hint of a live host, leaves that to a voter.
// A packet that cannot go on returns to its ingress, which looks the tuple up.
#pragma once

#include "fabric/connection/home.h"
#include "table/packet_queue.h"

namespace ff {

// Rule 2 on a packet's way through other forwarders, whose clocks are up to a trip apart.
inline bool is_too_old(const Node& node, Ballot received) {
  return received + kMovedPacketLasts <= node.clocks.ballot();
}
inline Ballot on_fabrics_clock(const Node& node, Time time) {
  return node.clocks.ballot() - (node.now() - time);
}

// The forwarder that asks `host` about the shard's packets. Null if its site has none that is heard.
Peer* forwarder_near(const Node& node, const Seats& seats, ShardId shard, const Peer& host);

class MovedPackets {
 public:
  MovedPackets(Node& node, Home& home) : node_(node), home_(home) {}

  void on_moved(Peer& from, msg::Moved moved);
  void on_mine(Peer& host, const msg::Mine& mine);
  void on_absent(const Peer& host, const msg::Absent& absent);
  void tick();
  void serialize(Archive& archive) { archive(waiting_); }

 private:
  static constexpr size_t kMostWaiting = size_t{1} << 20;
  static constexpr size_t kMostBytes = size_t{64} << 20;

  struct About {
    NodeId ingress = NodeId::kNone;
    NodeId host = NodeId::kNone;  // Until it has answered.
    Ballot received{};
    Time expires{};  // A new forwarder's ballot clock may jump meanwhile.
    DatagramName name;
    uint64_t id = 0;  // The ingress's.
  };
  using Waiting = PacketQueue<About>::Entry;

  bool pass_to_voter(const Peer& from, const Key& key, const msg::Moved& moved);
  void ask(Peer& host, const msg::Moved& moved, const Packet& packet);
  const Waiting* take(const Peer& host, uint64_t id);

  Node& node_;
  Home& home_;
  PacketQueue<About> waiting_{kMostWaiting, kMostBytes};  // By the id of the question.
};

}  // namespace ff
