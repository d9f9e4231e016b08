// Which of the hosts that a rebuild waits for can have no part in any TCP connection that is still opening.
// One that is retired has stopped, so it takes no newer connection's packets. If it has also been dead for
// long enough, every copy of the last SYN that it let in has come and gone.
#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "fabric/knowledge.h"

namespace ff {

class LongAbsences {
 public:
  explicit LongAbsences(const Knowledge& node) : node_(node) {}

  // Times those that are dead, on the evidence by which a steward retires them.
  void watch(const absl::btree_set<NodeId>& hosts) {
    for (const NodeId host : hosts) {
      if (is_absent(host)) since_.try_emplace(host, node_.clocks.awake());
    }
  }
  // Called at each change in liveness.
  void end_interrupted() {
    std::erase_if(since_, [&](const auto& entry) { return !is_absent(entry.first); });
  }
  bool syns_are_over(NodeId host) const {
    const auto since = since_.find(host);
    return since != since_.end() && node_.peers.stopped(host) &&
           node_.clocks.awake() - since->second >= kDeadHostsSynsOverAfter;
  }

  void clear() { since_.clear(); }
  void serialize(Archive& archive) { archive(since_); }

 private:
  bool is_absent(NodeId host) const {
    const Peers& peers = node_.peers;
    if (peers.retired(host)) return peers.stopped(host);
    return peers.has_view() && peers.has_quorum() && peers.health(host) == Health::kDead;
  }

  const Knowledge& node_;
  std::map<NodeId, Time> since_;
};

}  // namespace ff
