// A path that loses a part of its datagrams is never silent, yet TCP stalls on it. LossCheck judges the path
// to one peer by that peer's reports. Most paths carry too little to be judged within a second, so during a
// *trial* probes fill the path up to one datagram each millisecond.
#pragma once

#include "fabric/peers/loss_test.h"
#include "fabric/transport/messages.h"

namespace ff {

// Its times are on the awake clock.
class LossCheck {
 public:
  static constexpr Duration kBetweenProbes = 1ms;

  // For a datagram that is not on the liveness channel.
  void note_sent(bool is_copied) { ++(is_copied ? sent_twice_ : sent_once_); }
  void note_probe() {
    ++sent_once_;
    ++sent_by_last_probe_;
  }
  // Returns whether the report tells of new losses. Those that have `another_cause` are not held against the
  // path.
  bool on_report(const msg::Arrivals& report, Time now, bool another_cause);
  uint64_t reported_missing() const { return last_.tally.missing; }
  // Ends the trial. The next report will not count either.
  void adjourn() {
    trial_ends_at_ = {};
    awaits_first_report_ = true;
  }
  // The losses so far had another cause.
  void acquit();

  void begin_trial(Time now);
  bool is_on_trial(Time now) const { return now < trial_ends_at_; }
  size_t take_probes(Time now);
  bool take_turn_to_ask(Time now);
  // A lossy path stays so until a trial shows otherwise, and that is put off for longer after each relapse.
  bool may_begin_trial(Time now) const { return !is_on_trial(now) && now >= next_trial_at_; }

  // Only a path that traffic has left is held to be lossy. Congestion does not end everywhere at the same
  // moment, and an old verdict must not begin a detour then.
  void review(bool has_been_left, Time now);
  bool is_stale() const { return is_stale_; }

  bool is_lossy() const { return is_lossy_ && !is_stale_; }
  bool is_in_doubt() const { return is_lossy_ || test_.leans_to_lossy(); }
  bool loses_a_minority() const { return is_in_doubt() && 2 * seen_.lost < seen_.sent; }
  // Only a new trial is to show that the path is sound.
  void forget_proof() { is_proven_ = false; }
  // In percent, as in msg::Way.
  uint8_t loss() const;

  void serialize(Archive& archive) {
    archive(last_, lost_at_, test_, seen_, is_lossy_, is_proven_, hold_, next_trial_at_);
  }

 private:
  LossTest::Sample sample_since(const msg::Arrivals& before);
  void conclude(LossTest::Outcome outcome, Time now);

  uint32_t sent_once_ = 0;  // Since the last report, as is the next.
  uint32_t sent_twice_ = 0;
  uint32_t sent_by_last_probe_ = 0;
  uint64_t percent_sent_once_ = 100;
  msg::Arrivals last_{};
  Time reported_at_{};
  Time lost_at_{};
  LossTest test_;
  LossTest::Sample seen_;  // Since the path was last sound. The latest weigh most.
  bool is_lossy_ = false;
  bool is_stale_ = false;
  bool is_proven_ = false;
  bool awaits_first_report_ = false;
  Duration hold_{};
  Time next_trial_at_{};
  Time trial_ends_at_{};
  Time probed_at_{};
  Time asked_at_{};
  uint64_t probes_sent_ = 0;
};

}  // namespace ff
