// What all workers share and none changes: the scenario's tables, and the drill's present state, of which
// each change makes a new copy.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/traffic/message.h"
#include "lab/traffic/routes.h"

namespace ff::lab {

// The scenario, made ready for drawing from, and its division among the client workers.
struct Plan {
  struct Group {
    Quantiles<uint16_t> payload_bytes;
    RemainingLife remaining_life;
    std::vector<double> share_before;  // For each worker, that of the workers before it; then 1.
    // For each worker, the running sum of its shared addresses' Zipf weights. Empty if none are shared.
    std::vector<std::vector<double>> address_weights;
  };

  Plan(Scenario whole, int workers);

  Duration client_rtt(Tuple tuple) const {
    return Duration{client_rtt_us.at(hash_of(scenario.seed, tuple.key()))};
  }
  uint64_t standing() const;
  uint64_t standing_of(size_t group, size_t worker) const;
  uint64_t expected_connections() const;  // At once.
  // Room for them and more, since growing a table stalls its worker.
  uint64_t table_size() const { return expected_connections() * 3 / 2; }

  Scenario scenario;
  int client_workers;
  Quantiles<uint32_t> client_rtt_us;
  std::vector<Group> groups;
  double opening_per_s;  // Of the standing connections.
  bool keep_history = false;
  // Tests turn this off, to show that the general code sends and sees the same: journal/lean-lab.md.
  bool takes_quick_paths = true;
  bool is_spread = false;  // Over several machines.
};

struct World {
  explicit World(const Scenario& scenario, Bands bands = {})
      : record(scenario.topology), routes(scenario.topology, scenario.seed, bands) {}

  void add_forwarder(int site, int number, const Endpoint& players);
  int add_host(int site, int first_backend, int backends, const Endpoint& players, const Endpoint& servers);
  void open(Time now);
  size_t begin(const Event& event, Time now);
  void end(size_t happening, Time now);

  bool is_timed(Time now) const { return zero <= now && now < stop; }

  Record record;
  Routes routes;
  absl::flat_hash_map<Endpoint, int> site_of;  // By a node's socket towards the players.
  absl::flat_hash_map<Endpoint, int> host_of;  // By an agent's socket towards its servers.
  std::vector<Endpoint> agents;                // Those sockets, by host.
  Time opening = kNever;
  Time zero = kNever;
  Time stop = kNever;
  Time settled = kNever;
};

// On several machines a packet is routed as it enters a link no slower than this, and so has that time to
// reach its forwarder's machine.
inline constexpr Duration kMostForesight = 30ms;

// A packet between a player's link and the router.
struct Transit {
  static constexpr uint32_t kToPlayer = UINT32_MAX;

  Message message;
  Time due;                        // At the link's far end.
  uint32_t forwarder = kToPlayer;  // Its index in Routes.
};

struct Addressee {
  uint32_t index = 0;  // A forwarder's in Routes, or a host's number.
  uint16_t channel = 0;
  const Endpoint* endpoint = nullptr;
};

// Where the emulation's packets and observations go: sockets in a drill, a stand-in fabric in tests.
class Outlet {
 public:
  virtual ~Outlet() = default;
  virtual void send(const Endpoint& to, uint16_t channel, Bytes packet) = 0;
  // The same for a message that is_plain(), which an outlet may encode straight into its datagram.
  virtual void send_plain(const Addressee& to, const Message& message, Direction direction);
  virtual void report(const Observation& seen) = 0;
  // Returns whether the packet is another gateway's to deliver, and has been sent there.
  virtual bool carry(const Transit& /*transit*/, Time /*now*/) { return false; }
};

inline Observation lost(ConnId conn, const Loss& loss) {
  return {.kind = Observation::Kind::kLost,
          .reason = loss.reason,
          .conn = conn,
          .at = loss.sent,
          .written = loss.written,
          .span = loss.retry - loss.sent};
}

}  // namespace ff::lab
