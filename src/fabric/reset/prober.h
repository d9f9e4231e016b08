// Finds the clients of hosts that seem to be dying, so that even silent ones are reset at the verdict. A TCP
// client is probed until it has been heard, at whichever ingress. One home begins for each shard, and others
// join in, since it may lack a vote.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "fabric/reset/witnesses.h"

namespace ff {

class Prober {
 public:
  // A UDP client cannot be probed, so `on_silent_client` takes up its case from here.
  Prober(Node& node, Home& home, const Witnesses& witnesses,
         std::function<void(const Key&, Route)> on_silent_client);

  Time tick();

 private:
  struct Hosts {
    static constexpr size_t kHoles = 4096;
    static size_t hole_of(NodeId host) { return static_cast<size_t>(host) % kHoles; }

    Duration grace{};  // Only their clients of the services that have this one are meant.
    absl::flat_hash_set<NodeId> ids;
    std::array<bool, kHoles> sieve{};  // Turns most other hosts away without a branch.

    void add(NodeId host) {
      ids.insert(host);
      sieve[hole_of(host)] = true;
    }
  };

  struct Pass {  // One round of probes for one shard.
    std::shared_ptr<const Hosts> hosts;
    ShardId shard = 0;
    Time hurry_at{};
    Time began_at{};  // Its hosts' trouble.
    Time first_at{};  // When their first passes were planned.
    uint32_t round = 0;
    // Most clients answer their first probe. So the others are listed, and the shard is scanned again only if
    // the home has since forgotten a client's number.
    bool is_listed = false;
    uint32_t forgotten = 0;
    std::vector<std::pair<Key, NodeId>> unheard;
  };
  struct Target {
    Flow flow;
    Vote vote;
  };
  struct QuietFlows {
    std::deque<Pass> passes;
    std::vector<Target> targets;  // Of the first of those.
  };
  struct Trouble {
    Time probed_at{};
    bool dead = false;
  };

  bool must_yield(const Pass& pass) const;
  void find_troubled_hosts();
  std::map<NodeId, Trouble> find_troubled_hosts(Duration grace);
  bool is_meant(const Pass& pass, const Flow& flow, NodeId host) const {
    // The votes that a move has left behind hear of no close.
    return pass.hosts->ids.contains(host) && node_.services.grace_of(flow) == pass.hosts->grace &&
           (node_.hasher.mapping().step == MapStep::kNone || !node_.hasher.is_stray(flow, pass.shard));
  }
  void begin_passes(const std::shared_ptr<const Hosts>& hosts, Duration trouble, Duration spread);
  void begin_rebuilt_passes();
  size_t rank(ShardId shard) const;
  bool follows_failure(const Pass& pass) const { return pass.round > 0 && failed_at_ > pass.first_at; }
  Time earliest(const Pass& pass) const;
  bool is_my_turn(const Pass& pass) const;
  size_t find_targets(Pass& pass);
  size_t scan(Pass& pass, bool is_turn);
  size_t go_through_list(Pass& pass, bool is_turn);
  bool consider(const Pass& pass, const Flow& flow, const Vote& vote, bool is_turn);
  void probe_targets();
  Time take_up_quiet_flows();
  Time take_up(QuietFlows& quiet, size_t most);
  void schedule_next(Pass pass);

  Node& node_;
  Home& home_;
  const Witnesses& witnesses_;
  std::function<void(const Key&, Route)> on_silent_client_;
  uint64_t changes_seen_ = 0;
  uint64_t failures_seen_ = 0;
  Time failed_at_{};
  std::map<Duration, std::map<NodeId, Trouble>> troubled_;  // By each grace that they have had.
  Time grace_ends_at_ = Time::max();
  absl::btree_multimap<Time, Pass> passes_;  // By when they may begin.
  std::optional<Pass> current_;
  std::vector<Target> targets_;
  TokenBucket allowance_;
  TokenBucket half_open_probes_{50, 100};  // For the few real clients all of whose ACKs were lost.
  // Most quiet UDP flows have ended, and they may outnumber the others a hundredfold. Those beyond this get
  // only the time that is spare.
  TokenBucket quiet_flows_{2'000, 2'000};
  bool has_put_off_ = false;  // In the last scan.
  QuietFlows put_off_;
  QuietFlows late_;
};

}  // namespace ff
