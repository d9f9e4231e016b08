// Whether the network's path to one peer works, both ways. Now and then a datagram that is going there anyway
// carries a ping, and the peer returns it as a pong. An idle path is not checked.
#pragma once

#include <vector>

#include "fabric/base/clocks.h"

namespace ff {

// Its times are on the awake clock.
class PathCheck {
 public:
  // How long a pong may wait for a datagram to ride on.
  static constexpr Duration kPongWaits = kBeat / 2;

  bool ping_due(Time now) const { return now - pinged_at_ >= kBeat; }
  // For a datagram that leaves now: its ping, which is never 0. Unless it is `prompt`, it may be
  // held up on a sound path, and silence only draws a second ping.
  uint8_t take_ping(Time now, bool prompt) {
    pinged_at_ = now;
    if (unanswered_.size() == kMostUnanswered) unanswered_.erase(unanswered_.begin() + kMostUnanswered / 2);
    last_ping_ = last_ping_ % 255 + 1;
    unanswered_.push_back({last_ping_, prompt, now});
    return last_ping_;
  }
  void on_pong(uint8_t pong) {
    const auto answered = std::ranges::find(unanswered_, pong, &Ping::number);
    if (answered != unanswered_.end()) unanswered_.erase(unanswered_.begin(), answered + 1);
  }

  // An `urgent` pong goes in a datagram of its own if no other takes it along. So does one whose
  // predecessor has found no ride.
  void on_ping(uint8_t ping, bool urgent, Time now) {
    pong_urgent_ = std::exchange(pong_waits_, true) || pong_urgent_ || urgent;
    pong_ = ping;
    pong_lapses_at_ = now + 2 * kBeat;
  }
  bool was_pinged_within(Duration span, Time now) const { return now - pong_lapses_at_ < span; }
  bool pong_urgent() const { return pong_urgent_; }
  // Every datagram repeats it for a while, since any one of them shows that the path works.
  uint8_t take_pong(Time now, bool prompt) {
    const bool fresh = pong_urgent_ || now < pong_lapses_at_;
    pong_urgent_ = pong_urgent_ && !prompt;
    pong_waits_ = false;
    return fresh ? pong_ : 0;
  }

  bool awaits_pong() const { return !unanswered_.empty(); }
  void forget_pings() { unanswered_.clear(); }
  // Since the oldest prompt ping that has no pong.
  Duration silence(Time now) const {
    const auto oldest = std::ranges::find(unanswered_, true, &Ping::prompt);
    return oldest != unanswered_.end() ? now - oldest->sent : Duration{};
  }
  // One lost datagram must not leave an idle path broken.
  bool should_repeat(Time now, Duration round_trip) const {
    return awaits_pong() && now - unanswered_.front().sent >= patience_for(round_trip) + kBeat &&
           (ping_due(now) || !unanswered_.back().prompt);
  }
  // One of the two ends is overloaded, and a detour would only add to that.
  void excuse_silence(Time now) { excused_until_ = now + kBypassedWithin; }
  bool is_excused(Time now) const { return now < excused_until_; }
  // A path that is only slow counts too. That costs its messages a hop, and nothing else.
  bool broken(Time now, Duration round_trip) const {
    return silence(now) >= std::max(kSuspectAfter, patience_for(round_trip) + kBeat) && !is_excused(now);
  }

  // Pongs may be lost though pings arrive. So the peer of a broken path is asked, and answers by other ways.
  bool take_turn_to_ask(Time now) {
    if (silence(now) < kBypassedWithin || now - asked_at_ < kBetweenQuestions) return false;
    answers_in_a_row_ = reached_at_ >= asked_at_ && was_just_reached(now) ? answers_in_a_row_ + 1 : 0;
    asked_at_ = now;
    return true;
  }
  void note_reached(Time now) { reached_at_ = now; }
  bool was_just_reached(Time now) const { return now - reached_at_ < 2 * kBetweenQuestions; }
  // A path that loses most datagrams lets a question through now and then.
  bool is_reached(Time now) const {
    return answers_in_a_row_ >= kAnswersThatShowAPath && was_just_reached(now);
  }

  bool watched = false;  // PathWatch has it on its list.

 private:
  struct Ping {
    uint8_t number;
    bool prompt;
    Time sent;
  };
  static constexpr size_t kMostUnanswered = 40;
  static constexpr Duration kBetweenQuestions = 3 * kBeat;
  static constexpr uint32_t kAnswersThatShowAPath = 4;

  std::vector<Ping> unanswered_;
  Time pinged_at_{};
  Time asked_at_{};
  Time reached_at_{};
  Time excused_until_{};
  uint32_t answers_in_a_row_ = 0;
  Time pong_lapses_at_{};
  uint8_t last_ping_ = 0;
  uint8_t pong_ = 0;
  bool pong_waits_ = false;
  bool pong_urgent_ = false;
};

}  // namespace ff
