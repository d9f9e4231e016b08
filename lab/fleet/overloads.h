// A forwarder's word that it was busy excuses no refusal, since a wrong limit makes it say the same. So the
// drill measures for itself when some node used, or waited for, most of a core.
#pragma once

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "packet/time.h"

namespace ff::lab {

class Overloads {
 public:
  // A node's totals so far: the time that it has run or waited to run, and its refusals for want of time.
  void note(size_t node, Time now, double wanted_s, uint64_t refused) {
    Last& last = last_.try_emplace(node, Last{now, wanted_s, now}).first->second;
    const Time before = std::exchange(last.counted_at, now);
    if (refused > last.refused)
      refusals_.push_back({{before, now}, refused - std::exchange(last.refused, refused)});
    if (now - last.timed_at < kShortestSpan) return;
    const Span span{std::exchange(last.timed_at, now), now};
    const double seconds = std::chrono::duration<double>(span.to - span.from).count();
    if (wanted_s - std::exchange(last.wanted_s, wanted_s) >= kMostOfACore * seconds)
      overloads_.push_back(span);
  }

  // Those refusals that came during an overload, or to players who had come in one.
  uint64_t excused_refusals() const {
    uint64_t excused = 0;
    for (const Refusals& some : refusals_) {
      const auto explains = [&](Span overload) {
        return overload.from <= some.span.to && some.span.from <= overload.to + kAnsweredWithin;
      };
      excused += std::ranges::any_of(overloads_, explains) ? some.count : 0;
    }
    return excused;
  }

 private:
  static constexpr double kMostOfACore = 0.7;
  static constexpr Duration kShortestSpan = 500ms;
  static constexpr Duration kAnsweredWithin = 2s;

  struct Span {
    Time from;
    Time to;
  };
  struct Refusals {
    Span span;
    uint64_t count;
  };
  struct Last {
    Time timed_at;
    double wanted_s;
    Time counted_at;
    uint64_t refused = 0;
  };

  std::map<size_t, Last> last_;
  std::vector<Span> overloads_;
  std::vector<Refusals> refusals_;
};

}  // namespace ff::lab
