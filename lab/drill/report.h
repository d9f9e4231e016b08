// The drill's report: the checker's figures, the costs, the expectations and the verdict.
#pragma once

#include "lab/drill/standstills.h"
#include "lab/fleet/monitor.h"
#include "lab/net/relay.h"
#include "lab/traffic/traffic.h"

namespace ff::lab {

struct RoleCost {
  double cpu_s = 0;
  double busiest_cpu_s = 0;  // Of one node.
  uint64_t rss_bytes = 0;    // Each node's highest, summed.
  CounterTotals counters;    // Since the fabric started.
  uint64_t most_opened = 0;  // Connections, by one node.
  uint64_t unused = 0;       // Nodes that opened none.
};

struct MachineFigures {
  size_t count = 1;
  size_t cores = 0;
  double busy_cores = 0;     // With anything at all, the kernel's networking too.
  double busiest_share = 0;  // Of one machine's cores.
  Duration clock_error{};
  Duration start_time{};  // Until the fabric was ready.
};

struct SlowMotionFigures {
  double factor = 1;              // Real seconds for each of the drill's.
  double busiest_node_cores = 0;  // The most CPU seconds that one node used in one of those.
};

// What the drill measures itself, over the timed part.
struct Measurements {
  RoleCost forwarders;
  RoleCost agents;
  RoleCost etcd;
  double lab_cpu_s = 0;
  std::array<uint64_t, kChannels> wide_area_bytes{};
  RelayFigures relay;  // For as long as connections were judged, which is more than the timed part.
  size_t events = 0;
  Duration worst_event_lateness{};
  Duration longest_catch_up{};

  std::vector<std::string> unfinished_chores;
  size_t unseen_faults = 0;  // Beginnings and ends that should have come from outside.
  // In the tables of the nodes that run at the end.
  uint64_t votes_left = 0;
  uint64_t holds_left = 0;
  uint64_t refusals_in_overload = 0;  // See lab/fleet/overloads.h.
  MachineFigures machines;
  SlowMotionFigures slow_motion;
  std::string void_reason;       // One machine's own, which the sum of many would hide.
  std::vector<Gap> standstills;  // Since the first connection. A drill on several machines knows none.
  Duration longest_stall{};      // Of any one core. Nor does it know this.
};

// Throws InputError if an expectation names a number that no report has.
void check_expectation_keys(const Scenario& scenario);

// Why the lab failed to offer what the scenario says, or an empty string.
std::string void_reason(const Outcome& outcome, const Measurements& measurements);

nlohmann::ordered_json make_report(const Scenario& scenario, const Outcome& outcome,
                                   const Measurements& measurements);

// The missed deadlines that a perfect fabric would have missed too.
uint64_t count_excused(const nlohmann::ordered_json& report);

// A line for a person, or nothing for a run in real time.
std::string describe_slow_motion(const nlohmann::ordered_json& report);

// A few lines for a person, ending with the verdict.
std::string summarize(const nlohmann::ordered_json& report);

}  // namespace ff::lab
