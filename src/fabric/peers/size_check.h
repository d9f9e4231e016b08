// Whether the path to one peer carries datagrams as large as those that it is given. Now and then a padded
// question of that size is sent. If no answer comes it is repeated beside a short one, since silence alone
// may be any other fault. A narrow path is left only for a relay that has carried a question of the full
// size.
#pragma once

#include "fabric/base/clocks.h"
#include "membership/ids.h"
#include "wire/archive.h"

namespace ff {

// Its times are on the awake clock.
class SizeCheck {
 public:
  void note_sent(size_t bytes) { largest_ = std::max(largest_, bytes); }
  size_t largest() const { return largest_; }

  void note_loss() { proven_ = 0; }

  bool is_due(Time now) const {
    return !is_open() && now - asked_at_ >= (largest_ > proven_ ? kGapIfUnproven : kGapIfProven);
  }
  void begin(Time now) {
    size_ = std::exchange(largest_, 0);
    proven_ = 0;
    asked_at_ = now;
  }
  // The long question has had no answer.
  bool is_open() const { return size_ != 0; }
  size_t size() const { return size_; }

  bool should_repeat(Time now, Duration round_trip) const {
    const Duration usual = repeats_ == 0 && misses_ == 0 ? patience_for(round_trip) + kBeat : kBeat;
    return now - asked_at_ >= (is_narrow() ? kGapWhileNarrow : usual);
  }
  void note_repeated(Time now) {
    asked_at_ = now;
    if (++repeats_ == kMostUnansweredRepeats) close();
  }
  void on_short_answer() {
    repeats_ = 0;
    misses_ += is_open() && !is_narrow() ? 1 : 0;
  }
  void on_long_answer() {
    proven_ = std::max(proven_, size_);
    close();
  }
  void close() { size_ = repeats_ = misses_ = 0; }
  bool is_narrow() const { return misses_ >= kMissesThatShowIt; }

  // The first that works stays, and a second stands by.
  void on_answer_by(NodeId relay, Time now) {
    auto* place = std::ranges::find(ways_, relay, &Way::relay);
    if (place == ways_.end())
      place = std::ranges::find_if(ways_, [&](const Way& way) { return now >= way.lapses_at; });
    if (place != ways_.end()) *place = {relay, now + kWayLasts};
  }
  std::array<NodeId, 2> ways(Time now) const {
    const auto live = [&](const Way& way) {
      return is_narrow() && now < way.lapses_at ? way.relay : NodeId::kNone;
    };
    return {live(ways_[0]), live(ways_[1])};
  }
  size_t take_turn() { return turns_++; }

  void serialize(Archive& archive) {
    archive(listed, largest_, proven_, size_, repeats_, misses_, turns_, asked_at_, ways_);
  }

  bool listed = false;  // The transport has it on its list.

 private:
  struct Way {
    NodeId relay = NodeId::kNone;
    Time lapses_at{};
  };

  static constexpr Duration kGapIfUnproven = 1s;
  static constexpr Duration kGapIfProven = 10s;
  static constexpr Duration kGapWhileNarrow = 250ms;
  static constexpr Duration kWayLasts = 2s;
  static constexpr size_t kMissesThatShowIt = 8;
  static constexpr size_t kMostUnansweredRepeats = 20;

  size_t largest_ = 0;
  size_t proven_ = 0;
  size_t size_ = 0;
  size_t repeats_ = 0;
  size_t misses_ = 0;
  size_t turns_ = 0;
  Time asked_at_{};
  std::array<Way, 2> ways_{};
};

}  // namespace ff
