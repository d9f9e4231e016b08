// A path may lose only large datagrams, as with a wrong MTU. So after a loss, a question is padded to the
// size of the largest datagram that went there. If no report of it comes, it is repeated beside a short one,
// since silence alone may be any other fault.
#pragma once

#include "fabric/base/clocks.h"

namespace ff {

// Its times are on the awake clock.
class SizeCheck {
 public:
  void note_sent(size_t bytes) { largest_ = std::max(largest_, bytes); }
  size_t largest() const { return largest_; }

  void note_loss() { is_wanted_ |= !is_open() && largest_ > 0; }
  // A check is due at once.
  void forget_proof() {
    proven_ = 0;
    is_wanted_ = true;
    if (!is_open()) asked_at_ = {};
  }
  bool is_wanted() const { return is_wanted_; }
  bool is_due(Time now) const { return is_wanted_ && !is_open() && now - asked_at_ >= kBetweenChecks; }
  void begin(Time now) {
    size_ = std::exchange(largest_, 0);
    is_wanted_ = false;
    asked_at_ = now;
  }
  // The long question has had no answer.
  bool is_open() const { return size_ != 0; }
  size_t size() const { return size_; }

  bool should_repeat(Time now, Duration round_trip) const {
    const Duration usual = repeats_ == 0 && misses_ == 0 ? patience_for(round_trip) : kBeat / 2;
    return is_open() && now - asked_at_ >= (is_narrow() ? kGapWhileNarrow : usual);
  }
  void note_repeated(Time now) {
    asked_at_ = now;
    if (++repeats_ == kMostUnansweredRepeats) close();
  }
  // A question of so many bytes has arrived.
  void on_answer(size_t bytes) {
    proven_ = std::max(proven_, bytes);
    if (bytes >= size_) return close();
    // If short ones go missing too, the long ones may have been lost by chance.
    if (!is_narrow()) misses_ = repeats_ > 2 ? 1 : misses_ + 1;
    repeats_ = 0;
  }
  void close() { size_ = repeats_ = misses_ = 0; }

  size_t proven() const { return proven_; }
  bool is_in_doubt() const { return misses_ >= kMissesThatRaiseDoubt; }
  bool is_narrow() const { return misses_ >= kMissesThatShowIt; }

  void serialize(Archive& archive) {
    archive(is_wanted_, largest_, proven_, size_, repeats_, misses_, asked_at_);
  }

 private:
  static constexpr Duration kBetweenChecks = 1s;
  static constexpr Duration kGapWhileNarrow = 200ms;
  static constexpr size_t kMissesThatRaiseDoubt = 2;
  static constexpr size_t kMissesThatShowIt = 8;
  static constexpr size_t kMostUnansweredRepeats = 25;

  size_t largest_ = 0;
  size_t proven_ = 0;
  size_t size_ = 0;
  size_t repeats_ = 0;
  size_t misses_ = 0;
  Time asked_at_{};
  bool is_wanted_ = false;
};

}  // namespace ff
