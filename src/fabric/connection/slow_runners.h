// When a local home's round is overdue, its ingress runs another, in case that home has failed. If the home
// is only slow, that doubles the work of the very forwarders that are short of time. So a home whose overdue
// answer came after all is waited for, as long as it lives.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/knowledge.h"

namespace ff {

class SlowRunners {
 public:
  explicit SlowRunners(const Knowledge& node) : node_(node) {}

  void on_overdue(NodeId runner, uint64_t opening) {
    Record& record = records_[runner];
    record.newest_overdue = std::max(record.newest_overdue, opening);
    record.overdue_at = node_.clocks.awake();
  }
  void on_answer(NodeId runner, uint64_t opening) {
    if (records_.empty() || !node_.settings.takes(Shortcut::kSlowRunners)) return;
    const auto found = records_.find(runner);
    if (found != records_.end() && opening <= found->second.newest_overdue)
      found->second.answered_late_at = node_.clocks.awake();
  }
  bool is_slow(NodeId runner) const {
    const auto found = records_.find(runner);
    return found != records_.end() && is_recent(found->second.answered_late_at) && node_.peers.alive(runner);
  }

  void tick() {
    if (sweep_.due(node_.now()))
      absl::erase_if(records_, [&](const auto& entry) { return !is_recent(entry.second.overdue_at); });
  }

 private:
  static constexpr Duration kRememberedFor = 5s;

  struct Record {
    uint64_t newest_overdue = 0;
    Time overdue_at{};  // These times are on the awake clock.
    Time answered_late_at{};
  };

  bool is_recent(Time then) const { return node_.clocks.awake() - then < kRememberedFor; }

  const Knowledge& node_;
  absl::flat_hash_map<NodeId, Record> records_;
  Periodic sweep_{kRememberedFor};
};

}  // namespace ff
