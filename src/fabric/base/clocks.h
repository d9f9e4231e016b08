// The three times that a node keeps. None comes from the wall clock.
#pragma once

#include <algorithm>

#include "fabric/base/timing.h"
#include "wire/archive.h"

namespace ff {

constexpr uint64_t to_ms(Duration duration) {
  return static_cast<uint64_t>(std::chrono::duration_cast<std::chrono::milliseconds>(duration).count());
}
constexpr Ballot operator+(Ballot ballot, Duration later) {
  return Ballot{static_cast<uint64_t>(ballot) + to_ms(later)};
}
constexpr Ballot operator-(Ballot ballot, Duration earlier) {
  return Ballot{static_cast<uint64_t>(ballot) - to_ms(earlier)};
}

// Nothing if `to` is the earlier. Capped, since a ballot from the wire can be any number.
constexpr Duration time_between(Ballot from, Ballot to) {
  const uint64_t ms = static_cast<uint64_t>(std::max(from, to)) - static_cast<uint64_t>(from);
  return 1ms * static_cast<int64_t>(std::min(ms, to_ms(24h)));
}

constexpr uint64_t to_wire(Time time) { return static_cast<uint64_t>(time.time_since_epoch().count()); }
constexpr Time from_wire(uint64_t time) { return Time{Duration{static_cast<int64_t>(time)}}; }

// How long to wait for an answer that should take `round_trip`.
constexpr Duration patience_for(Duration round_trip) { return round_trip + round_trip / 8 + 20ms; }

class Clocks {
 public:
  explicit Clocks(Time now) : now_(now), ballot_offset_ms_(to_ms(kFirstBallot) - now_ms()) {}

  void advance(Time now) {
    const Duration gap = std::max(now - now_, Duration{});
    longest_gap_ = std::max(longest_gap_, gap);
    awake_ += std::min(gap, kLongestStep) / (starved() && behind() ? kStarvedSlowdown : 1);
    now_ += gap;
    if (gap > kSuspectAfter) last_pause_ = {awake_, gap - kLongestStep};
  }

  // How late a timer that is due once a beat has run.
  void note_lateness(Duration late) { lateness_ += (std::min(late, kLongestStep) - lateness_) / 8; }
  // The process keeps waiting for a core. One pause, however long, is not enough.
  bool starved() const { return lateness_ >= kStarvedIfLate; }
  // The fabric's socket has dropped a datagram, or is being read late.
  void note_backlog() { behind_until_ = awake_ + kLongestStep; }
  // So a peer that seems silent may have spoken, and one that is heard may have died since.
  bool behind() const { return awake_ < behind_until_; }

  const Time& now() const { return now_; }
  // Stands still while the process is paused, and crawls while it is too starved to read its socket. Silence
  // is measured on it, so a node accuses nobody of its own lateness.
  Time awake() const { return awake_; }
  Duration since_pause() const { return awake_ - last_pause_.ended; }
  // What was read at this time on the awake clock may have lain in the socket through a pause.
  bool may_have_waited(Time read_at) const {
    return read_at >= last_pause_.ended && read_at - last_pause_.ended < kBeat;
  }
  // Since a time on the awake clock. Whoever is still silent well after a pause was silent through it too.
  Duration silence_since(Time heard_at) const {
    const bool through_pause = heard_at < last_pause_.ended && since_pause() >= kTimeToBeHeard;
    return awake_ - heard_at + (through_pause ? std::max(last_pause_.length - kPauseSlack, Duration{}) : 0ms);
  }
  // A process that pauses again and again, and reads its whole socket in between, has missed no word that
  // came before its last pause. This is how long before that pause a real time lies, or nothing.
  Duration stuttered_since(Time time) const {
    return starved() && !behind() ? now_ - last_pause_.length - time : Duration{};
  }
  // The longest time for which the process has not run since the last call.
  Duration take_longest_gap() { return std::exchange(longest_gap_, {}); }

  // The fabric's clock: it never goes back, and follows the highest value that it hears.
  Ballot ballot() const { return Ballot{now_ms() + ballot_offset_ms_}; }
  void adopt(Ballot heard) {
    if (heard > ballot()) ballot_offset_ms_ = static_cast<uint64_t>(heard) - now_ms();
  }
  uint64_t ballot_offset_ms() const { return ballot_offset_ms_; }
  void restore_ballot_offset(uint64_t offset_ms) { ballot_offset_ms_ = offset_ms; }

  void serialize(Archive& archive) { archive(now_, awake_, last_pause_, longest_gap_, ballot_offset_ms_); }

 private:
  static constexpr Duration kFirstBallot = 1min;  // So that a floor is never negative.
  static constexpr Duration kLongestStep = kBeat + 10ms;
  static constexpr Duration kStarvedIfLate = 20ms;  // On average. A node that is only busy stays under half.
  static constexpr int kStarvedSlowdown = 8;

  struct Pause {
    Time ended{};  // On the awake clock.
    Duration length{};
  };

  uint64_t now_ms() const { return to_ms(now_.time_since_epoch()); }

  Time now_;
  Time awake_ = Time{} + 1h;  // So that Time{} is long ago.
  Pause last_pause_;
  Duration longest_gap_{};
  Duration lateness_{};
  Time behind_until_{};
  uint64_t ballot_offset_ms_;
};

}  // namespace ff
