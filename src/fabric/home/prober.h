// Finds the clients of hosts that seem to be dying, so that even silent ones are reset at the verdict. A TCP
// client is probed, and its answer starts a lookup at whichever ingress it reaches. One site begins for each
// shard, and the others join in for clients whose case nobody has taken up.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "fabric/home/home.h"

namespace ff {

class Prober {
 public:
  // A UDP client cannot be probed, so `look_up` takes up its case from here.
  Prober(Node& node, Home& home, std::function<void(const Key&, Route)> look_up);

  Time tick();

 private:
  struct Hosts {
    static constexpr size_t kHoles = 4096;
    static size_t hole_of(NodeId host) { return static_cast<size_t>(host) % kHoles; }

    absl::flat_hash_set<NodeId> ids;
    std::array<bool, kHoles> sieve{};  // Turns most other hosts away without a branch.
  };

  struct Pass {  // One scan of one shard.
    std::shared_ptr<const Hosts> hosts;
    ShardId shard = 0;
    uint32_t rank = 0;
    uint64_t failures = 0;  // Peers::failures() at the first pass.
    Time brisk_at{};
    Time hurry_at{};
    Time stranded_at{};  // When its hosts will have been in trouble for kDoubtIsDeathAfter.
    uint32_t round = 0;
    uint32_t encore = 0;  // How often this round has been run before.
  };
  struct Target {
    Flow flow;
    Vote vote;
  };
  struct Trouble {
    Time probed_at{};
    bool dead = false;
  };

  void find_troubled_hosts();
  void begin_passes(const std::shared_ptr<const Hosts>& hosts, Duration leisure, Duration trouble);
  uint32_t rank(ShardId shard) const;
  void move_up(Pass& pass) const;
  void scan(const Pass& pass);
  void probe_targets();
  Duration stagger(const Pass& pass) const;
  void schedule_next(Pass pass);
  Time earliest(const Pass& pass) const;
  bool repairs(const Pass& pass) const;

  Node& node_;
  Home& home_;
  std::function<void(const Key&, Route)> look_up_;
  uint64_t changes_seen_ = 0;
  uint64_t failures_seen_ = 0;
  Time failed_at_{};
  std::map<NodeId, Trouble> troubled_;
  std::deque<Pass> first_passes_;
  std::multimap<Time, Pass> later_passes_;  // By when they are due.
  std::optional<Pass> current_;
  std::vector<Target> targets_;
  Allowance allowance_;
};

}  // namespace ff
