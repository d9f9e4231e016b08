// One burst of loss can take a RST and the copies that follow it back to back, and a silent client would then
// hang for good. So a dead host's RST goes out twice more. A late RST could close the NAT mapping of the
// tuple's next connection, so it goes only while the host's votes keep that from opening. Otherwise the
// client is probed instead, and one that is still open draws a new reset by its answer.
#pragma once

#include <absl/functional/function_ref.h>

#include "fabric/base/timing.h"
#include "packet/flow.h"
#include "table/long_queue.h"
#include "table/pacing.h"
#include "wire/archive.h"

namespace ff {

class LaterResets {
 public:
  using Send = absl::FunctionRef<void(const Flow&, uint32_t seq)>;

  void add(const Flow& flow, uint32_t seq, NodeId host, Time now) {
    if (lines_[kFirst].size() + lines_[kSecond].size() + lines_[kProbe].size() < kMostWaiting)
      lines_[kFirst].push_back({flow, seq, host, now + kAfter[kFirst]});
  }

  // In a storm they wait for `allowance`, and none is given up. Returns when it has more to do.
  Time tick(Time now, TokenBucket& allowance, absl::FunctionRef<bool(NodeId)> keeps_tuples_closed, Send reset,
            Send probe) {
    Time due = Time::max();
    for (const Step step : {kFirst, kSecond, kProbe}) {
      LongQueue<Reset>& line = lines_[step];
      for (size_t done = 0;
           done < kMostPerTick && !line.empty() && line.front().due <= now && allowance.take(now);
           ++done, line.pop_front()) {
        const Reset& one = line.front();
        const auto await = [&](Step next) {
          lines_[next].push_back({one.flow, one.seq, one.host, now + kAfter[next] - kAfter[step]});
        };
        if (step == kProbe) {
          probe(one.flow, one.seq);
        } else if (!keeps_tuples_closed(one.host)) {
          await(kProbe);
        } else {
          reset(one.flow, one.seq);
          if (step == kFirst) await(kSecond);
        }
      }
      if (!line.empty()) due = std::min(due, std::max(line.front().due, allowance.opens_at()));
    }
    return due;
  }

  void serialize(Archive& archive) { archive(lines_[kFirst], lines_[kSecond], lines_[kProbe]); }

 private:
  enum Step : uint8_t { kFirst, kSecond, kProbe, kSteps };

  // By the probe, a client that has connected again at once has had its answer.
  static constexpr std::array<Duration, kSteps> kAfter{kBeat, 9 * kBeat, kDeadline + kBeat};
  static constexpr size_t kMostWaiting = size_t{1}
                                         << 22;  // As many as a home keeps of silent hosts' clients.
  static constexpr size_t kMostPerTick = 128;

  struct Reset {
    Flow flow;
    uint32_t seq;
    NodeId host;
    Time due;
  };

  std::array<LongQueue<Reset>, kSteps> lines_;  // By the step that they await.
};

}  // namespace ff
