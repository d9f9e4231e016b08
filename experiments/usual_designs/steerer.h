// The usual way to steer: follow the forwarder's own table, and hash on a miss.
#pragma once

#include "fabric/cluster/seats.h"
#include "packet/parse.h"
#include "table/flow_table.h"
#include "table/pacing.h"

namespace ff::usual {

// Whether entries are copied to the other forwarders after forwarding. Each program defines it.
extern const bool kCopiesEntries;

class Steerer {
 public:
  Steerer(Node& node, Seats& seats);

  void on_packet(Bytes bytes);
  void on_copy(Peer& from, const msg::Routed& copy);
  void on_close(const msg::Release& release);
  // Gives a forwarder that has just joined this site the whole table.
  void on_new_neighbour(NodeId neighbour);
  Time tick();

  size_t size() const { return table_.size(); }

 private:
  struct [[gnu::packed]] Entry {
    NodeId host;
    uint32_t expires_s;  // 0 while the connection is open.
  };

  Entry* choose_host(const Key& key, const Packet& packet);
  Entry& put(const Key& key, NodeId host);
  void close(Entry& entry) const;
  uint32_t now_s() const { return static_cast<uint32_t>(node_.now().time_since_epoch() / 1s); }
  template <typename Message>
  void copy_everywhere(ShardId shard, Message message);
  template <typename Message>
  void copy_within_site(Message message);

  Node& node_;
  Seats& seats_;
  FlowTable<Entry> table_;
  Sweeper sweeper_;
};

}  // namespace ff::usual
