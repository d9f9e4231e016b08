// UDP flows that there was no time to open, and that wait to be refused. A refusal takes a lookup in every
// site. So more are begun only while the earlier ones end in time.
#pragma once

#include <deque>

#include "fabric/connection/openings.h"

namespace ff {

class RefusalLine {
 public:
  struct Waiting {
    Key key;
    Backlog backlog;
    Openings::Failure failure;
  };

  explicit RefusalLine(Node& node) : node_(node) {}

  void join(Waiting flow) {
    if (waiting_.size() == kMostWaiting) return flow.backlog.drop(node_, Counter::kDropNoRoom);
    waiting_.push_back(std::move(flow));
  }

  // Calls `look_up(Waiting&)` for those whose turn has come. Returns when to call again.
  Time run(auto is_being_looked_up, auto look_up) {
    const Time now = node_.now();
    const Duration usual = 2 * patience_for(node_.peers.longest_round_trip());
    for (; !begun_.empty() && now - begun_.front().first >= usual; begun_.pop_front())
      overdue_.push_back(begun_.front().second);
    if (now >= counted_at_ + kRest) {
      counted_at_ = now;
      std::erase_if(overdue_, [&](const Flow& flow) { return !is_being_looked_up(flow); });
      has_time_ = overdue_.size() < kMostOverdue;
    }
    // By then its client has tried again, or never will, and the refusal would be late.
    const Duration longest_wait = std::max(kClientRetriesWithin, kLatestEndingAfter - usual);
    for (; !waiting_.empty(); waiting_.pop_front()) {
      Waiting& next = waiting_.front();
      if (now - next.failure.began >= longest_wait) {
        next.backlog.drop(node_, Counter::kDropNoRoom);
        continue;
      }
      if (!has_time_ || node_.load.lately_behind() || !pace_.take(now)) return now + kRest;
      begun_.emplace_back(now, next.key.flow);
      look_up(next);
    }
    return Time::max();
  }

 private:
  static constexpr size_t kMostWaiting = 40'000;  // About as many as can have their turn in time.
  static constexpr size_t kMostOverdue = 64;      // A few may wait for a silent host.
  static constexpr Duration kRest = 2ms;

  Node& node_;
  std::deque<Waiting> waiting_;
  std::deque<std::pair<Time, Flow>> begun_;
  std::vector<Flow> overdue_;
  Time counted_at_{};
  bool has_time_ = true;
  TokenBucket pace_{25'000, 200};
};

}  // namespace ff
