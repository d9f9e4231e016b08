// The wired fabric with forwarders of limited speed and players who keep trying, in simulated time.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "tests/fabric/wired_fabric.h"
#include "wire/datagram.h"

namespace ff {

class BusyFabric {
 public:
  // A forwarder does this much work in a millisecond. Each message, grant, listed vote and packet is a unit.
  static constexpr int64_t kWorkPerMs = 200;

  struct Outcome {
    size_t opened = 0;
    size_t refused = 0;
    size_t repeated = 0;       // Second SYNs.
    size_t answered_late = 0;  // Third SYNs.
    size_t packets_lost = 0;   // Of open connections, like the delay.
    size_t packets_timed = 0;
    Duration worst_delay{};
    int64_t work = 0;
    size_t last_resorts = 0;  // Milliseconds for which a forwarder has lowered its route.
  };

  explicit BusyFabric(Shape shape = {});

  // Each millisecond, so many players connect, and so many packets of open connections are sent.
  Outcome run_for(Duration span, size_t connects_per_ms, size_t packets_per_ms);
  // From now on, so many SYNs come each millisecond from addresses that never answer.
  void set_flood(size_t syns_per_ms) { flood_per_ms_ = syns_per_ms; }
  // From now on, so many UDP flows begin each millisecond. Each sends one datagram.
  void set_udp_burst(size_t flows_per_ms) { udp_per_ms_ = flows_per_ms; }
  // How many a forwarder's socket holds.
  void set_queue(size_t packets) { queued_packets_ = packets; }
  // Whether a refused player comes back.
  void set_reconnects(bool on) { reconnecting_ = on; }
  // The last site, whose players go to the others.
  void lose_last_site() {
    wired_.frozen = {fuzzing::kSites, WiredFabric::kNodes};
    --ingresses_;
  }
  WiredFabric& wired() { return wired_; }

 private:
  struct Arrival {
    Owned packet;
    Time at;
  };
  struct Core {
    std::deque<Arrival> packets;
    int64_t work_left = 0;
  };

  void loop(uint32_t id, std::deque<Owned>& datagrams);
  // Charges the core for what `step` sends.
  int64_t spend(Core& core, const std::function<void()>& step);
  void read_packets(uint32_t id);
  void send(uint32_t player, const Segment& segment);
  void enqueue(uint32_t player, Owned packet);
  void connect();
  void flood();
  // As if its server were in the farthest site.
  Duration reply_trip(uint32_t player) const;
  void take_answers();

  WiredFabric wired_;
  Sealer sealer_{wired_.settings.keys.cluster};
  std::vector<Core> cores_{wired_.shape().forwarders()};
  std::vector<bool> answered_;  // By player, like the next.
  std::vector<uint8_t> syns_;
  std::vector<uint32_t> open_;
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> arrived_;  // Players and sequence numbers.
  std::multimap<Time, uint32_t> resends_;
  std::multimap<Time, uint32_t> handshakes_;
  std::multiset<Time> reconnects_;
  size_t ingresses_ = cores_.size();
  size_t queued_packets_ = 25'000;
  size_t packets_sent_ = 0;
  size_t flood_per_ms_ = 0;
  size_t udp_per_ms_ = 0;
  bool reconnecting_ = true;
  Outcome outcome_;
};

}  // namespace ff
