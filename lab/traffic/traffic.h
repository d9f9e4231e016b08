// The drill's players, anycast router, game servers and checker, behind one class. They run on their own
// threads; call this class from one thread, except where a method says otherwise.
#pragma once

#include <filesystem>
#include <memory>
#include <nlohmann/json.hpp>

#include "lab/scenario/scenario.h"
#include "lab/traffic/bands.h"
#include "lab/traffic/breakdown.h"
#include "lab/traffic/lab_clock.h"
#include "lab/traffic/message.h"
#include "lab/traffic/progress.h"

namespace ff::lab {

inline constexpr size_t kBundleBytes = 8972;  // What UDP carries in a jumbo frame.
// One machine's part in a drill on several.
struct TrafficShare {
  std::vector<Endpoint> gateways;  // Of all machines. This one has a client worker for each at its address.
  Endpoint router;
  Endpoint courier;
  double game_servers = 0;  // This machine's share of them.
  size_t hosts = 0;         // On this machine.
  MachineLayout layout = MachineLayout::kSites;
};

struct TrafficOptions {
  IpAddress address = IpAddress::v4(0x7f000001);  // Where its sockets bind.
  int client_workers = 0;                         // 0: chosen from the load and the cores.
  int server_workers = 0;
  double opening_per_s = 0;            // How fast the standing connections open. 0: chosen from the load.
  size_t bundle_bytes = kBundleBytes;  // Ignored where the scenario says `bundle = false`.
  bool keep_history = false;
  std::optional<TrafficShare> share;
};

// What the workers counted. Those of several machines can be added together.
struct Tally {
  Figures figures;
  Breakdown breakdown;
  Duration timed_part{};
  size_t client_workers = 0;
  size_t server_workers = 0;

  void merge(const Tally& other);
};

struct Outcome {
  // Every key of the report but `verdict`, `cost` and `stray_packets`.
  nlohmann::ordered_json figures;
  uint64_t violations = 0;
  std::string void_reason;            // If not empty, the verdict is "void".
  std::vector<std::string> examples;  // A few connections for each kind of violation, a line each.
  Series series;
  Tally tally;
};

Outcome outcome_of(const Tally& tally, int sites);

// The keys of Outcome::figures, as if nothing had happened.
nlohmann::ordered_json blank_figures();

// One for each player's packet in a datagram of the fabric's.
std::vector<Observation> lost_between_sites(Bytes datagram, uint8_t to_site, Time now);

class Traffic {
 public:
  using EventId = size_t;

  Traffic(const Scenario& scenario, const TrafficOptions& options);
  ~Traffic();

  // For each node's file: `players.gateways`, and the one entry of `routing.routers`. On several
  // machines they are this one's, if it has any.
  std::vector<Endpoint> gateways() const;
  Endpoint router() const;
  bool router_hears_all() const;

  // Call these once for each node of any machine, in the same order on all, before it first starts. `players`
  // and `servers` are its `listen` addresses, which must outlive restarts. add_host() returns the agent's
  // `servers.link`.
  void add_forwarder(int site, int number, const Endpoint& players);
  Endpoint add_host(int site, int first_backend, int backends, const Endpoint& players,
                    const Endpoint& servers);

  // Call when the fabric is ready. Returns at once, with the time from which the standing connections open.
  // They are open when progress() says.
  Time open_standing();
  // Returns the drill's time 0, which must not lie ahead.
  Time start_clock(Time zero = lab_now());

  // Call just before any event takes effect, with nothing left random in it. A backend stands for its whole
  // host. Floods and route shifts are carried out here; so are the game servers' deaths, pauses and restarts.
  EventId begin(const Event& event, Time at = lab_now());
  // Call just before a `for_ms` or `restart_after_ms` is undone.
  void end(EventId event, Time at = lab_now());

  // For the wide-area relay, from any thread: a datagram that `loss` or a degraded link lost by chance. Not
  // for cuts, which the checker knows from begin(), nor for the relay's own overflow.
  void note_lost(Bytes datagram, uint8_t to_site);

  Progress progress() const;

  // Ends the timed part and starts the final exchange; returns at once. Events may still end afterwards.
  void stop_clock();
  // Whether every connection has finished the final exchange, or had its time to.
  bool settled() const;
  // The game servers have their last word. On several machines, all must have had it before any finishes.
  void stop_servers();
  // Stops the threads and judges what is left.
  Outcome finish();
  // After finish(), with `keep_history`: clients.csv, servers.csv and events.csv.
  void write_history(const std::filesystem::path& directory) const;

 private:
  struct Engine;
  std::unique_ptr<Engine> engine_;
};

}  // namespace ff::lab
