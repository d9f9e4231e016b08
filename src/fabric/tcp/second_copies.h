// A TCP client takes its timeout from its handshake. If its SYN had to wait for a silent host, it will be
// over a second late in making up for the next loss, and no nudge works before that timeout. So until it has
// measured the path again, its segments are tunnelled twice, the second time once any short outage is over.
#pragma once

#include "fabric/tables/backlog.h"
#include "table/pending.h"

namespace ff {

class SecondCopies {
 public:
  SecondCopies(Node& node, BacklogBudget& budget) : node_(node), budget_(budget) {}

  void begin(const Key& key, Route route) {
    if (Connection* earlier = connections_.find(key.flow)) connections_.erase(*earlier);
    if (connections_.size() == kMostConnections || !node_.settings.takes(Shortcut::kSecondCopies)) return;
    Connection& connection = connections_.add(key);
    connection.route = route;
    connection.ends = node_.now() + kLinger;
    connections_.schedule(connection, connection.ends);
  }

  bool in_use() const { return connections_.size() > 0; }

  void on_tunnelled(const Key& key, const Packet& packet, Route route, Time received) {
    Connection* connection = packet.end_seq() != packet.seq ? connections_.find(key) : nullptr;
    if (connection == nullptr || connection->route != route || connection->segments_left == 0) return;
    --connection->segments_left;
    connection->backlog.keep(node_, budget_, packet.bytes, received);
    connections_.schedule(*connection, std::min(connection->due, received + kFailureKnownWithin));
  }

  Time tick() {
    return connections_.run(node_.now(), [this](Connection& connection) { send_due(connection); });
  }

  void serialize(Archive& archive) {
    connections_.serialize(archive, [&](Connection& connection) {
      connection.backlog.serialize(archive, budget_);
      archive(connection.route, connection.ends, connection.segments_left);
    });
  }

 private:
  static constexpr size_t kMostConnections = 1024;

  struct Connection : PendingItem {
    Route route;
    Backlog backlog;
    Time ends{};
    uint8_t segments_left = 16;  // By then Linux has forgotten most of its handshake.
  };

  void send_due(Connection& connection) {
    Backlog& backlog = connection.backlog;
    const Time now = node_.now();
    for (; !backlog.empty(); backlog.pop_front()) {
      const Time received = backlog.front().received;
      if (now - received >= kDeadline) continue;
      if (now - received < kFailureKnownWithin || !node_.peers.alive(connection.route.host))
        return connections_.schedule(connection, std::max(received + kFailureKnownWithin, now + kBeat / 5));
      node_.transport.send(connection.route.host, msg::Data{connection.route.hold, backlog.front().bytes});
      node_.counters.add(Counter::kTunnelled);
    }
    const bool is_done = connection.segments_left == 0 || now >= connection.ends;
    is_done ? connections_.erase(connection) : connections_.schedule(connection, connection.ends);
  }

  Node& node_;
  BacklogBudget& budget_;
  Pending<Connection, true> connections_{node_.hasher};
};

}  // namespace ff
