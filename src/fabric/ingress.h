// Takes players' packets from the router and tunnels each to the host that holds its tuple.
#pragma once

#include "fabric/cluster/left_behind.h"
#include "fabric/connection/home.h"
#include "fabric/connection/joiner.h"
#include "fabric/connection/moved_packets.h"
#include "fabric/lookup/lookups.h"
#include "fabric/reset/witnesses.h"

namespace ff {

class Ingress {
 public:
  Ingress(Node& node, Home& home, const OwnRoute& own_route);

  void on_packets(std::span<const Bytes> packets, Time received);
  void on_passed(const msg::Passed& passed);
  void on_fragment(const msg::Fragment& fragment);
  void on_returned(Peer& from, const msg::Returned& returned);
  Time tick();
  // The cache is not carried: the local homes fill it again.
  void serialize(Archive& archive) { archive(openings_, lookups_, moved_, witnesses_, joiner_); }

  Openings& openings() { return openings_; }
  AdmissionControl& admission() { return openings_.admission(); }
  Lookups& lookups() { return lookups_; }
  MovedPackets& moved() { return moved_; }
  LeftBehind& left_behind() { return left_behind_; }
  Witnesses& witnesses() { return witnesses_; }
  LentRoutes& lent_routes() { return cache_.lent(); }
  const RouteCache& cache() const { return cache_; }

 private:
  static constexpr size_t kGroupPackets = 16;
  struct Staged {
    Packet packet;
    Key key;
    CachedRoute* cached = nullptr;
    Peer* host = nullptr;            // The cached route's.
    uint64_t found_at = UINT64_MAX;  // At so many changes of the cache.
    bool is_stranded = false;        // It is no SYN, and has no route to a live host.
  };
  using Group = std::span<Staged>;

  Group stage(std::span<const Bytes> packets, Group room);
  void find_routes(Group group);
  void steer_group(Group group, Time received);
  void steer(const Staged& staged, Time received, DatagramName name = {});
  bool is_policed(const Packet& packet);
  void steer_unrouted(const Packet& packet, const Key& key, Time received, DatagramName name);
  // False if the host is in trouble, and the packet has gone to a lookup instead.
  bool tunnel(const Packet& packet, const Key& key, Time received, Route route, Peer* host,
              DatagramName name);
  // False unless a move has left this forwarder behind.
  bool pass_on(const Packet& packet, Time received, DatagramName name);
  void steer_joined(std::optional<Bytes> whole, Time received);
  void handle_other(const Packet& packet, Time received);
  void refuse_unserved(const Packet& packet);

  Node& node_;
  Home& home_;
  BacklogBudget budget_;
  RouteCache cache_;
  Openings openings_;
  Lookups lookups_;
  MovedPackets moved_{node_, home_};
  Witnesses witnesses_{node_, home_, lookups_};
  LeftBehind left_behind_{node_, node_.transport, home_.seats()};
  Joiner joiner_;
  TokenBucket answers_;         // To pings, and to packets for no service.
  TokenBucket larger_answers_;  // Those that are larger than what they answer.
  std::vector<uint8_t> echo_;
  std::array<std::array<Staged, kGroupPackets>, 3> groups_;
};

}  // namespace ff
