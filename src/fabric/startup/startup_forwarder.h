// Looks after the players who reach a forwarder before etcd has registered it, which can take seconds. It
// passes their packets on to a forwarder that it hears. If there is none, it fetches routes from the agents
// and tunnels by them. What is left waits for the Forwarder, and a new connection is refused in time.
// It is an exit for the hosts' replies too.
//
// It speaks under the id of the last process at its address. So it never beats, votes or answers for a
// quorum: all that it tells a node is a hint, a question or a packet, and the gate checks those.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fabric/forwarder.h"
#include "fabric/startup/assumed_id.h"

namespace ff {

class StartupForwarder {
 public:
  // `self` has no id yet. The wall clock only numbers its datagrams above its predecessors'; if that is
  // wrong, the first are dropped.
  StartupForwarder(Settings settings, const NodeInfo& self, Ports& ports, Duration wall_clock, Time now);
  ~StartupForwarder();

  void set_cluster_keys(const std::vector<ClusterKey>& keys);
  void on_player_packets(std::span<const Bytes> packets, Time received, Time now);
  void on_datagrams(std::span<const Bytes> datagrams, Time now);
  // It may be of any age.
  void on_membership(std::shared_ptr<const Membership> membership, Time now);
  // Returns the time by which it must be called again.
  Time tick(Time now);

  Announcement announcement() const;
  // The newest revision that a datagram has named. An etcd that has not reached it has lost its history.
  Revision heard() const { return heard_; }
  // Rule 14: it may resume once it has waited for long enough, unless it has heard of something newer than
  // the saved membership. Passing packets then serves the players better than an outdated forwarder would.
  bool has_waited_for_etcd() const;
  bool has_heard_beyond(const Membership& saved) const;
  // Gives it the routes, datagrams and packets that are here, before any other call to it.
  void hand_over(Forwarder& forwarder, Time now, bool has_resumed = false);

 private:
  struct Speaker;
  struct Waiting {
    std::vector<uint8_t> bytes;
    Time received;
  };

  void follow_id();
  uint64_t unused_sequence() const;
  void skip_used_numbers();
  // False if the packet has to wait.
  bool send(Bytes packet, Time received, bool may_ask);
  void keep(Bytes packet, Time received);
  void keep_joined();
  void release_waiting();
  void expire_waiting();
  bool drops_as_overtaken(Bytes packet);

  Duration wall_clock_;
  uint64_t numbers_skipped_ = 0;
  Time started_at_;
  Settings settings_;
  AssumedId id_;
  Revision heard_ = Revision::kNone;
  std::unique_ptr<Speaker> speaker_;
  std::shared_ptr<const Membership> membership_;
  std::deque<Waiting> waiting_;
  // How many copies of each SYN wait, by its flow and ISN, until one has been passed on.
  absl::flat_hash_map<std::pair<Flow, uint32_t>, size_t> waiting_syns_;
  std::deque<std::vector<uint8_t>> datagrams_;  // The latest, some of which may be for the Forwarder.
  Time ask_again_at_{};
};

}  // namespace ff
