// One burst of loss can take a RST and the copies that follow it back to back, and a silent client would then
// hang for good. So a dead host's RST goes out twice more. A late RST could close the NAT mapping of the
// tuple's next connection, so it goes only while the host's votes keep that from opening.
#pragma once

#include <absl/functional/function_ref.h>

#include "fabric/base/timing.h"
#include "packet/flow.h"
#include "table/long_queue.h"
#include "table/pacing.h"

namespace ff {

class LaterResets {
 public:
  void add(const Flow& flow, uint32_t seq, NodeId host, Time now) {
    if (lines_[0].size() + lines_[1].size() < kMostWaiting)
      lines_[0].push_back({flow, seq, host, now + kFirstAfter});
  }

  // In a storm they wait for `allowance`, and none is given up. Returns when it has more to do.
  Time tick(Time now, TokenBucket& allowance, absl::FunctionRef<bool(NodeId)> keeps_tuples_closed,
            absl::FunctionRef<void(const Flow&, uint32_t seq)> send) {
    Time due = Time::max();
    for (LongQueue<Reset>& line : lines_) {
      for (size_t done = 0;
           done < kMostPerTick && !line.empty() && line.front().due <= now && allowance.take(now);
           ++done, line.pop_front()) {
        const auto& [flow, seq, host, was_due] = line.front();
        if (!keeps_tuples_closed(host)) continue;
        send(flow, seq);
        if (&line != &lines_.back())
          lines_.back().push_back({flow, seq, host, now + kSecondAfter - kFirstAfter});
      }
      if (!line.empty()) due = std::min(due, std::max(line.front().due, allowance.opens_at()));
    }
    return due;
  }

 private:
  static constexpr Duration kFirstAfter = kBeat;
  static constexpr Duration kSecondAfter = 9 * kBeat;
  static constexpr size_t kMostWaiting = size_t{1}
                                         << 22;  // As many as a home keeps of silent hosts' clients.
  static constexpr size_t kMostPerTick = 128;

  struct Reset {
    Flow flow;
    uint32_t seq;
    NodeId host;
    Time due;
  };

  std::array<LongQueue<Reset>, 2> lines_;  // Those that await their first repeat, and their second.
};

}  // namespace ff
