// For how long a client's own packets show it to have been routed to this ingress. The router takes a client
// away without a word, so a pause that is long for this client begins the stay anew.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "fabric/timing.h"
#include "wire/archive.h"

namespace ff {

struct Presence {
  Duration stayed{};
  Duration since_packet{};
  Duration longest_gap{};  // Between its packets. Zero until it has sent two.
  bool was_here = false;   // It also sent here before the outage, and may have stayed since.
  Duration since_probe = Duration::max();

  // Its next packet may be too late for a deadline.
  bool is_sparse() const { return longest_gap == Duration{} || longest_gap >= kSteadyGap; }
};

class Stay {
 public:
  void see(Time at, bool tcp) {
    if (!last_) {
      since_ = at;
    } else if (at <= *last_) {
      return;
    } else {
      const Duration gap = at - *last_;
      if (gap > (tcp ? kOutageAllowed : longest_pause())) begin_anew(at);  // TCP is being probed.
      if (gap >= kCopiesWithin) note_gap(at, gap, tcp);
    }
    last_ = at;
  }
  // A UDP client's try before the only one that has come here.
  void see_earlier(Time at) {
    if (!last_ || gaps_ > 0) return;
    const Time latest = *std::exchange(last_, std::nullopt);
    for (const Time seen : {at, latest}) see(seen, /*tcp=*/false);
  }
  // A stay is one connection's, and a dead host's tuple may have a new one. True if this ack number shows
  // that.
  bool begins_anew_for(uint32_t ack) {
    const std::optional<uint32_t> before = std::exchange(ack_, ack);
    if (!before || ack - *before + kLargestWindow <= 2 * kLargestWindow) return false;
    *this = Stay{};
    ack_ = ack;
    return true;
  }
  void note_earlier_visit() { was_here_ = true; }

  bool begun() const { return last_.has_value(); }
  Presence presence(Time now) const {
    return {now - since_, now - last_.value_or(now), longest_gap_, was_here_};
  }

  void carry(Archive& archive) {
    archive(since_, last_, longest_gap_, longest_ended_at_, usual_gap_, gaps_, was_here_, ack_);
  }

 private:
  static constexpr Duration kCopiesWithin = 20ms;
  static constexpr uint32_t kGapsThatShowThePace = 3;
  static constexpr int kPaceVariesBy = 4;
  static constexpr uint32_t kLargestWindow = 1U << 22;

  Duration longest_pause() const { return std::max(kClientRetriesWithin, longest_gap_ + longest_gap_ / 4); }
  void begin_anew(Time at) {
    since_ = std::max(since_, at);
    was_here_ = false;
  }
  // A pause may prove to have been long only once the client's pace is known.
  void note_gap(Time at, Duration gap, bool tcp) {
    if (gap > longest_gap_) longest_ended_at_ = at;
    usual_gap_ = std::max(usual_gap_, std::min(gap, longest_gap_));
    longest_gap_ = std::max(longest_gap_, gap);
    if (++gaps_ > kGapsThatShowThePace && !tcp &&
        longest_gap_ > std::max(kPaceVariesBy * usual_gap_, kSuspectAfter))
      begin_anew(longest_ended_at_);
  }

  Time since_{};
  std::optional<Time> last_;
  Duration longest_gap_{};
  Time longest_ended_at_{};
  Duration usual_gap_{};  // The second longest.
  uint32_t gaps_ = 0;
  bool was_here_ = false;
  std::optional<uint32_t> ack_;
};

}  // namespace ff
