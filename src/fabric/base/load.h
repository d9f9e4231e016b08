// Whether a forwarder has fallen behind its queues, or the homes behind theirs, and what it puts off for that
// reason. Each of these
// breaks a loop in which lateness makes more work.
#pragma once

#include "fabric/base/clocks.h"
#include "table/pacing.h"

namespace ff {

constexpr size_t kStartsPerTick = 32;  // Of new connections that have waited.

class Load {
 public:
  explicit Load(const Clocks& clocks) : clocks_(clocks) {}

  // How long the players' latest packets have waited, at most.
  void note_packets(Duration waited) {
    packets_far_behind_ = waited >= 2 * kPacketsBehind;
    packets_behind_until_ = waited >= kPacketsBehind ? clocks_.awake() + kNoteLasts : Time{};
    packets_late_until_ = waited >= kPacketsLate ? clocks_.awake() + kNoteLasts : Time{};
    // On a slow core the others' turn is long, and packets that are behind still get three quarters.
    const Duration others_turn = waited >= kPacketsBehind ? clocks_.now() - turn_taken_at_ : Duration{};
    packets_turn_ends_ = std::min(
        packets_turn_ends_, clocks_.now() + std::clamp(3 * others_turn, kPacketsTurn, 3 * kPacketsTurn));
    if (waited >= kPacketsBehind) slow_until_ = clocks_.awake() + kSlowFor;
  }
  // None is left. A process that waits for its core finds old packets each time it runs, but is not behind.
  void note_packets_drained() { packets_behind_until_ = packets_late_until_ = {}; }
  // How long the oldest letter in the inbox has waited.
  void note_inbox(Duration waited) {
    inbox_wait_ = waited;
    inbox_behind_ = waited >= kInboxBehind;
    if (inbox_behind_) slow_until_ = clocks_.awake() + kSlowFor;
  }

  // Most forwarders of some site are flooded and short of time, and every round is more work for them.
  void note_swamped_site() { swamped_until_ = clocks_.awake() + kSlowFor; }
  bool has_swamped_site() const { return clocks_.awake() < swamped_until_; }

  void note_lookups(size_t open) { open_lookups_ = open; }
  size_t open_lookups() const { return open_lookups_; }

  // A round has won, this much later than the links alone would make it.
  void note_answer(Duration late) {
    answers_late_ = std::max(late, Duration{});
    answered_at_ = clocks_.awake();
  }

  // A packet has milliseconds, and a lookup or a reset has seconds. So while packets queue, timers and the
  // inbox have a turn only now and then.
  bool take_turn_from_packets() {
    if (clocks_.awake() < packets_late_until_ && clocks_.now() < packets_turn_ends_) return false;
    packets_late_until_ = {};
    packets_turn_ends_ = Time::max();
    turn_taken_at_ = clocks_.now();
    return true;
  }
  // Repairs and probes are paced for a forwarder that has a core. One that is starved sees faults that are
  // only lateness, and would starve its machine for good by working on them.
  bool take_turn_to_repair() { return !clocks_.starved() || starved_repairs_.due(clocks_.now()); }
  bool behind() const { return inbox_behind_ || clocks_.awake() < packets_behind_until_; }
  // Then other sites' messages get no more than their shortest turn.
  bool far_behind() const { return packets_far_behind_ && clocks_.awake() < packets_behind_until_; }
  bool lately_behind() const { return clocks_.awake() < slow_until_ || clocks_.starved(); }
  // The rule of back-pressure, for an ingress and a runner alike. A new connection waits for the packets of
  // open ones, and for the table messages that came before it.
  bool has_time_for_opening(Time asked_at) const {
    return clocks_.awake() >= packets_behind_until_ &&
           (!inbox_behind_ || clocks_.now() - asked_at >= inbox_wait_);
  }
  bool inbox_behind() const { return inbox_behind_; }
  // What `work` counts for against the pace of a task that has no deadline.
  size_t weigh(size_t work) const { return lately_behind() ? work * kSlowdown : work; }
  // Whether a question that is this late is most likely in a queue, as those were that are being answered.
  bool may_be_queued(Duration late) const {
    return all_is_queued() || (late < 2 * answers_late_ && clocks_.awake() - answered_at_ < answers_late_);
  }
  // A question that has no answer yet may be lost, or only queued. If many have none, they are queued.
  bool may_resend() { return !all_is_queued() && resends_.take(clocks_.now()); }

 private:
  static constexpr Duration kPacketsBehind = 40ms;  // A packet that ends a sleep may seem 25 ms old.
  static constexpr Duration kPacketsLate = 1ms;
  static constexpr Duration kPacketsTurn = 8ms;
  static constexpr Duration kInboxBehind = 10ms;
  static constexpr Duration kNoteLasts = 5ms;
  static constexpr Duration kSlowFor = 250ms;
  static constexpr size_t kSlowdown = 16;

  bool all_is_queued() const { return inbox_behind_ || clocks_.starved(); }

  const Clocks& clocks_;
  Time packets_turn_ends_ = Time::max();  // In real time, or a starved node would send no heartbeats.
  Time turn_taken_at_{};
  Time packets_behind_until_{};  // These times are on the awake clock.
  Time packets_late_until_{};
  Time slow_until_{};
  Time swamped_until_{};
  Time answered_at_{};
  Duration answers_late_{};
  Duration inbox_wait_{};
  size_t open_lookups_ = 0;
  bool packets_far_behind_ = false;
  bool inbox_behind_ = false;
  Periodic starved_repairs_{1s};
  TokenBucket resends_{5'000, 2'000};
};

}  // namespace ff
