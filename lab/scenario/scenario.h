// A drill's scenario, as read from its file: defaults filled in, ranges checked, --scale and --seed applied.
// Times are milliseconds, as in the file. docs/reference/scenarios.md explains every key.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "lab/scenario/distribution.h"

namespace ff::lab {

struct Topology {
  enum class Displaced : uint8_t { kSpread, kNearest };
  enum class Ecmp : uint8_t { kRehash, kResilient };

  int sites = 6;
  int spare_sites = 0;  // The last ones. They are not part of the fabric until they are added.
  std::vector<int> forwarders_per_site;  // One number a site, like every list here.
  std::vector<int> backends_per_site;
  int backends_per_host = 1;
  std::vector<std::vector<double>> site_rtt_ms;  // [from][to], 0 on the diagonal. One way takes half.
  Distribution client_rtt_ms = Distribution::constant(20);
  std::vector<double> site_share;  // Sums to 1.
  Displaced displaced = Displaced::kSpread;
  Distribution convergence_ms = Distribution::constant(500);
  Ecmp ecmp = Ecmp::kRehash;
  bool bundle = true;
  bool nudge = true;
  bool replies_by_forwarder = false;
  int batch_ms = 0;
  double loss = 0;
  double duplicate = 0;
  double jitter_ms = 0;
  uint64_t max_flows_per_forwarder = 0;  // 0: the product's default.
  std::string udp_goodbye;
  int udp_timeout_ms = 0;
  int reset_after_ms = 1000;
  bool nearest = false;
  bool address_affinity = false;
  int copies = 0;  // 0: the product's default.
  bool central_panels = false;
  bool network_map = false;
  double mapped_wrongly = 0;

  int founders() const { return sites - spare_sites; }
};

inline constexpr uint16_t kFirstGroupPort = 7000;  // Each group connects to the next.

struct TrafficGroup {
  enum class Protocol : uint8_t { kTcp, kUdp };

  std::string name = "match";
  Protocol protocol = Protocol::kTcp;
  int ip = 4;
  uint64_t connections = 10000;
  double new_per_s = 500;
  double start_ms = 0;
  double stop_ms = 0;  // The reader sets the scenario's end where the file is silent.
  Distribution lifetime_ms = Distribution::exponential(20000);
  Distribution packets_per_s = Distribution::constant(1.3);
  Distribution server_packets_per_s = Distribution::constant(1.3);
  Distribution payload_bytes = Distribution::constant(88);
  double retransmit_ms = 0;
  bool loss_probe = true;
  bool marks = true;
  uint64_t client_addresses = 0;
  double address_zipf = 1;
  double port_reuse = 0;
  Distribution port_reuse_after_ms = Distribution::constant(1000);
  double vanish = 0;
  bool reconnect = false;
  Distribution reconnect_after_ms = Distribution::uniform(0, 1000);
};

enum class Action : uint8_t {
  kSiteDown,
  kSiteUp,
  kSitePause,
  kSiteIsolate,
  kSiteDrain,
  kSiteAdd,
  kSiteRemove,
  kSetCopies,
  kPartition,
  kLinkCut,
  kLinkDegrade,
  kPathCut,
  kReplicationLag,
  kMembershipLag,
  kRouteShift,
  kForwarderCrash,
  kForwarderRestart,
  kForwarderUpgrade,
  kForwarderPause,
  kForwarderAdd,
  kAgentRestart,
  kAgentUpgrade,
  kBackendAdd,
  kBackendDrain,
  kBackendWeight,
  kBackendClaim,
  kBackendCrash,
  kControlCrash,
  kClockStep,
  kFlood,
  kStarve,
};

// The values of `do`, in the same order.
inline constexpr auto kActionNames = std::to_array<std::string_view>(
    {"site_down",       "site_up",           "site_pause",        "site_isolate",    "site_drain",
     "site_add",        "site_remove",       "set_copies",        "partition",       "link_cut",
     "link_degrade",    "path_cut",          "replication_lag",   "membership_lag",  "route_shift",
     "forwarder_crash", "forwarder_restart", "forwarder_upgrade", "forwarder_pause", "forwarder_add",
     "agent_restart",   "agent_upgrade",     "backend_add",       "backend_drain",   "backend_weight",
     "backend_claim",   "backend_crash",     "control_crash",     "clock_step",      "flood",
     "starve"});
static_assert(kActionNames.size() == static_cast<size_t>(Action::kStarve) + 1);

constexpr std::string_view action_name(Action action) { return kActionNames.at(static_cast<size_t>(action)); }

enum class Disk : uint8_t { kKept, kOld, kEmpty };
enum class Way : uint8_t { kBoth, kIn, kOut };  // As the event's node sees it.
enum class FloodKind : uint8_t { kSyn, kAck, kGarbage, kUdp };

// In an event, a site, forwarder, backend or member is its number or one of these.
inline constexpr int kNone = -1;  // The action has no such key.
inline constexpr int kRandom = -2;
inline constexpr int kAll = -3;
inline constexpr int kLeader = -4;

struct Event {
  Action action = Action::kSiteDown;
  double at_ms = 0;
  double every_ms = 0;  // 0: once.
  double until_ms = 0;  // The last repeat is no later.
  int line = 0;         // In the scenario's file, for messages.

  int site = kNone;
  int peer = kNone;  // `peer` of a link, `to` of a route shift.
  int forwarder = kNone;
  int backend = kNone;
  int member = kNone;
  int peer_forwarder = kNone;
  uint16_t port = 0;       // Of a claim.
  std::vector<int> sites;  // One side of a partition.

  std::optional<double> for_ms;  // `for_ms` or `restart_after_ms`. Absent: it has no end.
  Disk disk = Disk::kKept;
  bool one_way = false;
  Way way = Way::kBoth;
  bool one_tuple = false;
  double loss = 0;
  double delay_ms = 0;  // `delay_ms`, `lag_ms` or `wait_ms`.
  double run_ms = 0;
  double share = 0;
  int count = 1;  // Or `copies`.
  uint32_t weight = 100;
  double by_ms = 0;
  FloodKind kind = FloodKind::kSyn;
  bool twice = false;  // Each packet of the flood comes again after a second.
  double per_s = 0;

  bool operator==(const Event&) const = default;
};

struct Expectation {
  std::string key;  // A dotted path in the report.
  std::optional<double> min;
  std::optional<double> max;
  int line = 0;
};

// An open bug that the drill may meet. It breaks the run all the same.
struct KnownIssue {
  // The first stands for whatever the checker itself puts down to `test`.
  enum class Symptom : uint8_t { kRecognised, kReset, kLate, kBlackholed, kUnanswered, kRefused };

  std::string test;  // The one that shows it, and is named in the README.
  Symptom symptom = Symptom::kRecognised;
  std::optional<uint16_t> group;
  double from_ms = 0;   // Its connections were open, or trying, at some time from here...
  double until_ms = 0;  // ...to here.
  uint64_t min = 0;     // Connections.
  uint64_t max = 0;
};

struct Scenario {
  std::string file;  // For messages.
  std::string name = "example";
  uint64_t seed = 1;
  double duration_ms = 20000;
  Topology topology;
  std::vector<TrafficGroup> traffic;
  std::vector<Event> events;
  std::vector<Expectation> expectations;
  std::vector<KnownIssue> known_issues;
};

}  // namespace ff::lab
