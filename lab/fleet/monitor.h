// Keeps reading every node's /status and memory, so that a node's figures outlive it when it is killed.
#pragma once

#include <nlohmann/json.hpp>

#include "lab/fleet/layout.h"
#include "lab/fleet/overloads.h"
#include "lab/fleet/processes.h"

namespace ff::lab {

// By dotted name, such as "dropped_packets.stray".
using CounterTotals = std::map<std::string, uint64_t>;

struct NodeReading {
  nlohmann::json status;   // The last answer of the present run, without its counters; null if there is none.
  CounterTotals counters;  // Summed over all runs.
  uint64_t peak_rss_bytes = 0;
  // A forwarder's longest time from a start until all its seats had caught up, since forget_peaks().
  Duration longest_catch_up{};
};

// Whether a forwarder has seats, votes in all of them, and finds every site as far.
bool is_seated(const nlohmann::json& status);

class Monitor {
 public:
  struct Watched {
    Endpoint admin;
    Processes::Id process = 0;
    std::string token;  // An admin port that is not on loopback asks for it.
  };

  Monitor(const std::vector<Watched>& nodes, const Processes& processes, bool is_slowed);

  NodeReading reading(size_t node) const;
  // Reads this node's figures now; it may take half a second.
  void refresh(size_t node);
  // Has them read next, without waiting.
  void hurry(size_t node);
  void forget_peaks();
  uint64_t refusals_in_overload() const;

 private:
  struct Node {
    Watched watched;
    nlohmann::json status;
    std::map<uint32_t, CounterTotals> counters_by_run;
    uint64_t peak_rss_bytes = 0;
    uint32_t last_run = 0;
    std::optional<Time> behind_since;
    Duration longest_catch_up{};
  };

  void follow_starts();
  void patrol(const std::stop_token& stop);

  const Processes& processes_;
  const bool is_slowed_;
  mutable std::mutex mutex_;
  std::vector<Node> nodes_;
  std::vector<size_t> hurried_;
  Overloads overloads_;
  bool follows_starts_ = false;

  std::jthread thread_;
};

}  // namespace ff::lab
